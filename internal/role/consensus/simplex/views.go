package simplex

import (
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire/bitmap"
)

// viewTable holds the certificates, votes and proposals of the open views. It does no I/O.
type viewTable struct {
	// current is the lowest view above notarized that has no nullification. It is 0 before the rejoin.
	current uint64
	// finalized is the highest known finalization, which may be ahead of Chain. It closes all views
	// up to its own. notarized is the highest notarization, or finalized if that is not lower.
	finalized, notarized *Certificate
	// previousNotarizedView is the view of the certificate that notarized replaced.
	previousNotarizedView uint64
	// rounds holds the views above finalized.
	rounds map[uint64]*round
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
	// prepared holds signatures for the proposals, whose ballots need not be cast.
	prepared []hintedVote
	// proposals holds at most two of the leader's proposals, which have different parents.
	proposals []*pendingProposal
	// failed is true once the leader misbehaved or timed out.
	failed, hasTimedOut bool
}

func newViewTable(committee *protocol.Committee) *viewTable {
	genesis := &Certificate{Ballot: Ballot{Kind: Finalize, BlockID: committee.MakeFirstBlock().Header.ComputeID()}}
	return &viewTable{finalized: genesis, notarized: genesis, rounds: map[uint64]*round{}}
}

// skipNullified returns the lowest view, from view on, that has no nullification.
func (v *viewTable) skipNullified(view uint64) uint64 {
	for v.getCertificate(Nullify, view) != nil {
		view++
	}
	return view
}

// getRound returns the round of view, which must be above the finalized one, creating it if needed.
func (v *viewTable) getRound(view uint64) *round {
	r := v.rounds[view]
	if r == nil {
		r = &round{}
		v.rounds[view] = r
	}
	return r
}

// listViews returns the views that have a round, in ascending order.
func (v *viewTable) listViews() []uint64 { return slices.Sorted(maps.Keys(v.rounds)) }

// isInWindow reports whether view is open and at most window views ahead.
func (v *viewTable) isInWindow(view, window uint64) bool {
	return view > v.finalized.View && view <= max(v.current, v.notarized.View+1)+window
}

func (v *viewTable) getCertificate(kind Kind, view uint64) *Certificate {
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
		if certificate.View > v.notarized.View {
			v.previousNotarizedView = v.notarized.View
		}
		v.notarized = certificate
	}
}

// closeViews drops the rounds up to lastView and adds the deletion of their records to batch.
func (v *viewTable) closeViews(batch *storage.Batch, lastView uint64) {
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

// checkJustification reports whether c's parent is notarized and every view between the two is
// nullified. If not, missingView is the first view that lacks its certificate, or 0 if no
// certificate can justify c.
func (v *viewTable) checkJustification(c *pendingProposal) (justified bool, missingView uint64) {
	notarization := v.finalized
	if c.parentView > v.finalized.View {
		if notarization = v.getCertificate(Notarize, c.parentView); notarization == nil {
			return false, c.parentView
		}
	}
	if notarization.View != c.parentView || notarization.BlockID != c.Header.Parent {
		return false, 0
	}
	for view := c.parentView + 1; view < c.Header.View; view++ {
		if v.getCertificate(Nullify, view) == nil {
			return false, view
		}
	}
	return true, 0
}

// findNextSlot returns the next view that is not nullified, and the block that the node voted for in the current
// one. found is false without that vote, if the current view is failing, or after the node's Nullify vote in the next.
func (v *viewTable) findNextSlot(faultBound int) (view uint64, parent protocol.Hash, found bool) {
	current := v.getRound(v.current)
	if current.cast[Notarize] == nil || current.failed || current.voters[Nullify].Count() > faultBound {
		return 0, parent, false
	}
	view = v.skipNullified(v.current + 1)
	return view, current.cast[Notarize].BlockID, v.getRound(view).cast[Nullify] == nil
}

// needsProposal reports whether r, which this node leads, lacks a proposal that can win votes.
func (v *viewTable) needsProposal(r *round, parent protocol.Hash) bool {
	return r.cast[Nullify] == nil && len(r.proposals) < maxViewProposals && !slices.ContainsFunc(r.proposals, func(c *pendingProposal) bool {
		justified, _ := v.checkJustification(c)
		return justified || c.Header.Parent == parent
	})
}
