package ancestry

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

func finishRepair(s *Store) {
	for s.needsRepair() {
		s.repairTree()
	}
}

// The node has the data of the last epoch but no transition, and extends or traces its tree before it has fetched them.
func TestTreeOfAStaleEpochIsRepairedAtTheFirstCommit(t *testing.T) {
	for seed := range uint64(40) {
		var s *Store
		n, c := openTestStore(&s), makeEpochs(t, seed)
		c.appendBlocks(int(seed/20)*repairStepHeights + 30)
		n.Restart()
		s.EnterEpoch(c.committee.FindByEpoch(0), c.results[c.getHeight()])
		s.ExtendTree(&c.blocks[c.getHeight()].ChainState)
		_, err := s.AddAncestors(c.listDescending(heights.Range{First: 1, Last: c.getHeight() - 1}))
		require.NoError(t, err)
		require.False(t, s.needsRepair(), "a repair in the stale epoch would repeat the damage")

		c.appendBlocks(1)
		c.commitHeights(s, c.getHeight())
		require.True(t, s.needsRepair())
		finishRepair(s)
		c.checkProofs(s, 1)
	}
}

func TestIntactTreeNeedsNoRepair(t *testing.T) {
	for seed := range uint64(20) {
		var s *Store
		openTestStore(&s)
		c := makeEpochs(t, seed)
		c.commitHeights(s, 1)
		c.checkProofs(s, 1)
		require.False(t, s.epoch.Load().isDamaged.Load())
	}
}

func TestWrongPeakIsRepairedAfterARestart(t *testing.T) {
	var s *Store
	n, c := openTestStore(&s), newTestChain(t, 1, protocol.Rules6)
	c.appendBlocks(100)
	c.commitHeights(s, 1)
	var batch storage.Batch
	batch.Set(makeSubtreeKey(merkle.Subtree{Level: 6}), make([]byte, len(protocol.Hash{})))
	require.NoError(t, errors.Join(s.records.Apply(&batch), s.Sync()))
	n.Restart()
	c.appendBlocks(1)
	c.commitHeights(s, c.getHeight())
	finishRepair(s)
	c.checkProofs(s, 1)
}

func TestFailedProofRepairsASubtreeBelowThePeaks(t *testing.T) {
	key := makeSubtreeKey(merkle.Subtree{Level: minStoredLevel, Index: 1})
	for name, addDamage := range map[string]func(*storage.Batch){
		"missing": func(batch *storage.Batch) { batch.Delete(key) },
		"wrong":   func(batch *storage.Batch) { batch.Set(key, make([]byte, len(protocol.Hash{}))) },
	} {
		t.Run(name, func(t *testing.T) {
			var s *Store
			openTestStore(&s)
			c := newTestChain(t, 1, protocol.Rules6)
			c.appendBlocks(100)
			c.commitHeights(s, 1)
			c.checkProofs(s, 1)
			require.False(t, s.needsRepair())
			var batch storage.Batch
			addDamage(&batch)
			require.NoError(t, s.records.Apply(&batch))

			_, err := s.ProveAncestors(&c.results[100], &c.blocks[100], []uint64{1})
			require.ErrorIs(t, err, ErrUnproven)
			require.ErrorIs(t, (&Tracer{TracerConfig: TracerConfig{Store: s}}).CheckComplete(), ErrTracing)
			finishRepair(s)
			c.checkProofs(s, 1)
		})
	}
}
