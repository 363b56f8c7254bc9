package client

import (
	"sync"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// driftDivisor bounds the drift of the local clocks to 0.1% of the elapsed time.
const driftDivisor = 1000

// instant is a reading of the two local clocks.
type instant struct {
	// wall can jump, and monotonic stands still while the machine is suspended.
	wall      time.Time
	monotonic time.Duration
}

var processStartTime = time.Now()

func readInstant() instant {
	now := time.Now()
	return instant{wall: now.Round(0), monotonic: now.Sub(processStartTime)}
}

// anchor is a ledger time with the instant at which it held. Its zero value is absent.
type anchor struct {
	ledgerTime time.Time
	instant
}

// computeLowerBound returns the least ledger time at now, given that it was at least a.ledgerTime.
func (a anchor) computeLowerBound(now instant) time.Time {
	if a.ledgerTime.IsZero() {
		return time.Time{}
	}
	elapsed := now.monotonic - a.monotonic
	return a.ledgerTime.Add(elapsed - elapsed/driftDivisor)
}

// computeUpperBound returns the greatest ledger time at now, given that it was at most a.ledgerTime.
func (a anchor) computeUpperBound(now instant) time.Time {
	elapsed := max(now.monotonic-a.monotonic, now.wall.Sub(a.wall))
	return a.ledgerTime.Add(elapsed + elapsed/driftDivisor)
}

// ledgerClock bounds the ledger's present time. It is safe for concurrent use.
//
// Verified seals and time proofs give a lower bound, which no gateway can raise above the truth. The upper bound is
// the latest time proof, because replayed seals can agree with a slow local clock. Drift widens both bounds, so it can
// cause another proof but never makes a seal look newer.
type ledgerClock struct {
	// maxStaleness is also the error up to which the local clock counts as right.
	maxStaleness time.Duration

	mutex             sync.Mutex
	lower, upper      anchor
	isLocalClockWrong bool
}

func (k *ledgerClock) recordSeal(sealedTime time.Time, now instant) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.raiseLowerBound(sealedTime, now)
	if sealedTime.Sub(now.wall) > k.maxStaleness {
		k.isLocalClockWrong = true
	}
}

// raiseLowerBound requires mutex.
func (k *ledgerClock) raiseLowerBound(ledgerTime time.Time, now instant) {
	if ledgerTime.After(k.lower.computeLowerBound(now)) {
		k.lower = anchor{ledgerTime, now}
	}
}

// recordProof notes that the consensus nodes signed provenTime between the instants sent and received.
func (k *ledgerClock) recordProof(provenTime time.Time, sent, received instant) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.raiseLowerBound(provenTime.Add(-protocol.TimeTolerance), received)
	k.upper = anchor{provenTime.Add(protocol.TimeTolerance), sent}
	isSlow := received.wall.Before(provenTime.Add(-protocol.TimeTolerance))
	k.isLocalClockWrong = isSlow || received.wall.After(k.upper.computeUpperBound(received))
}

// isOutdated reports a proof that a seal with sealedTime is older than maxStaleness.
func (k *ledgerClock) isOutdated(sealedTime time.Time, now instant) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.lower.computeLowerBound(now).Sub(sealedTime) > k.maxStaleness
}

// isRecent reports whether a time proof shows that a seal with sealedTime is no older than maxStaleness. A local clock
// that agrees with the proof decides within the proof's uncertainty, so that maxStaleness may be below that.
func (k *ledgerClock) isRecent(sealedTime time.Time, now instant) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.isProvenRecent(sealedTime, now) ||
		k.isRecentLocally(sealedTime, now) && k.isProvenRecent(sealedTime.Add(2*protocol.TimeTolerance), now)
}

// seemsRecent is isRecent for decisions about failover, which may rely on a local clock that nothing contradicts.
func (k *ledgerClock) seemsRecent(sealedTime time.Time, now instant) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.isRecentLocally(sealedTime, now) || k.isProvenRecent(sealedTime, now)
}

// isRecentLocally requires mutex.
func (k *ledgerClock) isRecentLocally(sealedTime time.Time, now instant) bool {
	return !k.isLocalClockWrong && now.wall.Sub(sealedTime).Abs() <= k.maxStaleness
}

// isProvenRecent requires mutex.
func (k *ledgerClock) isProvenRecent(sealedTime time.Time, now instant) bool {
	return !k.upper.ledgerTime.IsZero() && k.upper.computeUpperBound(now).Sub(sealedTime) <= k.maxStaleness
}

// estimateTime returns the local time, limited to the proven bounds.
func (k *ledgerClock) estimateTime(now instant) time.Time {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	estimate := now.wall
	if k.isLocalClockWrong && !k.upper.ledgerTime.IsZero() {
		// A step of the wall clock is either a suspension or a correction, and only the former is elapsed time.
		earliest := k.upper.ledgerTime.Add(now.monotonic - k.upper.monotonic - protocol.TimeTolerance)
		latest := k.upper.computeUpperBound(now).Add(-protocol.TimeTolerance)
		if estimate.After(latest) {
			estimate = latest
		} else if estimate.Before(earliest) {
			estimate = earliest
		}
	}
	lowerBound := k.lower.computeLowerBound(now)
	if lowerBound.After(estimate) {
		return lowerBound
	}
	return estimate
}

// Now returns the ledger's present time as far as this Client knows it, without network access. It is
// the local time until proofs contradict that. GetStatus and Read correct it in both directions.
func (c *Client) Now() time.Time { return c.clock.estimateTime(readInstant()) }
