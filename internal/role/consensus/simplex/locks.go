package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// A Finalize vote locks the node on its block, until a finalization closes the view or the node holds its nullification.
// See "Clones" in the package documentation.

// voteToFinalize casts Finalize for each notarized block in the branch of the highest notarization, if no lock forbids that branch.
func (e *Engine) voteToFinalize() {
	if !e.views.hasDueFinalizeVote() {
		return
	}
	branch, isComplete := e.blocks.listNotarizeBallots()
	if !isComplete || e.views.findBrokenLock(branch) > 0 {
		return
	}
	finalized := Ballot{Kind: Notarize, View: e.views.finalized.View, BlockID: e.views.finalized.BlockID}
	if finalized.View > e.Chain.GetTip().View && !slices.Contains(branch, finalized) {
		return
	}
	for _, ballot := range branch {
		if notarization := e.views.getCertificate(Notarize, ballot.View); notarization != nil && notarization.Ballot == ballot {
			e.voter.castVote(Ballot{Kind: Finalize, View: ballot.View, BlockID: ballot.BlockID})
		}
	}
}

// hasDueFinalizeVote reports whether an open view has a notarization, but neither a Finalize nor a Nullify vote of this node.
func (v *viewTable) hasDueFinalizeVote() bool {
	for _, r := range v.rounds {
		if r.certificates[Notarize] != nil && r.cast[Finalize] == nil && r.cast[Nullify] == nil {
			return true
		}
	}
	return false
}

// listNotarizeBallots returns the Notarize ballot of each block from the child of the tip to the highest notarized one.
func (s *blockStore) listNotarizeBallots() (ballots []Ballot, isComplete bool) {
	id := s.views.notarized.BlockID
	branch, _, isComplete := s.listBranch(id)
	ballots = make([]Ballot, len(branch))
	for index, block := range slices.Backward(branch) {
		ballots[index], id = Ballot{Kind: Notarize, View: block.Header.View, BlockID: id}, block.Header.Parent
	}
	return ballots, isComplete
}

// findBrokenLock returns the lowest open view without a nullification in which the node has cast Finalize for a block that
// is not in branch, or 0.
func (v *viewTable) findBrokenLock(branch []Ballot) (lowestView protocol.View) {
	for view, r := range v.rounds {
		lock := r.cast[Finalize]
		isBroken := lock != nil && r.certificates[Nullify] == nil && !slices.Contains(branch, Ballot{Kind: Notarize, View: view, BlockID: lock.BlockID})
		if isBroken && (lowestView == 0 || view < lowestView) {
			lowestView = view
		}
	}
	return lowestView
}

// findLockedView returns the lowest view whose nullification the node needs to release its own lock, or 0.
func (f *fetcher) findLockedView() protocol.View {
	if f.views.hasDueFinalizeVote() {
		branch, isComplete := f.blocks.listNotarizeBallots()
		if view := f.views.findBrokenLock(branch); isComplete && view > 0 {
			return view
		}
	}
	return 0
}

// findPeerLockView returns the lowest view that the node has skipped and in which another node is locked, or 0. It lacks that notarization.
func (f *fetcher) findPeerLockView() protocol.View {
	for view := f.views.notarized.View + 1; view < f.views.current; view++ {
		if r := f.views.rounds[view]; r != nil && r.voters[Finalize].Count() > 0 {
			return view
		}
	}
	return 0
}

// getSkipDelay returns how long a leader still waits before it proposes a child of parent in view. Faulty nodes can give a
// nullification to so few nodes that the locked ones never accept it. Once that may have happened since the last finalization, and
// the timeouts grow, a leader that would skip a view therefore leaves time for the notarizations of findPeerLockView.
func (e *Engine) getSkipDelay(parent *protocol.BlockHeader, view protocol.View) time.Duration {
	if parent.View+1 == view || e.pacemaker.timeoutCount <= e.getFaultBound()+1 {
		return 0
	}
	for _, r := range e.views.rounds {
		if r.certificates[Nullify] != nil && r.voters[Finalize].Count() > 0 {
			return e.pacemaker.enteredAt.Add(e.pacemaker.getProposalTimeout() / 2).Sub(e.env.Now())
		}
	}
	return 0
}
