package simplex

import "github.com/remint/remint/internal/protocol"

// maxOptimisticViews is the distance from the highest finalization beyond which a leader waits for the
// notarization of its parent. A faulty predecessor then cannot make its view fail.
const maxOptimisticViews = 2 * lookahead

// pipeline is the chain of proposals that the node expects to be notarized next.
type pipeline struct {
	// proposals starts in the current view, and omits only nullified views.
	proposals []*pendingProposal
	// nextView is the view that should extend the block with headID.
	nextView protocol.View
	headID   protocol.Hash
}

// getPipeline returns the longest chain of proposals that lack at most batch certificates, and whose views
// are not failing.
func (v *viewTable) getPipeline() pipeline {
	result := pipeline{nextView: v.current, headID: v.notarized.BlockID}
	for result.nextView <= v.current+lookahead {
		proposal := v.getProposal(result.nextView)
		if proposal == nil || !proposal.isWellFormed || v.isFailing(result.nextView) {
			break
		}
		isLinked := proposal.Header.Parent == result.headID
		if result.nextView == v.current {
			isLinked, _ = v.checkJustification(proposal)
		}
		if !isLinked {
			break
		}
		result.proposals = append(result.proposals, proposal)
		result.nextView = v.skipNullified(result.nextView + 1)
		result.headID = proposal.id
	}
	return result
}

// checkJustification reports whether the parent of proposal is notarized or has this node's Notarize vote in
// a view that is still pending, and whether every view between the two is nullified. If not, missingView is
// the first view that lacks its certificate, or 0 if no certificate can justify proposal.
func (v *viewTable) checkJustification(proposal *pendingProposal) (justified bool, missingView protocol.View) {
	parent := Ballot{Kind: Notarize, View: proposal.parentView, BlockID: proposal.Header.Parent}
	notarization := v.getNotarization(parent.View)
	switch {
	case parent.View < v.finalized.View, notarization != nil && notarization.BlockID != parent.BlockID:
		return false, 0
	case notarization == nil && (parent.View < v.current || !v.hasCast(parent)):
		return false, parent.View
	}
	for view := parent.View + 1; view < proposal.Header.View; view++ {
		if v.getCertificate(Nullify, view) == nil {
			return false, view
		}
	}
	return true, 0
}

// hasNullified reports whether this node has cast Nullify in the view of proposal.
func (v *viewTable) hasNullified(proposal *pendingProposal) bool {
	return v.hasCast(Ballot{Kind: Nullify, View: proposal.Header.View})
}

// isFailing reports whether view, which is not below the current one, will probably be nullified.
func (v *viewTable) isFailing(view protocol.View) bool {
	r := v.rounds[view]
	if r == nil {
		return false
	}
	isNullified := r.certificates[Nullify] != nil || r.voters[Nullify].Count() > v.faultBound
	return r.failed || isNullified || r.proposal != nil && v.isOrphan(r.proposal)
}

// isOrphan reports whether proposal is optimistic, and its parent will probably never be notarized. The answer is
// not stored: a node that gave up on an ancestor too early supports the chain again once that is notarized.
func (v *viewTable) isOrphan(proposal *pendingProposal) bool {
	if !proposal.isOptimistic {
		return false
	}
	notarization := v.getNotarization(proposal.parentView)
	if notarization != nil {
		return notarization.BlockID != proposal.Header.Parent
	}
	return proposal.parentView < v.current || v.isFailing(proposal.parentView)
}
