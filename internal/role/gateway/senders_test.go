package gateway_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
)

// requirePayingBurst requires that 600 transfers of one account, more than all initial credit, execute.
func (n *network) requirePayingBurst(g *testGateway) {
	n.Helper()
	transactions := make([]protocol.RawTransaction, 600)
	for nonce := range transactions {
		transactions[nonce] = n.signTransfer(2, uint64(nonce), 1)
	}
	for index, update := range n.submitAndWait(g, transactions...) {
		n.requireReceipt(update, transactions[index], protocol.CodeNone)
	}
}

func TestSkipsThroughAGatewayAreBounded(t *testing.T) {
	const requestCount, requestSize, maxSkippedCount = 3, 500, 200
	otherKey := devkeys.DeriveAccountKey(protocol.Hash{}, 0).Public()
	for name, alter := range map[string]func(transaction *protocol.Transaction, index, sealedTimeMs uint64){
		"shared nonce": func(transaction *protocol.Transaction, _, _ uint64) { transaction.Nonce = 0 },
		"imminent expiry": func(transaction *protocol.Transaction, _, sealedTimeMs uint64) {
			transaction.ExpiryMs = sealedTimeMs
		},
		"emptied balance": func(transaction *protocol.Transaction, _, _ uint64) {
			transaction.Payload = market.Operation{Kind: market.Transfer, Amount: devkeys.AccountBalance - 1}.Encode()
		},
		"rotated key": func(transaction *protocol.Transaction, index, _ uint64) {
			if index == 0 {
				transaction.Payload = market.Operation{Kind: market.RotateKey, PublicKey: otherKey}.Encode()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, keyedAccountCount)
			g := n.addGateway(gateway.Start)
			for account := uint64(10); account < 10+requestCount; account++ {
				key, transactions := devkeys.DeriveAccountKey(protocol.Hash{}, account), make([]protocol.RawTransaction, requestSize)
				for index := range uint64(requestSize) {
					transaction := protocol.Transaction{
						ChainID: n.committee.ChainID, Account: account, Nonce: index, ExpiryMs: math.MaxUint64,
						Payload: market.Operation{Kind: market.Transfer, Amount: index}.Encode(),
					}
					alter(&transaction, index, g.GetStatus().Seal.Header.TimeMs)
					transactions[index] = transaction.Sign(key)
				}
				n.submitAndWait(g, transactions...)
			}
			if count := g.GetStatus().Tip.OrderedTransactions; count == 0 || count > maxSkippedCount {
				t.Errorf("%d of %d transactions were ordered, expected 1 to %d", count, requestCount*requestSize, maxSkippedCount)
			}
			n.requirePayingBurst(g)
		})
	}
}

func TestAnonymousPeerCannotSpendTheCreditOfCollectors(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g, request := n.addGateway(gateway.Start), &protocol.SubmitRequest{}
	for nonce := range uint64(protocol.MaxBatchTransactions) {
		request.Transactions = append(request.Transactions, n.signUnfunded(nonce))
	}
	n.world.AddNode(peer.ID{Role: peer.Gateway, Index: 100}, func(env node.Env) error {
		node.Repeat(env, 25*time.Millisecond, func() {
			request.Transactions = append(request.Transactions[1:], request.Transactions[0])
			env.Send(request, n.committee.ListIDs(peer.Collector)...)
		})
		return nil
	})
	n.world.RunFor(4 * time.Second)
	limit := uint64(len(n.committee.Collectors) * credit.GetAuthorDebtLimit(n.committee) / 3)
	if count := g.GetStatus().Tip.OrderedTransactions; count == 0 || count > limit {
		t.Errorf("%d unpaid transactions were ordered, expected 1 to %d", count, limit)
	}
	n.requirePayingBurst(g)
}

func TestSealChecksAreNeverCongestedAndLeaveNoDebt(t *testing.T) {
	const account = 10
	n := newNetwork(t, keyedAccountCount)
	g, draws := n.addGateway(gateway.Start), make([]protocol.RawTransaction, 600)
	for nonce := range draws {
		transaction := protocol.Transaction{
			ChainID: n.committee.ChainID, Account: account, Nonce: uint64(nonce), ExpiryMs: math.MaxUint64,
			Payload: market.Operation{Kind: market.DrawRaffle}.Encode(),
		}
		draws[nonce] = transaction.Sign(devkeys.DeriveAccountKey(protocol.Hash{}, account))
	}
	// Their fees earn no credit either, so the rate cannot grow.
	for request := range slices.Chunk(draws, 200) {
		for index, update := range n.submitAndWait(g, request...) {
			n.requireReceipt(update, request[index], market.CodeWrongDropKind)
		}
	}
	if count, expected := g.GetStatus().Tip.OrderedTransactions, uint64(len(draws)*contract.CostlySlots); count != expected {
		t.Errorf("OrderedTransactions=%d, expected %d", count, expected)
	}
	n.requirePayingBurst(g)
}

// Such a transaction is skipped although its account has paid no fee.
func TestFloodOfDoneStepsLeavesTheCreditForPayments(t *testing.T) {
	const drop, addressCount, floodAccountCount, requestInterval = 5, 8, 25, 100 * time.Millisecond
	n := newNetwork(t, keyedAccountCount)
	g, nonce := n.addGateway(gateway.Start), uint64(contract.MinConditionalNonce)
	signEnd := func(account, drop uint64) protocol.RawTransaction {
		nonce++
		transaction := protocol.Transaction{
			ChainID: n.committee.ChainID, Account: account, Nonce: nonce, HasExpiringNonce: true,
			ExpiryMs: uint64(n.world.Now().Add(time.Minute).UnixMilli()), Payload: market.Operation{Kind: market.EndDrop, Drop: drop}.Encode(),
		}
		return transaction.Sign(devkeys.DeriveAccountKey(protocol.Hash{}, account))
	}
	n.submitAndWait(g, n.signTransaction(1, 0, market.Operation{Kind: market.CreateDrop, Drop: drop, Supply: 1}))
	n.submitAndWait(g, signEnd(1, drop))
	for requestIndex := range 60 {
		var transactions []protocol.RawTransaction
		for index := range uint64(2 * floodAccountCount) {
			transactions = append(transactions, signEnd(10+index%floodAccountCount, drop))
		}
		g.Submit(fmt.Sprint("flood-", requestIndex%addressCount), transactions, func([]gateway.Update) {})
		n.world.RunFor(requestInterval)
	}

	transactions := []protocol.RawTransaction{signEnd(39, drop)}
	for account := uint64(40); account < 60; account++ {
		transactions = append(transactions, n.signTransfer(account, 0, 1))
	}
	startTime := n.world.Now()
	updates := n.submitAndWait(g, transactions...)
	require.Less(t, n.world.Now().Sub(startTime), 2*time.Second)
	n.requireReceipt(updates[0], transactions[0], protocol.CodeAlreadyDone)
	for index := 1; index < len(transactions); index++ {
		n.requireReceipt(updates[index], transactions[index], protocol.CodeNone)
	}
}
