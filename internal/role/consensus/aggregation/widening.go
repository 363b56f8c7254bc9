package aggregation

import (
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// minAnswerRate is the rate with a faulty third. A lower one is not the verifiers' doing.
	minAnswerRate = 2.0 / 3
	// minPromptAnswerRate is above the rate without the verifiers of one supplier in ten.
	minPromptAnswerRate = 11.0 / 12
	// deviationMargin is the number of standard deviations by which the requested approvals should suffice.
	deviationMargin = 1.5
	// Even after many demotions, declines may add 1/minBudgetDivisor to the checks. Those of overloaded verifiers
	// may add 1/overloadBudgetDivisor, because their queues would otherwise grow without bound.
	minBudgetDivisor, overloadBudgetDivisor = 12, 3
	// A request also has to reach its verifier, and a required chunk waits in a queue that is known to be long.
	addedTimeoutPercent, requiredTimeoutPercent = 125, 300
)

// availability is what all chunks of a result show about the verifiers.
type availability struct {
	// failed holds the verifiers from which no answer is expected, and avoided adds the slow and overdue ones.
	failed, avoided bitmap.Bitmap
	// approvers and decliners hold those that have answered a chunk.
	approvers, decliners bitmap.Bitmap
	// answerRate is the probability that any other verifier answers.
	answerRate float64
}

func (a *aggregation) assessVerifiers() (v availability) {
	for _, chunk := range a.chunks {
		v.approvers = v.approvers.Union(chunk.approvers)
	}
	v.failed = a.silent.Union(a.suspected).Without(v.approvers).Union(a.invalid)
	v.avoided = v.failed.Union(a.plan.Silent).Union(a.plan.Slow)
	var askedCount, overdueCount int
	for _, chunk := range a.chunks {
		overdue := chunk.overdue.Without(chunk.approvers)
		v.avoided, v.decliners = v.avoided.Union(overdue), v.decliners.Union(chunk.declined.Without(chunk.approvers))
		askedCount += chunk.planned.Union(chunk.added).Without(v.failed).Count()
		overdueCount += overdue.Without(v.failed).Count()
	}
	v.answerRate = max(1-float64(overdueCount)/float64(max(askedCount, 1)), minAnswerRate)
	return v
}

// widenChunks asks further verifiers for each chunk that cannot pass with the approvals that are still
// expected. It replaces those that declined only while that adds few checks, and otherwise requires them.
func (a *aggregation) widenChunks() {
	// Before a quarter have approved, the declines of other sites are still in flight.
	if a.medianTime == 0 && a.tickAge < a.interval/2 || a.countOpenChunks() == 0 || !a.isActive() {
		return
	}
	a.loadPlan()
	v := a.assessVerifiers()
	// So many are mostly overdue because their pushes are late. Without idle capacity, their replacements
	// would cause a backlog, so they get a second timeout.
	if v.answerRate < minPromptAnswerRate && a.plan.SpareCount < scheduling.MaxSpareCount && slices.Contains(a.waves, a.pushes) {
		return
	}
	added, addedCount, isSufficient := a.planReplacements(&v, v.avoided.Union(v.decliners), min(int(a.plan.SpareCount), 1))
	if !isSufficient || a.addedCount+addedCount > a.computeReplacementBudget() {
		a.requireDecliners(&v, a.overloaded)
		added, addedCount, isSufficient = a.planReplacements(&v, v.avoided.Union(a.overloaded), 0)
	}
	if !isSufficient || a.addedCount+addedCount > max(a.computeReplacementBudget(), a.plannedCount/overloadBudgetDivisor) {
		a.requireDecliners(&v, nil)
		added, addedCount, _ = a.planReplacements(&v, v.avoided, 0)
	}
	for chunkIndex, replacements := range added {
		if chunk := &a.chunks[chunkIndex]; replacements != nil {
			chunk.added = chunk.added.Union(replacements)
			a.widenedChunks.Inc()
		}
	}
	a.addedCount += addedCount
	a.startWave(added, addedTimeoutPercent)
}

// computeReplacementBudget returns the number of checks that declines may add to the result.
func (a *aggregation) computeReplacementBudget() int {
	verifierCount := len(a.committee.Verifiers)
	dispensableCount := scheduling.CountDispensable(verifierCount, a.drawn.Result.Header.Demoted, a.plan.Silent)
	return max(scheduling.ChecksPerAbsence*dispensableCount, a.plannedCount/minBudgetDivisor)
}

func (a *aggregation) canPass(chunkIndex int, v *availability) bool {
	chunk := &a.chunks[chunkIndex]
	return chunk.hasPassed || a.assignment.IsApproved(chunkIndex, chunk.listExpected(v.failed))
}

// planReplacements returns the result of chooseReplacements for each chunk that cannot pass.
func (a *aggregation) planReplacements(v *availability, avoided bitmap.Bitmap, spareCount int) (added []bitmap.Bitmap, addedCount int, isSufficient bool) {
	added, isSufficient = make([]bitmap.Bitmap, len(a.chunks)), true
	for chunkIndex := range a.chunks {
		if !a.canPass(chunkIndex, v) {
			replacements, completesStage := a.chooseReplacements(chunkIndex, v, avoided, spareCount)
			added[chunkIndex], addedCount, isSufficient = replacements, addedCount+replacements.Count(), isSufficient && completesStage
		}
	}
	return added, addedCount, isSufficient
}

// requireDecliners rejects the declines of the chunks that cannot pass, apart from those of exempt.
func (a *aggregation) requireDecliners(v *availability, exempt bitmap.Bitmap) {
	required := make([]bitmap.Bitmap, len(a.chunks))
	for chunkIndex := range a.chunks {
		if chunk := &a.chunks[chunkIndex]; chunk.declined != nil && !a.canPass(chunkIndex, v) {
			required[chunkIndex] = chunk.declined.Without(chunk.approvers).Without(exempt)
			chunk.added = chunk.added.Union(required[chunkIndex]) // Another aggregator may have asked them.
			chunk.required = chunk.required.Union(required[chunkIndex])
			chunk.overdue, chunk.declined = chunk.overdue.Without(required[chunkIndex]), chunk.declined.Without(required[chunkIndex])
		}
	}
	a.startWave(required, requiredTimeoutPercent)
}

// startWave sends the requests for asked, which is indexed by chunk.
func (a *aggregation) startWave(asked []bitmap.Bitmap, timeoutPercent int) {
	for chunkIndex, verifiers := range asked {
		a.sendRequests(chunkIndex, verifiers, false)
	}
	if slices.ContainsFunc(asked, func(verifiers bitmap.Bitmap) bool { return verifiers != nil }) {
		a.waves = append(a.waves, &wave{startAge: a.tickAge, asked: asked, timeoutPercent: timeoutPercent})
	}
}

// chooseReplacements returns the unasked verifiers outside avoided of the shortest stage that they very likely
// complete. If there is no such stage, it returns all unasked verifiers and false.
func (a *aggregation) chooseReplacements(chunkIndex int, v *availability, avoided bitmap.Bitmap, spareCount int) (_ bitmap.Bitmap, completesStage bool) {
	chunk := &a.chunks[chunkIndex]
	expected := chunk.listExpected(v.failed)
	var unasked, usable bitmap.Bitmap
	rank, certainCount, likelyCount := 0, 0, 0.0
	for _, stage := range a.assignment.Stages() {
		for ; rank < stage.SampleSize; rank++ {
			verifier := a.assignment.GetVerifier(chunkIndex, rank)
			if expected.Has(verifier) {
				certainCount++
			} else if !chunk.planned.Has(verifier) && !chunk.added.Has(verifier) && !chunk.declined.Has(verifier) {
				if unasked.Set(verifier); avoided.Has(verifier) || a.sealer.IsFaulty(peer.ID{Role: peer.Verifier, Index: verifier}) {
					continue
				}
				if usable.Set(verifier); v.approvers.Has(verifier) {
					certainCount++
				} else {
					likelyCount += v.answerRate
				}
			}
		}
		if max(likelyCount-deviationMargin*math.Sqrt(likelyCount*(1-v.answerRate)), 0) > float64(stage.ApprovalCount+spareCount-certainCount)-0.5 {
			return usable, true
		}
	}
	return unasked, false
}
