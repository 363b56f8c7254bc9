package demotion

import (
	"slices"
	"sync"
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// The miss score is a moving average with missWeight. Two misses in a row, or one in every three
	// samples, reach failingScore.
	missWeight   = 0.3
	failingScore = 0.45
	// sampleInterval does not follow the block interval, because the pauses of a machine do not.
	sampleInterval = time.Second
	// maxAbsenceCount bounds the consecutive results that a verifier may leave to the spare ones.
	maxAbsenceCount = 12
	// minWidespreadCount is more verifiers than one failed machine has in a small result.
	minWidespreadCount = 8

	// A demotion lasts at least minDemotionTime, and 8 times as long with each repetition, up to
	// maxRepetitions. A verifier that only answers in order to be readmitted thus gains little.
	minDemotionTime = 2 * time.Second
	maxRepetitions  = 3
	// Repetitions count only above maxHarmlessCount demoted verifiers. Spare ones cover the failures of fewer.
	maxHarmlessCount = 24
	// While more than that were demoted although they reported, one of them returns per readmissionInterval,
	// and none for readmissionPause after another such demotion. They then cannot all fail again at once.
	readmissionInterval, readmissionPause = time.Second, time.Minute
)

// verifierRecord is this node's view of one verifier.
type verifierRecord struct {
	missScore    float64
	sampledAt    time.Time
	absenceCount int
	declineScore float64
	declinedAt   time.Time
	// wasReporting means that executors heard the verifier at its latest demotion.
	wasReporting bool
	// demotedUntil is the end of the latest of demotionCount demotions that followed each other closely.
	demotedUntil  time.Time
	demotionCount int
}

// executorClaim is the latest SilentVerifiers of an executor.
type executorClaim struct {
	silent     bitmap.Bitmap
	receivedAt time.Time
}

// RecordAnswers scores the verifiers of a result that this node aggregated. It takes one sample per
// sampleInterval, so that a single pause, which fails many chunks at once, is a single miss. silent holds
// those in missed that never answered. If many fail or are demoted, one such miss suffices. A demotion then
// still needs the same finding of f+1 nodes.
func (t *Tracker) RecordAnswers(answered, missed, silent bitmap.Bitmap) {
	now := t.env.Now()
	isWidespread := t.isWidespread(silent, answered)
	for verifier := range answered.Union(missed).All() {
		switch record := &t.verifiers[verifier]; {
		case t.chainState.Demoted.Has(verifier):
		case isWidespread && silent.Has(verifier):
			record.sampledAt, record.missScore = now, max(record.missScore, failingScore)
		case now.Sub(record.sampledAt).Abs() >= sampleInterval:
			if record.sampledAt, record.missScore = now, record.missScore*(1-missWeight); missed.Has(verifier) {
				record.missScore += missWeight
			}
		}
	}
}

// isWidespread reports whether too many verifiers have failed in one result, or are demoted, for the spare ones to cover.
func (t *Tracker) isWidespread(failed, answered bitmap.Bitmap) bool {
	return failed.Count() > max(answered.Count()/8, minWidespreadCount) || t.chainState.Demoted.Count() > maxHarmlessCount
}

// RecordAbsences notes which of the planned verifiers of a sealed result ever answered.
func (t *Tracker) RecordAbsences(planned, answered bitmap.Bitmap) {
	for verifier := range planned.All() {
		record := &t.verifiers[verifier]
		if record.absenceCount++; answered.Has(verifier) || t.chainState.Demoted.Has(verifier) {
			record.absenceCount = 0
		}
	}
}

// ListSuspected returns the verifiers that fail to answer this node and are not demoted yet. It returns none
// while f are demoted, because further ones are then only late, and each replacement costs about five checks.
func (t *Tracker) ListSuspected() (suspected bitmap.Bitmap) {
	if t.chainState.Demoted.Count() >= t.config.Committee.GetFaultBound(peer.Verifier) {
		return nil
	}
	for verifier := range t.verifiers {
		if t.verifiers[verifier].missScore >= failingScore {
			suspected.Set(verifier)
		}
	}
	return suspected
}

func (t *Tracker) handleSilentVerifiers(sender peer.ID, message *protocol.SilentVerifiers) {
	t.claims[sender.Index] = executorClaim{message.Verifiers, t.env.Now()}
	t.BroadcastReport()
}

// listUnheard returns the verifiers that most executors name.
func (t *Tracker) listUnheard() bitmap.Bitmap {
	var claims []bitmap.Bitmap
	for _, claim := range t.claims {
		if t.isRecent(claim.receivedAt) {
			claims = append(claims, claim.silent)
		}
	}
	return scheduling.SelectNamed(claims, len(t.claims)/2+1)
}

// adoptChainState starts the minimum time of each new demotion. All nodes do so at the same block, so
// they agree on the readmission too. A verifier that still reports omits the shortest time, because
// nothing else will show its recovery.
func (t *Tracker) adoptChainState(chainState *protocol.ChainState) {
	now, listUnheard := t.env.Now(), sync.OnceValue(t.listUnheard)
	if t.chainState.Demoted.Without(chainState.Demoted) != nil && t.readmissionAt.Before(now) {
		t.readmissionAt = now.Add(readmissionInterval)
	}
	for verifier := range chainState.Demoted.All() {
		if record := &t.verifiers[verifier]; !t.chainState.Demoted.Has(verifier) {
			if now.Sub(record.demotedUntil) > minDemotionTime<<(3*maxRepetitions) || chainState.Demoted.Count() <= maxHarmlessCount {
				record.demotionCount = 0
			}
			if record.wasReporting = !listUnheard().Has(verifier); record.wasReporting {
				record.demotionCount, t.readmissionAt = max(record.demotionCount, 1), now.Add(readmissionPause)
			}
			record.missScore, record.declineScore, record.absenceCount = 0, 0, 0
			record.demotedUntil = now.Add(minDemotionTime << (3 * min(record.demotionCount, maxRepetitions)))
			record.demotionCount++
		}
	}
	t.chainState = *chainState
}

// listAwaitingReadmission returns the demoted verifiers that must wait for their turn to return.
func (t *Tracker) listAwaitingReadmission() bitmap.Bitmap {
	waiting := slices.DeleteFunc(slices.Collect(t.chainState.Demoted.Without(t.chainState.ConvictedVerifiers).All()), func(verifier int) bool {
		return !t.verifiers[verifier].wasReporting
	})
	if len(waiting) <= maxHarmlessCount {
		return nil
	}
	slices.SortStableFunc(waiting, func(a, b int) int { return t.verifiers[a].demotedUntil.Compare(t.verifiers[b].demotedUntil) })
	if !t.env.Now().Before(t.readmissionAt) {
		waiting = waiting[1:]
	}
	return bitmap.New(waiting...)
}

// listSilent returns at most f verifiers: the convicted, then those that fail now, then those whose
// demotion has not lasted its minimum time, then those that decline.
func (t *Tracker) listSilent() bitmap.Bitmap {
	now, unheard, waiting := t.env.Now(), t.listUnheard(), t.listAwaitingReadmission()
	var failing, held, declining []int
	for verifier := range t.verifiers {
		switch record := &t.verifiers[verifier]; {
		case t.chainState.ConvictedVerifiers.Has(verifier):
		case unheard.Has(verifier) || record.missScore >= failingScore || record.absenceCount >= maxAbsenceCount:
			failing = append(failing, verifier)
		case waiting.Has(verifier) || t.chainState.Demoted.Has(verifier) && now.Before(record.demotedUntil):
			held = append(held, verifier)
		case record.declineScore >= decliningScore:
			declining = append(declining, verifier)
		}
	}
	slices.SortStableFunc(held, func(a, b int) int { return t.verifiers[b].demotedUntil.Compare(t.verifiers[a].demotedUntil) })
	t.silentGauge.Set(float64(len(failing) + len(held) + len(declining)))
	silent := slices.Concat(slices.Collect(t.chainState.ConvictedVerifiers.All()), failing, held, declining)
	return bitmap.New(silent[:min(len(silent), t.config.Committee.GetFaultBound(peer.Verifier))]...)
}
