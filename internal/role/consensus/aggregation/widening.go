package aggregation

import (
	"math"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/bitmap"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/trace"
)

const (
	// minAnswerRate is the rate with a faulty third. A lower one is not the verifiers' doing.
	minAnswerRate = 2.0 / 3
	// deviationMargin is the number of standard deviations by which the requested approvals should suffice.
	deviationMargin = 1.5
	// maxStragglerRequests covers one or two chunks. Replacing more stragglers causes the backlogs that make them.
	maxStragglerRequests = 20
	backlogHeights       = 8
)

// listMissing returns the verifiers that were asked for the chunk and have not approved it.
func (c *chunkApprovals) listMissing() (missing bitmap.Bitmap) {
	for verifier := range c.planned.Union(c.added).All() {
		if !c.approvers.Has(verifier) {
			missing.Set(verifier)
		}
	}
	return missing
}

// repeatRequests asks for the missing approvals of the chunks that have not passed. A verifier that
// lacks the data then pulls it.
func (a *aggregation) repeatRequests(isPushOverdue bool) {
	a.loadPlan()
	for chunkIndex := range a.chunks {
		if chunk := &a.chunks[chunkIndex]; !chunk.hasPassed {
			a.sendRequests(&protocol.VerifyRequest{Ticket: a.tickets[chunkIndex], IsPushOverdue: isPushOverdue}, chunk.listMissing())
		}
	}
}

func (a *aggregation) sendRequests(request *protocol.VerifyRequest, verifiers bitmap.Bitmap) {
	var recipients []peer.ID
	for verifier := range verifiers.All() {
		recipients = append(recipients, peer.ID{Role: peer.Verifier, Index: verifier})
	}
	a.verifyRequests.Add(float64(len(recipients)))
	a.env.Send(request, recipients...)
}

// replaceStragglers is called soon after half of w answered. It widens only if that is cheap,
// because the missing verifiers may just be busy, and then replacements add to an overload.
func (a *aggregation) replaceStragglers(w *wave) {
	if w != a.wave || w.isOverdue || !a.isActive() {
		return
	}
	// In a backlog, most missing verifiers have their chunks, so reminders wait until few remain.
	if !w.isReminded && (w.isPrompt || a.countOpenChunks() <= (len(a.chunks)+2)/3) {
		w.isReminded = true
		a.repeatRequests(w == a.firstWave)
	}
	if w.isPrompt || w != a.firstWave || a.hasIdleCapacity() {
		a.widenChunks(maxStragglerRequests)
	}
	// Further answers can make the replacement cheap.
	a.env.After(a.interval/scheduling.ReportsPerInterval, func() { a.replaceStragglers(w) })
}

func (a *aggregation) hasIdleCapacity() bool { return a.intake.mergePlans().SpareCount > 0 }

func (a *aggregation) countOpenChunks() (count int) {
	for index := range a.chunks {
		if !a.chunks[index].hasPassed {
			count++
		}
	}
	return count
}

// replaceOverdue widens whatever that costs. In a backlog, only the lowest heights do so, which lets the
// seals pace the extra load.
func (a *aggregation) replaceOverdue() {
	if a.wave.isOverdue && a.isActive() && (a.firstWave.isPrompt || a.intake.height <= a.sealer.GetSealedHeight()+backlogHeights) {
		a.repeatRequests(a.wave == a.firstWave && a.wave.answerCount > 0)
		a.widenChunks(math.MaxInt)
	}
}

// listSkipped returns the verifiers that the latest plans of f+1 executors skip.
func (a *Aggregator) listSkipped() bitmap.Bitmap {
	return scheduling.SelectNamed(a.latestSkipped, a.committee.GetResultQuorum())
}

// widenChunks starts a wave that replaces the missing verifiers of the chunks that have not passed,
// unless it would exceed maxWaveSize.
func (a *aggregation) widenChunks(maxWaveSize int) {
	a.loadPlan()
	skipped := a.listSkipped()
	answerRate := a.estimateAnswerRate(skipped)
	replacements, waveSize := make([]bitmap.Bitmap, len(a.chunks)), 0
	for chunkIndex := range a.chunks {
		if !a.chunks[chunkIndex].hasPassed {
			replacements[chunkIndex] = a.chooseReplacements(chunkIndex, skipped, answerRate)
		}
		if waveSize += replacements[chunkIndex].Count(); waveSize > maxWaveSize {
			return
		}
	}
	for chunkIndex := range a.chunks {
		chunk := &a.chunks[chunkIndex]
		if chunk.latest = replacements[chunkIndex]; chunk.latest != nil {
			chunk.added = chunk.added.Union(chunk.latest)
			a.widenedChunks.Inc()
			a.sendRequests(&protocol.VerifyRequest{Ticket: a.tickets[chunkIndex]}, chunk.latest)
		}
	}
	if waveSize > 0 {
		trace.Record(a.env, trace.Widened, a.intake.height, "request_count", waveSize)
		a.wave = &wave{startedAt: a.env.Now(), size: waveSize}
	}
}

// chooseReplacements returns the unasked verifiers outside skipped of the shortest stage that they very
// likely complete with one approval to spare. If there is no such stage, it returns all unasked verifiers.
func (a *aggregation) chooseReplacements(chunkIndex int, skipped bitmap.Bitmap, answerRate float64) bitmap.Bitmap {
	chunk := &a.chunks[chunkIndex]
	var unasked, usable bitmap.Bitmap
	rank, approvalCount, expectedCount := 0, 0, 0.0
	for _, stage := range a.assignment.Stages() {
		for ; rank < stage.SampleSize; rank++ {
			switch verifier := a.assignment.GetVerifier(chunkIndex, rank); {
			case chunk.approvers.Has(verifier):
				approvalCount++
			case !chunk.planned.Has(verifier) && !chunk.added.Has(verifier):
				if unasked.Set(verifier); !skipped.Has(verifier) && !a.sealer.IsFaulty(peer.ID{Role: peer.Verifier, Index: verifier}) {
					usable.Set(verifier)
					expectedCount += answerRate
				}
			}
		}
		if expectedCount-deviationMargin*math.Sqrt(expectedCount*(1-answerRate)) > float64(stage.ApprovalCount-approvalCount) {
			return usable
		}
	}
	return unasked
}

// estimateAnswerRate returns the share of the asked verifiers, in all chunks, that have approved. It
// ignores the missing ones in skipped, because no replacement comes from there.
func (a *aggregation) estimateAnswerRate(skipped bitmap.Bitmap) float64 {
	approvalCount, missingCount := 0, 0
	for index := range a.chunks {
		approvalCount += len(a.chunks[index].received)
		missingCount += a.chunks[index].listMissing().Union(skipped).Count() - skipped.Count()
	}
	return max(float64(approvalCount)/float64(max(approvalCount+missingCount, 1)), minAnswerRate)
}
