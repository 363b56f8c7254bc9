package gateway_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/role/gateway"
)

const sponsorAccount = 1

func (n *network) signSponsored(account, nonce, amount uint64) protocol.RawTransaction {
	key := devkeys.DeriveAccountKey(protocol.Hash{}, account)
	transaction := protocol.Transaction{
		ChainID: n.committee.ChainID, Account: account, PublicKey: key.Public(), Nonce: nonce, ExpiryMs: math.MaxUint64,
		Payload: market.Operation{Kind: market.Transfer, Amount: amount}.Encode(),
	}
	transaction.SignAsSponsor(sponsorAccount, devkeys.DeriveAccountKey(protocol.Hash{}, sponsorAccount))
	return transaction.Sign(key)
}

// signForPlayers returns countPerPlayer sponsored transactions of each account from 4.
func (n *network) signForPlayers(countPerPlayer uint64) (transactions []protocol.RawTransaction) {
	for nonce := range countPerPlayer {
		for account := uint64(4); account < keyedAccountCount; account++ {
			transactions = append(transactions, n.signSponsored(account, nonce, 1))
		}
	}
	return transactions
}

// The senders' own credit would cover all of the transactions.
func TestSponsorWithOneFeeInvalidatesFewTransactions(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(sponsorAccount, 0, devkeys.AccountBalance-2))
	transactions := n.signForPlayers(4)
	n.submitAndWait(g, transactions...)
	require.Less(t, int(g.GetStatus().Tip.OrderedTransactions), len(transactions)*2/3)
}

func TestSkipsOfOnePlayerDoNotRefuseOthersOfItsSponsor(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	var conflicting []protocol.RawTransaction
	for amount := range uint64(300) {
		conflicting = append(conflicting, n.signSponsored(2, 0, amount))
	}
	transactions := n.signForPlayers(10)
	updates := n.submitAndWait(g, append(conflicting, transactions...)...)
	for index, transaction := range transactions {
		n.requireReceipt(updates[len(conflicting)+index], transaction, protocol.CodeNone)
	}
}
