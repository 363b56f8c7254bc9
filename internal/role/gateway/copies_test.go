package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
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
