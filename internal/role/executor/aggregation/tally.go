package aggregation

import (
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

// maxUnaskedFactor times the base sample size bounds the rank of an approval that this executor has not
// requested. A sample without a third of the verifiers stays below it.
const maxUnaskedFactor = 6

// chunkTally holds the approvals of one chunk, whose signatures are unverified.
type chunkTally struct {
	shares    []bls.Share
	approvers bitmap.Bitmap
	// asked holds the planned verifiers and those that this executor has requested. missed is a subset.
	asked, missed bitmap.Bitmap
	// spares holds the spare verifiers. They are not asked, because another supplier may have pushed to none.
	spares    bitmap.Bitmap
	hasPassed bool
}

// tally counts the approvals of one result, and chooses further verifiers. It has no clock.
type tally struct {
	assignment *sampling.Assignment
	chunks     []chunkTally
	// openCount is the number of chunks that have not passed.
	openCount int
	// plannedCount is the number of planned checks, and replacementCount that of those in place of failed verifiers.
	plannedCount, replacementCount int
}

// check names one verifier's check of one chunk.
type check struct{ chunkIndex, verifier int }

// newTally also returns the planned checks. Each chunk is pushed to its first pushedCount verifiers.
func newTally(assignment *sampling.Assignment, chunkCount, pushedCount int) (t *tally, planned []check) {
	t = &tally{assignment: assignment, chunks: make([]chunkTally, chunkCount), openCount: chunkCount}
	for chunkIndex := range t.chunks {
		for rank, verifier := range scheduling.ListPushed(assignment, chunkIndex, pushedCount) {
			if rank < scheduling.CountPlanned(assignment) {
				t.chunks[chunkIndex].asked.Set(verifier)
				planned = append(planned, check{chunkIndex, verifier})
			} else {
				t.chunks[chunkIndex].spares.Set(verifier)
			}
		}
	}
	t.plannedCount = len(planned)
	return t, planned
}

func (t *tally) isPlanned(c check) bool {
	return t.assignment.GetRank(c.chunkIndex, c.verifier) < scheduling.CountPlanned(t.assignment)
}

func (t *tally) isApproved(c check) bool { return t.chunks[c.chunkIndex].approvers.Has(c.verifier) }

func (t *tally) isMissed(c check) bool { return t.chunks[c.chunkIndex].missed.Has(c.verifier) }

func (t *tally) hasPassed(chunkIndex int) bool { return t.chunks[chunkIndex].hasPassed }

// addApproval reports whether it has counted the approval of c, which has share.
func (t *tally) addApproval(c check, share bls.Share) bool {
	chunk := &t.chunks[c.chunkIndex]
	maxRank := maxUnaskedFactor * t.assignment.GetBaseStage().SampleSize
	isExpected := chunk.asked.Has(c.verifier) || t.assignment.GetRank(c.chunkIndex, c.verifier) < maxRank
	if !isExpected || t.isApproved(c) {
		return false
	}
	chunk.shares = append(chunk.shares, share)
	chunk.approvers.Set(c.verifier)
	if !chunk.hasPassed && len(chunk.shares) >= scheduling.CountPlanned(t.assignment) {
		t.updatePassed(c.chunkIndex)
	}
	return true
}

func (t *tally) updatePassed(chunkIndex int) {
	chunk := &t.chunks[chunkIndex]
	if chunk.hasPassed {
		t.openCount++
	}
	chunk.hasPassed = t.assignment.IsApproved(chunkIndex, chunk.approvers)
	if chunk.hasPassed {
		t.openCount--
	}
}

// removeApprover discards the approvals of verifier, whose checks then count as missed.
func (t *tally) removeApprover(verifier int) {
	for chunkIndex := range t.chunks {
		chunk := &t.chunks[chunkIndex]
		if chunk.approvers.Has(verifier) {
			chunk.shares = slices.DeleteFunc(chunk.shares, func(share bls.Share) bool {
				return share.Index == verifier
			})
			chunk.approvers = chunk.approvers.Without(bitmap.New(verifier))
			chunk.missed.Set(verifier)
			t.updatePassed(chunkIndex)
		}
	}
}

// replaceFailed returns the unasked checks with which each chunk can pass without the verifiers in failed, and counts
// them as asked. If a chunk cannot pass, it asks every verifier only with isLastResort.
func (t *tally) replaceFailed(failed bitmap.Bitmap, isLastResort bool) (added []check) {
	for chunkIndex := range t.chunks {
		chunk := &t.chunks[chunkIndex]
		if chunk.hasPassed || failed.Count() == 0 && chunk.missed == nil {
			continue
		}
		chosen := t.chooseVerifiers(chunkIndex, failed)
		if chosen == nil && isLastResort {
			chosen = t.assignment.GetSample(chunkIndex, len(t.assignment.Stages())-1)
		}
		added = t.appendUnasked(added, chunkIndex, chosen)
	}
	t.replacementCount += len(added)
	return t.markAsked(added)
}

// listHedges returns the unasked checks with which each chunk can pass without the verifiers that getAvoided returns.
func (t *tally) listHedges(getAvoided func(*chunkTally) bitmap.Bitmap) (hedges []check) {
	for chunkIndex := range t.chunks {
		if chunk := &t.chunks[chunkIndex]; !chunk.hasPassed {
			hedges = t.appendUnasked(hedges, chunkIndex, t.chooseVerifiers(chunkIndex, getAvoided(chunk)))
		}
	}
	return hedges
}

// chooseVerifiers returns the fewest verifiers with which a chunk passes, or nil. Each has approved it, or has
// not missed it and is not in avoided.
func (t *tally) chooseVerifiers(chunkIndex int, avoided bitmap.Bitmap) []int {
	chunk := &t.chunks[chunkIndex]
	return scheduling.ChooseVerifiers(t.assignment, chunkIndex, func(verifier int) bool {
		return chunk.approvers.Has(verifier) || !avoided.Has(verifier) && !chunk.missed.Has(verifier)
	})
}

func (t *tally) appendUnasked(checks []check, chunkIndex int, verifiers []int) []check {
	for _, verifier := range verifiers {
		if chunk := &t.chunks[chunkIndex]; !chunk.asked.Has(verifier) && !chunk.approvers.Has(verifier) {
			checks = append(checks, check{chunkIndex, verifier})
		}
	}
	return checks
}

// countUnpushed returns the number of checks that are not spare ones.
func (t *tally) countUnpushed(checks []check) (count int) {
	for _, c := range checks {
		if !t.chunks[c.chunkIndex].spares.Has(c.verifier) {
			count++
		}
	}
	return count
}

// markAsked returns checks.
func (t *tally) markAsked(checks []check) []check {
	for _, c := range checks {
		t.chunks[c.chunkIndex].asked.Set(c.verifier)
	}
	return checks
}

// listMissing returns the asked checks without an approval, of the chunks that have not passed.
func (t *tally) listMissing() (missing []check) {
	for chunkIndex, chunk := range t.chunks {
		if !chunk.hasPassed {
			for verifier := range chunk.asked.Without(chunk.approvers).All() {
				missing = append(missing, check{chunkIndex, verifier})
			}
		}
	}
	return missing
}

func (t *tally) markMissed(c check) { t.chunks[c.chunkIndex].missed.Set(c.verifier) }

// selectShares returns the approvals of the shortest satisfied stage of each chunk. Higher ranks would only
// add groups, each of which costs every consensus node a pairing.
func (t *tally) selectShares() [][]bls.Share {
	shares := make([][]bls.Share, len(t.chunks))
	for chunkIndex, chunk := range t.chunks {
		stage, _ := t.assignment.FindSatisfiedStage(chunkIndex, chunk.approvers)
		shares[chunkIndex] = slices.DeleteFunc(slices.Clone(chunk.shares), func(share bls.Share) bool {
			return t.assignment.GetRank(chunkIndex, share.Index) >= stage.SampleSize
		})
	}
	return shares
}
