package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// Node 0 has had a clearance for a loss at height 2, and has since deleted the blocks below prunedHeight. No peer is left to report.
func TestStartAfterPruningNeedsAClearanceOnlyForANewLoss(t *testing.T) {
	t.Parallel()
	const lostHeight, prunedHeight = 2, 8
	for name, test := range map[string]struct {
		// lacksLossView and isCountedTwice give the store of a release without tableLossView, and that after its restart.
		lacksLossView, isCountedTwice bool
		throughHeight                 uint64
		lossView                      protocol.View
		needsClearance                bool
	}{
		"same loss":                      {throughHeight: prunedHeight, lossView: lostHeight},
		"new loss at a deleted height":   {throughHeight: prunedHeight, lossView: lostHeight + 1, needsClearance: true},
		"old store":                      {lacksLossView: true, throughHeight: prunedHeight, lossView: lostHeight},
		"old store, counted twice":       {lacksLossView: true, isCountedTwice: true, throughHeight: prunedHeight, lossView: lostHeight},
		"old store with a new disk loss": {lacksLossView: true, throughHeight: prunedHeight + 1, lossView: prunedHeight, needsClearance: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, networkOptions{})
			n.abstentions[0] = lostHeight
			n.nodes[0].RestartWithEmptyDisk()
			n.runBlocks(2*prunedHeight, 0)
			n.waitUntilSealed()
			require.True(t, n.world.RunUntil(func() bool { return n.sealers[0].CheckVoting() == nil }, testTimeout))
			for _, other := range n.nodes[1:] {
				other.Crash()
			}
			table, batch := n.sealers[0].table, &storage.Batch{}
			if test.isCountedTwice {
				table.commitments.AbstainThrough(prunedHeight)
				table.commitments.RequireClearance()
				table.saveAbstention()
			}
			if test.lacksLossView {
				batch.Delete(storage.MakeKey(tableLossView))
			}
			table.env.Persist(table.store, batch, nil)
			n.abstentions[0] = 0
			for range 2 {
				n.world.RunFor(time.Second)
				n.nodes[0].Restart()
				n.sealers[0].DeleteBelow(prunedHeight)
				n.sealers[0].Start(test.throughHeight, test.lossView)
				require.Equal(t, test.needsClearance, n.sealers[0].table.commitments.NeedsClearance())
			}
		})
	}
}
