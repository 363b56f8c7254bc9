package verifier

import (
	"math"
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
)

// sampleWeight is the weight of one verification in the moving average of their time.
const sampleWeight = 1.0 / 3

// loadMeter measures how fast and how busy the verifier is.
type loadMeter struct {
	// window is the time constant of busyShare.
	window    time.Duration
	updatedAt time.Time
	busyShare float64
	// intakeTime is the time from the arrival of a push until it is checked, mostly spent waiting for a core.
	chunkTime, intakeTime time.Duration
	// startTimes holds the start of each verification in progress, oldest first.
	startTimes []time.Time
}

func newLoadMeter(committee *protocol.Committee) loadMeter {
	return loadMeter{window: 2 * scheduling.GetReportInterval(committee)}
}

func (m *loadMeter) advanceClock(now time.Time) {
	retained := math.Exp(-max(now.Sub(m.updatedAt), 0).Seconds() / m.window.Seconds())
	m.updatedAt, m.busyShare = now, m.busyShare*retained
	if len(m.startTimes) > 0 {
		m.busyShare += 1 - retained
	}
}

func (m *loadMeter) recordIntake(duration time.Duration) {
	m.intakeTime += time.Duration(sampleWeight * float64(max(duration, 0)-m.intakeTime))
}

func (m *loadMeter) startVerification(now time.Time) {
	m.advanceClock(now)
	m.startTimes = append(m.startTimes, now)
}

func (m *loadMeter) finishVerification(now time.Time) {
	m.advanceClock(now)
	m.chunkTime += time.Duration(sampleWeight * float64(m.getElapsed(now)-m.chunkTime))
	m.startTimes = m.startTimes[1:]
}

// getElapsed returns the share of the oldest verification in the time since its start.
func (m *loadMeter) getElapsed(now time.Time) time.Duration {
	if len(m.startTimes) == 0 {
		return 0
	}
	return max(now.Sub(m.startTimes[0]), 0) / time.Duration(len(m.startTimes))
}

// makeReport returns the load with waitingCount chunks in the queue. A verification that takes
// longer than usual counts before it ends.
func (m *loadMeter) makeReport(now time.Time, waitingCount int) protocol.VerifierReport {
	m.advanceClock(now)
	chunkMs := max(m.chunkTime, m.getElapsed(now)).Milliseconds()
	return protocol.VerifierReport{
		ChunkMs: uint16(min(chunkMs+m.intakeTime.Milliseconds(), math.MaxUint16)), QueueMs: uint16(min(chunkMs*int64(waitingCount), math.MaxUint16)),
		BusyPercent: uint8(100 * m.busyShare),
	}
}
