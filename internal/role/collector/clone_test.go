package collector

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// A source sends a clone's tip, whose sealed height would delete every batch.
func TestCollectorTakesNoTipOfAClone(t *testing.T) {
	for name, isAtFork := range map[string]bool{"at the fork of a halted network": true, "far above a running network": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			clone := &protocol.ChainStatus{Tip: protocol.BlockHeader{Height: 1 << 20, ChainState: protocol.ChainState{SealedHeight: 1<<20 - 1}}}
			if isAtFork {
				f.runFor(6 * time.Second)
				clone.Tip.Height, clone.Tip.Parent = f.status.Tip.Height+1, f.status.Tip.ComputeID()
			}
			clone.Tip.TimeMs = uint64(f.world.Now().UnixMilli())
			clone.Finalization = f.signFinalization(&clone.Tip)

			chain, ids := f.collector.chain, f.committee.ListIDs(peer.Consensus)
			faultyID := ids[slices.IndexFunc(ids, chain.IsSource)]
			f.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
				status, isStatus := message.(*protocol.ChainStatus)
				return from != faultyID || isStatus && status.Tip.ComputeID() == clone.Tip.ComputeID()
			})
			node.Repeat(f.nodes[faultyID].Env(), 100*time.Millisecond, func() { f.nodes[faultyID].Env().Send(clone, authorID) })
			for range 5 {
				f.runFor(2 * protocol.StatusInterval)
				require.Equal(t, f.status.Tip.ComputeID(), chain.GetTip().ComputeID())
				f.finalizeBlock(protocol.ChainState{})
			}
			requestID := f.sendRequest(0, f.makeTransactions(1))
			f.runFor(100 * time.Millisecond)
			require.LessOrEqual(t, f.getCertifiedBatch(requestID).Header.ExpiryHeight, f.status.Tip.Height+batchLifetime)
		})
	}
}
