package aggregation

import (
	"time"

	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// Without idle cores, a backlog relieves at most 1/backlogDivisor of the verifiers, and ejects about as many.
	// Each such share adds 4% to the load of the others.
	backlogDivisor = 48
	// An excuse lasts shortExcuseIntervals report intervals until that share is ejected and the others can take no
	// more. It then lasts longExcuseIntervals, which exceeds the backlog that gateways admit.
	shortExcuseIntervals, longExcuseIntervals = 4, 20
)

// excuse limits what lateness costs a verifier, because each replacement adds to the load of all the others.
type excuse struct {
	// hasIdleCores means that the others can take the load of all late and relieved verifiers, so none is excused.
	hasIdleCores bool
	// verifiers are neither replaced nor ejected for being late.
	verifiers bitmap.Bitmap
	// maxDelay bounds the time by which that delays a miss.
	maxDelay time.Duration
	// maxReliefCount bounds the relieved verifiers that are not slow.
	maxReliefCount int
}

func (r *roster) countBacklogShare() int { return len(r.records) / backlogDivisor }

// makeExcuse excuses the verifiers that are only working off a backlog, unless the others can take the load of
// all lags. Each lag counts as a verifier, because it costs a hedge of several checks.
func (r *roster) makeExcuse(a assessment, lags []lag) excuse {
	lagCount := 0
	for _, late := range lags {
		if !a.failed.Has(late.verifier) {
			lagCount++
		}
	}
	e := excuse{maxDelay: shortExcuseIntervals * r.interval, maxReliefCount: len(r.records)}
	e.hasIdleCores = lagCount+a.relieved.Count() <= a.demotableCount
	if e.hasIdleCores {
		return e
	}
	e.verifiers, e.maxReliefCount = a.progressing, r.countBacklogShare()
	if a.demotableCount < 0 && a.failed.Without(a.silent).Count() > e.maxReliefCount {
		e.maxDelay = longExcuseIntervals * r.interval
	}
	return e
}
