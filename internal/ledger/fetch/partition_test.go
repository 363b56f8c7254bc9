package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// The transfers that span a partition say nothing about the latency of their sources.
func TestPartitionDoesNotDelayLaterHedges(t *testing.T) {
	const partitionDuration, jobCount = 20 * time.Second, 8
	for _, isQueued := range []bool{false, true} {
		t.Run(fmt.Sprint("isQueued=", isQueued), func(t *testing.T) {
			n := newNetwork(t, 1, 4)
			endsAt := n.world.Now().Add(partitionDuration)
			if isQueued {
				n.world.SetLinkDelay(func(_, _ peer.ID) time.Duration { return max(endsAt.Sub(n.world.Now()), 0) })
			} else {
				n.world.SetFilter(func(_, _ peer.ID, _ node.Message) bool { return n.world.Now().After(endsAt) })
			}
			for seed := range jobCount {
				n.startJob(objectName{seed: seed, size: 100}).AskAll()
			}
			n.waitForDeliveries(jobCount, partitionDuration+3*time.Second)
			n.world.RunFor(time.Second)

			isFirst := true
			n.load = func(_ int, name *objectName, done func(fetch.Result)) {
				if !isFirst {
					done(fetch.Result{Data: name.makeData()})
				}
				isFirst = false
			}
			n.startJob(objectName{seed: jobCount, size: 100})
			n.waitForDeliveries(jobCount+1, time.Second)
		})
	}
}
