package client

import (
	"fmt"
	"sync"
	"time"
)

const (
	// keepAliveInterval is the longest gap between the messages of an honest gateway's stream.
	keepAliveInterval = 500 * time.Millisecond
	stallTickInterval = 50 * time.Millisecond
)

var errCutOff = fmt.Errorf("%w: the gateway's seal stands still below that of another", ErrStale)

// stallLimits are the thresholds of a stallDetector.
type stallLimits struct {
	// After an overdue time of silence a gateway is suspect. It has failed after twice that time if another gateway
	// answers meanwhile, and after maxSilence in any case.
	silence, maxSilence time.Duration
	// After lag without a new seal a gateway is suspect. It has failed if it still has none after a further lag, during
	// which the Client knew a higher one.
	lag time.Duration
	// maxProbeInterval bounds the doubling interval between probes.
	maxProbeInterval time.Duration
}

// stallDetector decides from all Submit streams of a connection together whether its gateway has failed. A silent or
// cut-off gateway looks like a stalled ledger or a lost link, where moving transactions would only make copies. So
// a suspicion causes probes, and only another gateway's answer confirms it. Its clock counts ticks, so a pause of the
// Client's own process is no silence. It is safe for concurrent use.
type stallDetector struct {
	mutex       sync.Mutex
	streamCount int
	isTicking   bool
	// height is the gateway's highest report.
	height uint64

	now time.Duration
	// messageTime is that of the latest message, advanceTime that of the latest new seal, and dueTime when the next
	// message is due.
	messageTime, advanceTime, dueTime time.Duration
	// hasWitness is set if another gateway has answered a probe since messageTime.
	hasWitness bool
	// hasProbed is set if a silence since messageTime has caused probes.
	hasProbed bool
	// behindTime is when the suspect gateway was first known to lack a seal, or 0.
	behindTime               time.Duration
	probeTime, probeInterval time.Duration
}

// openStream notes a request, which the gateway acknowledges at once. If it returns true, the caller calls
// advanceClock every stallTickInterval until that reports that the detector is idle.
func (d *stallDetector) openStream() (mustTick bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.streamCount == 0 {
		d.messageTime, d.dueTime, d.hasWitness, d.hasProbed = d.now, d.now, false, false
		d.clearSuspicion()
	}
	d.streamCount++
	d.dueTime = min(d.dueTime, d.now)
	mustTick, d.isTicking = !d.isTicking, true
	return mustTick
}

func (d *stallDetector) closeStream() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.streamCount--
}

// clearSuspicion requires mutex.
func (d *stallDetector) clearSuspicion() {
	d.advanceTime, d.behindTime, d.probeTime, d.probeInterval = d.now, 0, 0, 0
}

// recordMessage notes a message in which the gateway reports its sealed height.
func (d *stallDetector) recordMessage(height uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.messageTime, d.dueTime, d.hasWitness, d.hasProbed = d.now, d.now+keepAliveInterval, false, false
	if height > d.height {
		d.height = height
		d.clearSuspicion()
	}
}

// recordWitness notes that another gateway has answered a probe.
func (d *stallDetector) recordWitness() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasWitness = true
}

// stallVerdict is the result of one tick.
type stallVerdict struct {
	isIdle bool
	// probeCount, if positive, asks for a probe of the gateway and of at most that many others. It is the number of
	// open streams, so the probes of a stalled ledger's clients stay proportional to their requests.
	probeCount int
	// probesAll asks for a probe of all others too, because no gateway has answered the previous probes.
	probesAll bool
	failure   error
}

// advanceClock runs one tick. verifiedHeight is the Client's highest.
func (d *stallDetector) advanceClock(limits stallLimits, verifiedHeight uint64) stallVerdict {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.streamCount == 0 {
		d.isTicking = false
		return stallVerdict{isIdle: true}
	}
	d.now += stallTickInterval
	silence := d.now - d.dueTime
	isStandingStill := d.messageTime-d.advanceTime >= limits.lag
	switch {
	case silence > limits.maxSilence, silence > 2*limits.silence && d.hasWitness:
		return stallVerdict{failure: errSilent}
	case d.behindTime > 0 && d.messageTime-d.behindTime >= limits.lag:
		return stallVerdict{failure: errCutOff}
	case isStandingStill && d.behindTime == 0 && verifiedHeight > d.height:
		// The probe after lag gets the deciding message without waiting for a keep-alive.
		d.behindTime, d.probeTime = d.now, d.now+limits.lag
	case (isStandingStill || silence > limits.silence) && d.now >= d.probeTime:
		d.probeInterval = min(max(2*d.probeInterval, limits.lag), limits.maxProbeInterval)
		d.probeTime = d.now + d.probeInterval
		verdict := stallVerdict{probeCount: d.streamCount, probesAll: d.hasProbed && !d.hasWitness}
		d.hasProbed = silence > limits.silence
		return verdict
	}
	return stallVerdict{}
}
