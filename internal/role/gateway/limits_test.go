package gateway_test

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/wire"
)

// exhaustBudget submits 3,000 copies of the unpaid transaction from address.
func (n *network) exhaustBudget(g *testGateway, address string, transaction protocol.RawTransaction) {
	for range 3 {
		var updateCount int
		g.Submit(address, slices.Repeat([]protocol.RawTransaction{transaction}, 1000), func(updates []gateway.Update) { updateCount += len(updates) })
		n.waitUntil("all copies have an update", func() bool { return updateCount == 1000 })
	}
}

func forgeSignature(transaction protocol.RawTransaction) protocol.RawTransaction {
	forged := slices.Clone(transaction)
	forged[len(forged)-1] ^= 1
	return forged
}

func TestForgeriesLimitOnlyTheirAddress(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g, transaction := n.addGateway(gateway.Start), n.signTransfer(1, 0, 1)
	n.exhaustBudget(g, "forger", forgeSignature(transaction))
	submitAsForger := func() (update gateway.Update) {
		g.Submit("forger", []protocol.RawTransaction{transaction}, func(updates []gateway.Update) { update = updates[0] })
		n.waitUntil("the forger has an update", func() bool { return update.Refusal != "" || update.Receipt != nil })
		return update
	}
	if update := submitAsForger(); update.Refusal != gateway.RefusalRateLimited || update.RetryDelay < 500*time.Millisecond {
		t.Errorf("update %+v, expected rate_limited with a retry delay", update)
	}
	n.requireReceipt(n.submitAndWait(g, transaction)[0], transaction, protocol.CodeNone)
}

func TestUnpaidFloodSkipsScreeningAndSparesPayingTransactions(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g, executed, paying := n.addGateway(gateway.Start), n.signTransfer(1, 0, 1), n.signTransfer(2, 0, 1)
	n.submitAndWait(g, executed)
	// Only the prefilter reports this transaction as expired: the screening reports its signature.
	unsigned := wire.Encode(&protocol.Transaction{ChainID: n.committee.ChainID, Payload: market.Operation{Kind: market.Transfer}.Encode(), Signature: [64]byte{63: 0xff}})
	n.exhaustBudget(g, "127.0.0.1", []byte{1})
	n.exhaustBudget(g, "127.0.0.1", []byte{1})
	ctx, api := n.serveAPI(g)

	responses, err := collectStream(api.Submit(ctx, connect.NewRequest(&remintv1.SubmitRequest{Transactions: [][]byte{unsigned, executed, paying}})))
	require.NoError(t, err)
	var updates [3]*remintv1.TransactionUpdate
	for _, response := range responses {
		for _, update := range response.Updates {
			updates[update.Index] = update
		}
	}
	if code := updates[0].GetRefusal().GetCode(); code != "expired" {
		t.Errorf("refusal %q, expected expired without a signature check", code)
	}
	for index, transaction := range []protocol.RawTransaction{executed, paying} {
		if receipt, err := n.verifyReceipt(updates[1+index].GetOutcome().GetReceipt()); err != nil || receipt.TransactionID != transaction.ComputeID() {
			t.Errorf("update %v, expected the receipt of %s; error: %v", updates[1+index], transaction.ComputeID(), err)
		}
	}
}

func (n *network) signUnfunded(nonce uint64) protocol.RawTransaction {
	return n.signTransaction(1<<40, nonce, market.Operation{Kind: market.Transfer})
}

func TestEachPaidFeeOrdersOneUnfundedTransaction(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	g.ExhaustConditionalBudget()
	// Neither a copy nor a resubmission pays a fee.
	first, second := n.signTransfer(1, 0, 1), n.signTransfer(2, 0, 1)
	n.submitAndWait(g, first, first, second)
	n.submitAndWait(g, first)
	for nonce := range uint64(2) {
		unfunded := n.signUnfunded(nonce)
		n.requireReceipt(n.submitAndWait(g, unfunded)[0], unfunded, protocol.CodeUnknownAccount)
	}
	if update := n.submitAndWait(g, n.signUnfunded(2))[0]; update.Refusal != protocol.CodeUnknownAccount.String() {
		t.Errorf("update %+v after 2 fees and 2 skips, expected the refusal unknown_account", update)
	}
}

// Between an early receipt and its commit, the screening accepts the executed transaction again.
func TestResubmissionBeforeTheCommitEarnsNoPriorityToken(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	g.ExhaustConditionalBudget()
	// The simulated work delays decide whether the screening or the commit is first.
	const feeCount = 16
	for account := range uint64(feeCount) {
		transaction := n.signTransfer(account, 0, 1)
		updates, _ := n.startSubmission(g, transaction)
		n.waitUntil("the transaction has a receipt", func() bool { return len(updates) == 1 })
		n.requireReceipt(n.submitAndWait(g, transaction)[0], transaction, protocol.CodeNone)
	}
	var unfunded []protocol.RawTransaction
	for nonce := range uint64(2 * feeCount) {
		unfunded = append(unfunded, n.signUnfunded(nonce))
	}
	orderedCount := 0
	for _, update := range n.submitAndWait(g, unfunded...) {
		if update.Receipt != nil {
			orderedCount++
		}
	}
	if orderedCount != feeCount {
		t.Errorf("%d unfunded transactions were ordered after %d fees, expected one for each fee", orderedCount, feeCount)
	}
}
