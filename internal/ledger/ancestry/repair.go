package ancestry

import (
	"errors"
	"sync/atomic"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
)

// repairStepHeights bounds the time for which a repair delays a commit.
const repairStepHeights = 4096

// treeRepair is the state of the one repair of the subtrees that an epoch may make.
//
// A subtree depends on the omitted heights of all epochs up to its own. A node whose data is newer than its transitions, as after a
// restore, stores wrong subtrees or none until it has fetched those. Only a commit shows that it knows every epoch of its heights.
type treeRepair struct {
	hasCommit, isDamaged, isFinished atomic.Bool
	// isExtended is set once heights have been accumulated under this epoch.
	isExtended atomic.Bool
	// nextHeight is the highest height that remains, or 0 before the first step. The Store's writeMutex guards it.
	nextHeight uint64
}

// leavesDamage reports whether e, which committee follows, has an unfinished repair or has accumulated heights of a later epoch.
func (e *epoch) leavesDamage(committee *protocol.Committee, accumulatedHeight uint64) bool {
	return e.isDamaged.Load() && !e.isFinished.Load() ||
		e.isExtended.Load() && committee.Epoch > e.number && accumulatedHeight > committee.FindByEpoch(e.number+1).GetBaseHeight()
}

// needsRepair reports whether a subtree is wrong or missing, and repairTree can compute it.
func (s *Store) needsRepair() bool {
	e := s.epoch.Load()
	return e.hasCommit.Load() && e.isDamaged.Load() && !e.isFinished.Load()
}

// getCheckedSubtree is getSubtree, and records the absence of a subtree whose leaves the store has.
func (s *Store) getCheckedSubtree(subtree merkle.Subtree) (protocol.Hash, error) {
	e, stored := s.epoch.Load(), s.extent.Load()
	hash, err := s.getSubtree(subtree)
	if errors.Is(err, ErrUnproven) && subtree.GetLastLeaf() < stored.accumulatedHeight &&
		len(heights.MakeSet(subtree.GetFirstLeaf()+1, subtree.GetLastLeaf()+1).RemoveRanges(e.omitted...).RemoveRanges(stored.stored...)) == 0 {
		e.isDamaged.Store(true)
	}
	return hash, err
}

// checkPeaks compares the store with chainState, if that is of the first commit of the epoch.
func (s *Store) checkPeaks(chainState *protocol.ChainState) {
	e := s.epoch.Load()
	if len(chainState.ResultPeaks) == 0 || e.hasCommit.Swap(true) {
		return
	}
	accumulator := chainState.GetAccumulator()
	for index, peak := range merkle.ListPeaks(accumulator.LeafCount) {
		if hash, err := s.getCheckedSubtree(peak); err == nil && hash != accumulator.Peaks[index] {
			e.isDamaged.Store(true)
		}
	}
}

// repairTree computes the subtrees of the next heights again. It begins with the latest, which clients read most.
func (s *Store) repairTree() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.needsRepair() {
		return
	}
	e, stored := s.epoch.Load(), s.extent.Load()
	if e.nextHeight == 0 {
		s.env.Logger().Warn("computing the accumulator again, because the stored one differs from that of the seals")
		e.nextHeight = stored.accumulatedHeight
	}
	lastHeight := e.nextHeight
	e.nextHeight -= min(lastHeight, repairStepHeights)
	for _, span := range stored.stored.IntersectSet(heights.MakeSet(e.nextHeight+1, lastHeight)) {
		_ = s.reportFailure(s.storeSubtrees(span, stored.accumulatedHeight))
	}
	e.isFinished.Store(e.nextHeight < e.firstHeight)
}
