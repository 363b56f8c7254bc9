package gateway_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/wire"
)

// signAtomic returns the transaction in which parties send operations in turns.
func (n *network) signAtomic(parties []protocol.Party, operations ...market.Operation) protocol.RawTransaction {
	body := &protocol.Atomic{Parties: parties}
	for index, party := range parties {
		key := devkeys.DeriveAccountKey(protocol.Hash{}, party.Account)
		parties[index].Signatures = []protocol.KeySignature{{Key: protocol.MakeAccountKey(key.Public())}}
	}
	for index, operation := range operations {
		body.Steps = append(body.Steps, protocol.Step{PartyIndex: index % len(parties), Payload: operation.Encode()})
	}
	transaction := &protocol.Transaction{
		ChainID: n.committee.ChainID, Account: parties[0].Account, Nonce: parties[0].Nonce, ExpiryMs: math.MaxUint64,
		Atomic: body,
	}
	statement := transaction.MakeSenderStatement()
	for _, party := range parties {
		party.Signatures[0].Signature = devkeys.DeriveAccountKey(protocol.Hash{}, party.Account).Sign(statement)
	}
	return wire.Encode(transaction)
}

func TestCartNeedsNoCommonCredit(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	g.ExhaustCommonCredit()
	operations := slices.Repeat([]market.Operation{client.Transfer(3, 1)}, protocol.MaxAtomicSteps)
	cart := n.signAtomic([]protocol.Party{{Account: 2}}, operations...)
	n.requireReceipt(n.submitAndWait(g, cart)[0], cart, protocol.CodeNone)
}

// All transactions share the nonce of their second party. The credit of the first parties would cover all.
func TestFurtherPartyInvalidatesFewTransactions(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	g.ExhaustCommonCredit()
	var transactions []protocol.RawTransaction
	for account := uint64(2); account < keyedAccountCount; account++ {
		parties := []protocol.Party{{Account: account}, {Account: 1}}
		transactions = append(transactions, n.signAtomic(parties, client.Revoke(), client.Revoke()))
	}
	n.submitAndWait(g, transactions...)
	orderedCount := int(g.GetStatus().Tip.OrderedTransactions)
	require.Positive(t, orderedCount)
	require.Less(t, orderedCount, len(transactions)/2)
}

func TestFurtherPartyRegainsItsCredit(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	g.ExhaustCommonCredit()
	var transactions []protocol.RawTransaction
	for account := uint64(2); account < 12; account++ {
		parties := []protocol.Party{{Account: account}, {Account: 1, Nonce: account}}
		transactions = append(transactions, n.signAtomic(parties, client.Revoke(), client.Revoke()))
	}
	for index, update := range n.submitAndWait(g, transactions...) {
		n.requireReceipt(update, transactions[index], protocol.CodeNone)
	}
}

// An account with a threshold can add a key only in an atomic transaction.
func TestKeyFromAnAtomicTransactionOpensNoSecondAccount(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	added, created := client.MakeAccountKey(client.GenerateKey().Public()), client.GenerateKey().Public()
	n.submitAndWait(g,
		n.signAtomic([]protocol.Party{{Account: 2}}, client.AddKey(added)),
		n.signAtomic([]protocol.Party{{Account: 3}}, client.Revoke(), client.CreateAccount(created)))
	ctx, server := n.startServer(g)
	ledger, payerKey := n.openClient(server.URL), devkeys.DeriveAccountKey(protocol.Hash{}, 1)
	require.Equal(t, []uint64{2}, listKeyAccounts(ctx, t, server, added))
	_, err := ledger.FindOrOpenAccount(ctx, 1, payerKey, added)
	require.Equal(t, &client.UnlinkedKeyError{Key: added, Account: 2}, err)
	account, err := ledger.FindOrOpenAccount(ctx, 1, payerKey, client.MakeAccountKey(created))
	require.NoError(t, err)
	require.EqualValues(t, keyedAccountCount, account)
}
