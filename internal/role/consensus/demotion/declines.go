package demotion

import (
	"time"

	"github.com/remint/remint/internal/wire/bitmap"
)

// Load is the load of the verifiers during one result.
type Load uint8

const (
	// LightLoad explains no decline.
	LightLoad Load = iota
	// NormalLoad means that the median verifier answered promptly.
	NormalLoad
	// Overload means that it did not.
	Overload
)

const (
	// The decline score is a moving average with missWeight. Three declines in a row reach decliningScore, or
	// six under Overload, where each has overloadValue. A verifier that is only busy approves in between.
	decliningScore, overloadValue = 0.65, 0.75
	// One further decline raises nearlyDecliningScore to decliningScore.
	nearlyDecliningScore = 0.62
	// The time limit of a plan covers all but an eighth of the verifiers. Only a burst makes more than
	// 1/excessDivisor decline, and it does not last from one result of an aggregator to the next.
	excessDivisor = 6
	// With more than 1/outageDivisor of the verifiers demoted, the rest of a faulty third is no excess.
	outageDivisor = 5
)

// Declines describes the answers to one result.
type Declines struct {
	// Approvers approved a chunk without declining it first. Slow is that of the plan, which did not count on them.
	Approvers, Decliners, Slow bitmap.Bitmap
	Load                       Load
}

// RecordDeclines scores the verifiers of a result. It takes one sample of a decline per sampleInterval. If the load
// cannot explain their number, one suffices. So does the next one of a slow verifier, since plans then skip fewer.
func (t *Tracker) RecordDeclines(declines Declines) {
	now, value, decliners := t.env.Now(), 1.0, declines.Decliners.Without(declines.Approvers)
	isConclusive := t.trackExcess(declines.Approvers, decliners) || declines.Load == LightLoad && t.isWidespread(decliners, declines.Approvers)
	if isConclusive {
		for verifier := range t.verifiers {
			if record := &t.verifiers[verifier]; declines.Slow.Has(verifier) {
				record.declineScore = max(record.declineScore, nearlyDecliningScore)
			}
		}
	}
	if declines.Load == Overload {
		value = overloadValue
	}
	for verifier := range declines.Approvers.Union(decliners).Without(t.chainState.Demoted).All() {
		switch record := &t.verifiers[verifier]; {
		case declines.Approvers.Has(verifier):
			record.declineScore *= 1 - missWeight
		case isConclusive:
			record.declinedAt, record.declineScore = now, max(record.declineScore, decliningScore)
		case now.Sub(record.declinedAt).Abs() >= sampleInterval:
			record.declinedAt, record.declineScore = now, record.declineScore*(1-missWeight)+missWeight*value
		}
	}
}

// trackExcess reports whether an excess of declines has outlasted a burst. None starts after an outage,
// because the slowest of the remaining verifiers then decline much of their work.
func (t *Tracker) trackExcess(approvers, decliners bitmap.Bitmap) bool {
	if decliners.Count() <= max(approvers.Union(decliners).Count()/excessDivisor, minWidespreadCount) {
		t.excessSince = time.Time{}
	} else if t.excessSince.IsZero() && t.chainState.Demoted.Count() <= len(t.verifiers)/outageDivisor {
		t.excessSince = t.env.Now()
	}
	return !t.excessSince.IsZero() && t.env.Now().Sub(t.excessSince) >= sampleInterval/2
}
