package aggregation

import (
	"time"

	"github.com/remint/remint/internal/protocol/bitmap"
)

// A result is light if it plans checks for at most 1/lightDivisor of the verifiers, and the median one needs
// at most 1/lightDivisor of a report interval for its backlog and its chunk.
const lightDivisor = 4

// hasPromptMedian is false under a general overload, for which no verifier is to blame.
func (a *aggregation) hasPromptMedian() bool { return a.hasMedian && a.medianTime < a.interval }

// scoreDeclines is called at the seal, after which verifiers decline what is still queued. The approval of a
// required chunk does not count, because it has cost the result a further round.
func (a *aggregation) scoreDeclines() {
	if !a.hasPromptMedian() {
		return
	}
	var approvers, decliners bitmap.Bitmap
	for _, chunk := range a.chunks {
		approvers = approvers.Union(chunk.approvers.Without(chunk.required).Without(chunk.declined))
		decliners = decliners.Union(chunk.declined).Union(chunk.required)
	}
	isLight := a.plannedCount <= len(a.committee.Verifiers)/lightDivisor && time.Duration(a.plan.DelayMs)*time.Millisecond <= a.interval/lightDivisor
	a.tracker.RecordDeclines(approvers, decliners.Without(approvers), isLight)
}
