package aggregation

import (
	"math"
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// Below maxBaseStageLoad, spare checks fill the base stage. Below maxSpareLoad, they let a chunk pass without one verifier.
	maxBaseStageLoad, maxSpareLoad = 0.15, 0.4
	// Hedges and pulls may raise the load to maxHedgedLoad, and at most double the checks.
	maxHedgedLoad = 0.7
	// One round spends at most maxRoundShare of the remaining budget, because a hedge can be slow too.
	maxRoundShare = 2.0 / 3
	// A round has the square of the waited share, divided by roundShareDivisor. The last few checks are therefore
	// replaced early, and many only after a long wait.
	roundShareDivisor = 3
)

// CountPushed returns the number of verifiers that get each chunk at the draw: the planned and the spare ones.
func (a *Aggregator) CountPushed(assignment *sampling.Assignment) int {
	stages, base := assignment.Stages(), assignment.GetBaseStage()
	switch load := a.assessment.reference.load; {
	case load < maxBaseStageLoad:
		return base.SampleSize
	case load < maxSpareLoad:
		return min(stages[min(1, len(stages)-1)].SampleSize, base.SampleSize)
	}
	return scheduling.CountPlanned(assignment)
}

// computeHeadroom returns the share of the planned checks that a result may add at load.
func computeHeadroom(load float64) float64 { return min(max(maxHedgedLoad/load-1, 0), 1) }

// budget bounds what one result adds for peers that are only late: the hedges for their checks, and the pulls of their
// queued pushes. A backlog lowers it twice: it raises the load, and lengthens the allowance. The replacements of failed
// verifiers need no budget but use it up, because the load does not show them yet. It has no clock.
type budget struct {
	spentCount int
	// nextRoundAt is the earliest time at which the missing checks are replaced again.
	nextRoundAt time.Time
}

// spend charges count checks or pulls of t if it can afford them after waitedShare allowances, and reports whether it did.
func (b *budget) spend(count int, t *tally, load, waitedShare float64) bool {
	remaining := float64(t.plannedCount)*computeHeadroom(load) - float64(t.replacementCount+b.spentCount)
	if count == 0 || float64(count) > min(waitedShare*waitedShare/roundShareDivisor, maxRoundShare)*remaining {
		return false
	}
	b.spentCount += count
	return true
}

// chooseHedges returns the hedges of t, and counts them as asked. A result waits for its slowest chunk, so a round
// replaces either all of a set of checks or none.
func (b *budget) chooseHedges(now time.Time, t *tally, d *deadlines, a *assessment) (hedges []check) {
	avoided := a.failed.Union(a.slow)
	if a.slow != nil {
		round := t.listHedges(func(*chunkTally) bitmap.Bitmap { return avoided })
		if b.spend(t.countUnpushed(round), t, a.reference.load, math.Inf(1)) {
			hedges = t.markAsked(round)
		}
	}
	waitedShare := d.getWaitedShare(now)
	if waitedShare <= 0 || now.Before(b.nextRoundAt) {
		return hedges
	}
	round := t.listHedges(func(chunk *chunkTally) bitmap.Bitmap { return avoided.Union(chunk.asked).Union(chunk.spares) })
	if b.spend(len(round), t, a.reference.load, waitedShare) {
		b.nextRoundAt = now.Add(d.getAllowance())
		hedges = append(hedges, t.markAsked(round)...)
	}
	return hedges
}

// hedge asks further verifiers for the chunks of target: those that it needs in place of failed ones, and then those
// that its budget affords. It pushes to the verifiers that this executor supplies, and expects the other executors
// to do the same.
func (a *Aggregator) hedge(target *aggregation, isLastResort bool) {
	if !target.needsApprovals() {
		return
	}
	now, added := a.clock.getTime(), target.tally.replaceFailed(a.assessment.failed, isLastResort)
	added = append(added, target.budget.chooseHedges(now, target.tally, target.deadlines, &a.assessment)...)
	recipients := make([][]peer.ID, len(target.Tickets))
	for _, c := range added {
		target.deadlines.addHedge(now, c)
		if target.Suppliers[c.verifier].Executor == a.env.Self().Index {
			recipients[c.chunkIndex] = append(recipients[c.chunkIndex], peer.ID{Role: peer.Verifier, Index: c.verifier})
		}
	}
	for chunkIndex, verifiers := range recipients {
		if len(verifiers) > 0 {
			target.PushChunk(chunkIndex, verifiers)
		}
	}
	a.metrics.hedges.Add(float64(len(added)))
}
