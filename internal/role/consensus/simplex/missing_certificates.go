package simplex

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// certificateNeedCount is the number of reasons for which a node requests certificates.
const certificateNeedCount = 5

// requestMissingCertificates asks for each certificate that the node needs for longer than a voting round. Each reason has its
// own requests, because most rest on a peer's unproven message, and a false one must not hide another.
func (f *fetcher) requestMissingCertificates() {
	fromViews := [certificateNeedCount]protocol.View{
		f.findUnjustifiedView(), f.findPassedView(), f.findUnfinalizedView(), f.findLockedView(), f.findPeerLockView(),
	}
	for need, fromView := range fromViews {
		retry := &f.certificateRetries[need]
		if fromView == 0 || slices.Contains(fromViews[:need], fromView) {
			retry.clear()
			continue
		}
		chooseSources := f.newSourceChooser(func(index int) bool { return f.mayHoldCertificate(index, fromView) })
		retry.update(f.env, fromView, f.pacemaker.latency, 3*f.pacemaker.latency, func() {
			recipients := chooseSources(hedgeCount)
			for _, id := range recipients {
				source := &f.sources[id.Index]
				source.certificateRequestCount = min(source.certificateRequestCount+1, certificateNeedCount)
			}
			f.env.Send(&certificateRequest{FromView: fromView}, recipients...)
		})
	}
}

// mayHoldCertificate reports whether the messages of the node with index suggest that it has a certificate of view.
func (f *fetcher) mayHoldCertificate(index int, view protocol.View) bool {
	state, proposal := &f.peers.states[index], f.views.getProposal(f.views.current)
	return state.view > f.views.current || view < f.views.current &&
		(proposal != nil && index == proposal.proposer || f.views.notarized.View < view && state.latestVotes[Finalize].View >= view)
}

// findUnjustifiedView returns the first view whose certificate the current proposal lacks, or 0.
func (f *fetcher) findUnjustifiedView() (view protocol.View) {
	if r := f.views.getRound(f.views.current); r.proposal != nil && r.cast[Notarize] == nil {
		_, view = f.views.checkJustification(r.proposal)
	}
	return view
}

// findPassedView returns the current view if a connected peer claims a later one, or 0.
func (f *fetcher) findPassedView() protocol.View {
	if slices.ContainsFunc(f.others, func(id peer.ID) bool { return f.peers.states[id.Index].view > f.views.current && f.env.GetLink(id).Up }) {
		return f.views.current
	}
	return 0
}

// findUnfinalizedView returns the first open view if others may have a finalization that the node needs, or 0. A catch-up needs the
// highest one, which may not have been confirmed with the notarization. An overdue one may have formed only at other nodes.
func (f *fetcher) findUnfinalizedView() protocol.View {
	if f.views.finalized.View < f.views.notarized.View && (f.missingBlock != (protocol.Hash{}) || f.pacemaker.isFinalizationOverdue(f.env.Now())) {
		return f.views.finalized.View + 1
	}
	return 0
}
