package simplex

import (
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire/bitmap"
)

// viewTable holds the certificates, votes and proposals of the open views. It does no I/O.
type viewTable struct {
	// current is the lowest view above notarized that has no nullification. It is 0 before the rejoin.
	current protocol.View
	// finalized is the highest known finalization, which may be ahead of Chain. It closes all views
	// up to its own. notarized is the highest notarization, or finalized if that is not lower.
	finalized, notarized *Certificate
	// rounds holds the views above finalized.
	rounds     map[protocol.View]*round
	faultBound int
}

// round is the state of one view.
type round struct {
	// voters holds the nodes whose vote of each kind was counted, at most one each.
	voters       [kindCount]bitmap.Bitmap
	tallies      []*tally
	certificates [kindCount]*Certificate
	// cast holds this node's ballots, and synced those of its votes that may be sent.
	cast    [kindCount]*Ballot
	synced  [kindCount]*Vote
	votedAt time.Time
	// prepared holds signatures for the proposal, whose ballots need not be cast.
	prepared []hintedVote
	// proposal is the one that the node has voted for or may vote for, or nil.
	proposal *pendingProposal
	// proposers holds the leaders whose block in this view is in the blockStore.
	proposers bitmap.Bitmap
	deferred  []deferredProposal
	// failed is true once the leader misbehaved or timed out.
	failed, hasTimedOut bool
	// hasRestartedTimer is true once the end of an outage has restarted the timer of the view.
	hasRestartedTimer bool
}

func newViewTable(committee *protocol.Committee) *viewTable {
	genesis := &Certificate{Ballot: Ballot{Kind: Finalize, BlockID: committee.MakeFirstBlock().Header.ComputeID()}}
	return &viewTable{
		finalized: genesis, notarized: genesis, rounds: map[protocol.View]*round{},
		faultBound: committee.GetFaultBound(peer.Consensus),
	}
}

// skipNullified returns the lowest view, from view on, that has no nullification.
func (v *viewTable) skipNullified(view protocol.View) protocol.View {
	for v.getCertificate(Nullify, view) != nil {
		view++
	}
	return view
}

// getRound returns the round of view, which must be above the finalized one, creating it if needed.
func (v *viewTable) getRound(view protocol.View) *round {
	r := v.rounds[view]
	if r == nil {
		r = &round{}
		v.rounds[view] = r
	}
	return r
}

// listViews returns the views that have a round, in ascending order.
func (v *viewTable) listViews() []protocol.View { return slices.Sorted(maps.Keys(v.rounds)) }

// isInWindow reports whether view is open and at most window views ahead.
func (v *viewTable) isInWindow(view, window protocol.View) bool {
	return view > v.finalized.View && view <= max(v.current, v.notarized.View+1)+window
}

func (v *viewTable) getCertificate(kind Kind, view protocol.View) *Certificate {
	if r := v.rounds[view]; r != nil {
		return r.certificates[kind]
	}
	return nil
}

// isNew reports whether a certificate for ballot would add to what the node knows.
func (v *viewTable) isNew(ballot Ballot) bool {
	return ballot.View > v.finalized.View && v.getCertificate(ballot.Kind, ballot.View) == nil
}

func (v *viewTable) indexCertificate(certificate *Certificate) {
	if certificate.Kind == Finalize {
		v.finalized = certificate
	} else {
		v.getRound(certificate.View).certificates[certificate.Kind] = certificate
	}
	if certificate.Kind != Nullify && certificate.View >= v.notarized.View {
		v.notarized = certificate
	}
}

// closeViews drops the rounds up to lastView and adds the deletion of their records to batch.
func (v *viewTable) closeViews(batch *storage.Batch, lastView protocol.View) {
	batch.Delete(makeBallotKey(certificateTable, v.finalized.Ballot))
	for _, view := range v.listViews() {
		if view > lastView {
			break
		}
		r := v.rounds[view]
		for kind := range kindCount {
			if r.cast[kind] != nil {
				batch.Delete(makeBallotKey(voteTable, *r.cast[kind]))
			}
			if r.certificates[kind] != nil {
				batch.Delete(makeBallotKey(certificateTable, r.certificates[kind].Ballot))
			}
		}
		delete(v.rounds, view)
	}
}

// getNotarization returns the notarization of view, which may be the highest finalization, or nil.
func (v *viewTable) getNotarization(view protocol.View) *Certificate {
	if view == v.finalized.View {
		return v.finalized
	}
	return v.getCertificate(Notarize, view)
}

func (v *viewTable) getProposal(view protocol.View) *pendingProposal {
	r := v.rounds[view]
	if r == nil {
		return nil
	}
	return r.proposal
}

// hasCast reports whether this node has cast ballot, in a view that is still open.
func (v *viewTable) hasCast(ballot Ballot) bool {
	r := v.rounds[ballot.View]
	return r != nil && r.cast[ballot.Kind] != nil && *r.cast[ballot.Kind] == ballot
}
