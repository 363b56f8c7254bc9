package aggregation

import (
	"time"

	"github.com/remint/remint/internal/role/consensus/demotion"
)

// A result is light if it plans checks for at most 1/lightDivisor of the verifiers, and the median one needs
// at most 1/lightDivisor of a report interval for its backlog and its chunk.
const lightDivisor = 4

// hasPromptMedian is false under a general overload, for which no verifier is to blame.
func (a *aggregation) hasPromptMedian() bool { return a.hasMedian && a.medianTime < a.interval }

// scoreDeclines is called at the seal, after which verifiers decline what is still queued. The approval of a
// required chunk does not count, because it has cost the result a further round.
func (a *aggregation) scoreDeclines() {
	if !a.hasMedian {
		return
	}
	declines := demotion.Declines{Slow: a.plan.Slow, Load: a.classifyLoad()}
	for _, chunk := range a.chunks {
		decliners := chunk.declined.Union(chunk.required)
		declines.Approvers, declines.Decliners = declines.Approvers.Union(chunk.approvers.Without(decliners)), declines.Decliners.Union(decliners)
	}
	a.tracker.RecordDeclines(declines)
}

func (a *aggregation) classifyLoad() demotion.Load {
	switch {
	case !a.hasPromptMedian():
		return demotion.Overload
	case a.plannedCount <= len(a.committee.Verifiers)/lightDivisor && time.Duration(a.plan.DelayMs)*time.Millisecond <= a.interval/lightDivisor:
		return demotion.LightLoad
	}
	return demotion.NormalLoad
}
