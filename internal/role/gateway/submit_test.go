package gateway_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
)

func TestResubmissionReturnsFirstReceipt(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	valid, failing := n.signTransfer(1, 0, 5), n.signTransfer(2, 0, devkeys.AccountBalance)
	first := n.submitAndWait(g, valid, failing, valid)
	n.requireReceipt(first[0], valid, protocol.CodeNone)
	n.requireReceipt(first[1], failing, market.CodeInsufficientFunds)
	n.requireReceipt(first[2], valid, protocol.CodeNone)

	requireSameReceipts := func(g *testGateway) {
		t.Helper()
		for index, update := range n.submitAndWait(g, valid, failing) {
			if !bytes.Equal(update.Receipt, first[index].Receipt) {
				t.Fatalf("transaction %d has height %d and refusal %q, expected its first receipt", index, update.Height, update.Refusal)
			}
		}
		if update, err := g.FindReceipt(valid.ComputeID()); err != nil || !bytes.Equal(update.Receipt, first[0].Receipt) {
			t.Fatalf("FindReceipt has height %d and error %v, expected the first receipt", update.Height, err)
		}
	}
	requireSameReceipts(g)
	requireSameReceipts(n.addGateway(gateway.Start))
	for _, restart := range []func(){g.node.Restart, g.node.RestartWithEmptyDisk} {
		restart()
		if update := n.submitAndWait(g, valid)[0]; update.Refusal != gateway.RefusalUnavailable || update.RetryDelay == 0 {
			t.Fatalf("update %+v while catching up, expected unavailable with a retry delay", update)
		}
		if _, err := g.FindReceipt(protocol.Hash{}); !errors.Is(err, gateway.ErrNotReady) {
			t.Fatalf("FindReceipt error %v while catching up, expected ErrNotReady", err)
		}
		n.waitUntil("the gateway is ready", func() bool { return g.IsReady() })
		requireSameReceipts(g)
	}
}

func TestConcurrentCopiesShareOneOutcome(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	a, b := n.addGateway(gateway.Start), n.addGateway(gateway.Start)
	// The delays move the second copy through each stage of the first.
	for nonce := range uint64(10) {
		transaction := n.signTransfer(1, nonce, 1)
		updates, _ := n.startSubmission(a, transaction)
		n.world.RunFor(time.Duration(nonce) * 35 * time.Millisecond)
		second := n.submitAndWait(b, transaction)[0]
		n.waitUntil("the first copy has an update", func() bool { return len(updates) == 1 })
		if n.requireReceipt(second, transaction, protocol.CodeNone); !bytes.Equal(second.Receipt, updates[0].Receipt) {
			t.Fatalf("nonce %d has receipts at heights %d and %d, expected the same", nonce, updates[0].Height, second.Height)
		}
	}
}

func TestFewCopiesHoldNoAdmissionSlot(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	for copyCount, expected := range map[int]int{3: 1, 100: 96} {
		copies := slices.Repeat([]protocol.RawTransaction{n.signTransfer(1, uint64(copyCount), 1)}, copyCount)
		updates, _ := n.startSubmission(g, copies...)
		n.world.RunFor(10 * time.Millisecond)
		require.Equal(t, expected, g.CountInFlight())
		n.waitUntil("each copy has an update", func() bool { return len(updates) == copyCount })
		require.Zero(t, g.CountInFlight())
	}
}

func TestUnexecutableTransactionsAreRefused(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(1, 0, 1))
	forged := n.signTransfer(1, 1, 1)
	forged[len(forged)-40] ^= 1
	key, operation := devkeys.DeriveAccountKey(protocol.Hash{}, 1), market.Operation{Kind: market.Transfer}
	expired := protocol.Transaction{ChainID: n.committee.ChainID, Account: 1, Nonce: 1, ExpiryMs: 1, Payload: operation.Encode()}
	foreign := protocol.Transaction{Account: 1, Nonce: 1, ExpiryMs: 1 << 60, Payload: operation.Encode()}
	unknown := n.signTransfer(keyedAccountCount, 0, 1)

	updates := n.submitAndWait(g, nil, make([]byte, 1<<20), forged, foreign.Sign(key), expired.Sign(key), n.signTransfer(1, 0, 2), unknown)
	for index, expected := range []string{"malformed", "malformed", "bad_signature", "wrong_chain", "expired", "nonce_used"} {
		if update := updates[index]; update.Refusal != expected || update.RetryDelay != 0 {
			t.Errorf("update %+v, expected the final refusal %q", update, expected)
		}
	}
	// An unsealed transaction could have created the account, so this one is ordered.
	n.requireReceipt(updates[6], unknown, protocol.CodeUnknownAccount)
}

func TestCongestedTransactionsAreRetried(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	var transactions []protocol.RawTransaction
	for nonce := range uint64(3 * n.committee.Parameters.CongestionLimit) {
		transactions = append(transactions, n.signTransaction(1, nonce, market.Operation{Kind: market.TransferItem, Serial: 1, To: 1}))
	}
	heights := map[uint64]bool{}
	for index, update := range n.submitAndWait(g, transactions...) {
		n.requireReceipt(update, transactions[index], protocol.CodeNone)
		heights[update.Height] = true
	}
	if len(heights) < 2 {
		t.Fatalf("the transactions of one batch executed at %d height, expected congestion", len(heights))
	}
}

func TestLostBatchMovesToAnotherCluster(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	var faultyCluster []int
	n.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		if _, isNotice := message.(*protocol.CertificateNotice); !isNotice {
			return true
		}
		if faultyCluster == nil {
			faultyCluster = n.committee.GetCluster(from.Index)
		}
		return !slices.Contains(faultyCluster, from.Index)
	})
	transaction := n.signTransfer(1, 0, 1)
	if n.requireReceipt(n.submitAndWait(g, transaction)[0], transaction, protocol.CodeNone); faultyCluster == nil {
		t.Fatal("no certificate was dropped")
	}
}

func TestOverloadIsRefusedAtOnceAndSlotsAreReleased(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	window := int(n.committee.Parameters.WindowTransactions)
	var admittedCounts []int
	for nonce := range uint64(2) {
		transaction := n.signTransfer(1, nonce, 1)
		updates, cancel := n.startSubmission(g, slices.Repeat([]protocol.RawTransaction{transaction}, window+1)...)
		if len(updates) == 0 {
			t.Fatal("no update before Submit returned, expected refusals")
		}
		for _, update := range updates {
			if update.Refusal != gateway.RefusalOverloaded || update.RetryDelay == 0 {
				t.Fatalf("update %+v, expected overloaded with a retry delay", update)
			}
		}
		cancel()
		n.world.RunFor(2 * time.Second)
		admittedCounts = append(admittedCounts, window+1-len(updates))
		_, err := g.FindReceipt(transaction.ComputeID())
		require.NoError(t, err)
	}
	if admittedCounts[0] == 0 || admittedCounts[0] != admittedCounts[1] {
		t.Fatalf("admittedCounts=%v, expected equal counts and no update after cancel", admittedCounts)
	}
}
