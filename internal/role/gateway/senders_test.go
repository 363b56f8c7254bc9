package gateway_test

import (
	"math"
	"slices"
	"testing"
	"time"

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
