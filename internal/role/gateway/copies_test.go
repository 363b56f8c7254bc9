package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
)

// Round 0 is a burst at an idle gateway, which sends it before any notice can arrive.
func TestCopiesAreOrderedOnceAfterTheFirstNotices(t *testing.T) {
	const roundCount, roundSize = 3, 256
	n := newNetworkWithWindow(t, keyedAccountCount, protocol.GetDefaultParameters().WindowTransactions)
	first, second := n.addGateway(gateway.Start), n.addGateway(gateway.Start)
	// Collectors refuse the first probes, with a retry delay.
	n.world.RunFor(time.Second)
	for round := range uint64(roundCount) {
		orderedCount, transactions := first.GetStatus().Tip.OrderedTransactions, make([]protocol.RawTransaction, roundSize)
		for index := range uint64(roundSize) {
			transactions[index] = n.signTransfer(index%keyedAccountCount, round*roundSize+index, 1)
		}
		updates, _ := n.startSubmission(second, transactions...)
		n.world.RunFor(5 * time.Millisecond)
		// Equal requests to one collector would yield one batch even without claims.
		copyUpdates, _ := n.startSubmission(first, slices.Concat(transactions[1:], transactions[:1])...)
		if round > 0 {
			n.waitUntil("the deferred copies hold no slot", func() bool {
				pendingCount, _ := first.CountPending()
				return pendingCount > 0 && first.CountInFlight() == 0
			})
		}
		n.waitUntil("all copies have an update", func() bool { return len(updates)+len(copyUpdates) == 2*roundSize })
		n.requireReceipt(copyUpdates[0], transactions[1], protocol.CodeNone)
		if count := first.CountInFlight() + second.CountInFlight(); count != 0 {
			t.Fatalf("round %d leaves %d slots in use, expected 0", round, count)
		}
		n.requireReceipt(updates[roundSize-1], transactions[roundSize-1], protocol.CodeNone)
		// A copy may be ordered after its original is sealed.
		n.world.RunFor(1500 * time.Millisecond)
		if count := first.GetStatus().Tip.OrderedTransactions - orderedCount; (count == roundSize) != (round > 0) {
			t.Fatalf("round %d ordered %d transactions for %d distinct ones, expected copies only in round 0", round, count, roundSize)
		}
	}
}

// withheldCopies sends transactions to a gateway that claims them and orders none, and then to an honest one.
type withheldCopies struct {
	*network
	honest, withholding          *testGateway
	submittedCount, receiptCount int
	signedCount                  uint64
	// sentIDs holds the transactions that honest has sent to collectors.
	sentIDs map[protocol.Hash]bool
}

func newWithheldCopies(t *testing.T, window uint64) *withheldCopies {
	n := newNetworkWithWindow(t, keyedAccountCount, window)
	c := &withheldCopies{network: n, honest: n.addGateway(gateway.Start), withholding: n.addGateway(gateway.Start), sentIDs: map[protocol.Hash]bool{}}
	n.world.RunFor(time.Second)
	n.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		request, isRequest := message.(*protocol.SubmitRequest)
		if isRequest && from == c.honest.node.ID() {
			for _, transaction := range request.Transactions {
				c.sentIDs[transaction.ComputeID()] = true
			}
		}
		return !isRequest || from != c.withholding.node.ID()
	})
	// The first copies are sent before any notice arrives, and start the hold.
	c.submitCopies("first", keyedAccountCount)
	c.waitForReceipts()
	return c
}

func (c *withheldCopies) waitForReceipts() {
	c.waitUntil("all copies have a receipt", func() bool { return c.receiptCount == c.submittedCount })
}

func (c *withheldCopies) signTransfers(count int) []protocol.RawTransaction {
	transactions := make([]protocol.RawTransaction, count)
	for index := range transactions {
		transactions[index] = c.signTransfer(c.signedCount%keyedAccountCount, c.signedCount/keyedAccountCount, 1)
		c.signedCount++
	}
	return transactions
}

func (c *withheldCopies) submitCopies(client string, count int) {
	transactions := c.signTransfers(count)
	c.submittedCount += count
	c.withholding.Submit(client, transactions, func([]gateway.Update) {})
	c.world.RunFor(20 * time.Millisecond)
	c.honest.Submit(client, transactions, func(updates []gateway.Update) {
		for _, update := range updates {
			c.requireReceipt(update, transactions[update.Index], protocol.CodeNone)
			c.receiptCount++
		}
	})
	c.world.RunFor(20 * time.Millisecond)
}

func TestOverdueCopiesNeedAdmissionSlots(t *testing.T) {
	c := newWithheldCopies(t, 8000)
	for range 4 {
		c.submitCopies("client", 150)
	}
	maxExcessCount := 0
	c.waitUntil("all copies have a receipt", func() bool {
		maxExcessCount = max(maxExcessCount, len(c.sentIDs)-c.receiptCount-c.honest.CountInFlight())
		return c.receiptCount == c.submittedCount
	})
	assert.Zero(t, maxExcessCount, "transactions that were sent without a slot")
	c.requireIdleGateways(c.honest)
}

func TestCopiesSealedWhileAwaitingReadmissionLeaveNoSlot(t *testing.T) {
	const window, copyCount = 400, 40
	c := newWithheldCopies(t, window)
	c.submitCopies("client", copyCount)
	c.world.RunFor(100 * time.Millisecond)
	blockedIDs := []peer.ID{c.honest.node.ID(), c.withholding.node.ID()}
	c.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		_, isRequest := message.(*protocol.SubmitRequest)
		return !isRequest || !slices.Contains(blockedIDs, from)
	})
	// These hold all slots, so the copies time out in the queue and enter it again.
	c.startSubmission(c.honest, c.signTransfers(window)...)
	c.world.RunFor(8 * time.Second)
	c.waitUntil("the copies wait for readmission", func() bool { return c.honest.CountQueued() == copyCount })
	blockedIDs = blockedIDs[:1]
	c.waitForReceipts()
	c.world.SetFilter(nil)
	c.requireIdleGateways(c.honest, c.withholding)
	assert.Zero(t, c.honest.CountQueued())
}

func TestOneAddressCannotFillTheDeferredPool(t *testing.T) {
	const poolSize = 100
	c := newWithheldCopies(t, 4*poolSize)
	c.submitCopies("heavy", poolSize+20)
	c.submitCopies("light", 10)
	c.world.RunFor(100 * time.Millisecond)
	assert.Len(t, c.sentIDs, keyedAccountCount)
	assert.Equal(t, poolSize/2+20, c.honest.CountInFlight(), "slots of the address heavy")
}
