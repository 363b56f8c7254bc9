package simplex

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// forgottenViews bounds, for each kind, how far beyond rejoinRecord.floor a node may have voted
// before it lost its disk. The package documentation derives the bounds.
var forgottenViews = [kindCount]protocol.View{
	Finalize: lookahead + 1, Notarize: 2*lookahead + 2, Nullify: 2*lookahead + 2,
}

// rejoinRecord is stored when a node first joins. A disk without it is empty or old.
type rejoinRecord struct {
	// floor is the highest certificate that a quorum reported after the node last lost its disk,
	// or nil if it never did.
	floor *Certificate
}

func (r *rejoinRecord) Code(c *wire.Codec) { wire.Optional(c, &r.floor) }

// MarkDiskLost adds to batch the write that makes an engine's store count as empty at the rejoin.
func MarkDiskLost(batch *storage.Batch) { batch.Delete([]byte{rejoinTable}) }

// mayHaveForgotten reports whether the node may have signed a lost vote of kind in view.
func (r *rejoinRecord) mayHaveForgotten(kind Kind, view protocol.View) bool {
	return r != nil && r.floor != nil && view <= r.floor.View+forgottenViews[kind]
}

// getIntactCount returns the number of other nodes whose history stands in for a lost disk.
func (n *localNode) getIntactCount() int {
	count := min(n.Committee.GetQuorum(), len(n.others))
	if n.IntactNodeCount != nil {
		return min(*n.IntactNodeCount, count)
	}
	return count
}

// mustAbstain reports whether ballot conflicts with a vote that the node may have forgotten. A
// forgotten Finalize vote is harmless once so many nodes voted Nullify that it can join no quorum.
func (j *rejoiner) mustAbstain(ballot Ballot) bool {
	if !j.record.mayHaveForgotten(getConflictingKind(ballot.Kind), ballot.View) {
		return false
	}
	r := j.views.rounds[ballot.View]
	return j.IntactNodeCount == nil || ballot.Kind != Nullify || r == nil ||
		r.voters[Nullify].Count() < j.getIntactCount()
}

// checkRejoined returns nil if the rejoin is finished, or else all that it lacks.
func (j *rejoiner) checkRejoined() error {
	if j.step == rejoinFinished {
		return nil
	}
	subject, expectedCount := "rejoining", j.Committee.GetQuorum()-1
	if j.record == nil {
		subject, expectedCount = "rejoining with an empty or old disk", j.getIntactCount()
	}
	nonResponders := slices.DeleteFunc(slices.Clone(j.others), func(id peer.ID) bool {
		return j.responders.Has(id.Index)
	})
	return errors.Join(
		fmt.Errorf("%s: %d other consensus nodes with an intact disk have answered, expected %d; no confirmed answer from %v",
			subject, j.informed.Count(), expectedCount, nonResponders),
		j.checkSupport(), cmp.Or(j.checkCopies(), j.checkLaunch()), j.checkOutsideSeals())
}

// checkVoting returns nil if the rejoin is finished and no vote after tipView is forgotten, or else the reason.
func (j *rejoiner) checkVoting(tipView protocol.View) error {
	err := j.checkRejoined()
	if err != nil || !j.record.mayHaveForgotten(Nullify, tipView) {
		return err
	}
	return fmt.Errorf("abstaining from ordering through view %d after an empty or old disk: the finalized view is %d",
		j.record.floor.View+forgottenViews[Nullify], tipView)
}

// CheckVoting returns nil if the node has caught up and abstains from no vote, or else the reason.
func (e *Engine) CheckVoting() error {
	tip := e.Chain.GetTip()
	if err := e.rejoin.checkVoting(tip.View); err != nil || e.phase == phaseReady {
		return err
	}
	return fmt.Errorf("waiting for finalized blocks: at height %d and view %d, expected view %d", tip.Height, tip.View, e.readyView)
}

// GetLossView returns the highest view with a certificate when the node rejoined after its last loss of a disk, or 0.
// The rejoin must be finished.
func (e *Engine) GetLossView() protocol.View {
	if floor := e.rejoin.record.floor; floor != nil {
		return floor.View
	}
	return 0
}

// reportReady calls OnReady once the tip has reached readyView. Whatever was finalized before the
// node lost its disk has a view of at most floor.View+forgottenViews[Finalize], and so is not above the first such
// block. If the chain has deleted that block, its lowest one stands in.
func (e *Engine) reportReady() {
	tip := e.Chain.GetTip()
	if e.phase == phaseReady || tip.View < e.readyView {
		return
	}
	e.phase = phaseReady
	var abstainThroughHeight uint64
	if floor := e.rejoin.record.floor; floor != nil {
		firstHeight := max(e.Committee.MakeFirstBlock().Header.Height, e.Chain.GetLowestHeight())
		abstainThroughHeight = firstHeight + uint64(sort.Search(int(tip.Height-firstHeight), func(offset int) bool {
			block, err := e.Chain.GetBlock(firstHeight + uint64(offset))
			if err != nil {
				e.env.Fail(err)
				return false
			}
			return block.Header.View >= floor.View+forgottenViews[Finalize]
		}))
	}
	e.env.Logger().Info("consensus is ready", "view", e.views.current, "height", tip.Height, "abstain_through_height", abstainThroughHeight)
	e.OnReady(abstainThroughHeight)
}
