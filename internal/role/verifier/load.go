package verifier

import (
	"math"
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
)

// The weights of one verification in the recent and the sustained moving averages.
const sampleWeight, sustainedSampleWeight = 1.0 / 3, 1.0 / 8

// usualTimeDivisor is the number of verifications over which usualTime follows a rise of their time.
const usualTimeDivisor = 16

// loadMeter measures how fast and how busy the verifier is.
type loadMeter struct {
	// window is the time constant of busyShare.
	window    time.Duration
	updatedAt time.Time
	busyShare float64
	// intakeTime is the time from the arrival of a push until it is checked, mostly spent waiting for a core.
	chunkTime, intakeTime time.Duration
	// chunkBytes is the average size of the chunks in chunkTime, the last of which ended at finishedAt.
	chunkBytes float64
	finishedAt time.Time
	// sustainedTimeNs and sustainedBytes are chunkTime and chunkBytes with sustainedSampleWeight.
	sustainedTimeNs, sustainedBytes float64
	// usualTime is chunkTime without a recent slowdown.
	usualTime time.Duration
	// running holds the verifications in progress, oldest first.
	running []verification
}

type verification struct {
	startedAt time.Time
	byteCount int
}

func newLoadMeter(committee *protocol.Committee) loadMeter {
	return loadMeter{window: 2 * scheduling.GetReportInterval(committee)}
}

func (m *loadMeter) advanceClock(now time.Time) {
	retained := math.Exp(-max(now.Sub(m.updatedAt), 0).Seconds() / m.window.Seconds())
	m.updatedAt, m.busyShare = now, m.busyShare*retained
	if len(m.running) > 0 {
		m.busyShare += 1 - retained
	}
}

func (m *loadMeter) recordIntake(duration time.Duration) {
	m.intakeTime += time.Duration(sampleWeight * float64(max(duration, 0)-m.intakeTime))
}

func (m *loadMeter) startVerification(now time.Time, byteCount int) {
	m.advanceClock(now)
	m.running = append(m.running, verification{now, byteCount})
}

func (m *loadMeter) finishVerification(now time.Time) {
	m.advanceClock(now)
	weight := max(sampleWeight, 1-m.getConfidence(now))
	m.chunkTime += time.Duration(weight * float64(m.getElapsed(now)-m.chunkTime))
	m.chunkBytes += weight * (float64(m.running[0].byteCount) - m.chunkBytes)
	m.sustainedTimeNs += sustainedSampleWeight * (float64(m.getElapsed(now)) - m.sustainedTimeNs)
	m.sustainedBytes += sustainedSampleWeight * (float64(m.running[0].byteCount) - m.sustainedBytes)
	m.usualTime = min(m.chunkTime, m.usualTime+(m.chunkTime-m.usualTime)/usualTimeDivisor)
	m.running, m.finishedAt = m.running[1:], now
}

// getConfidence returns the weight of the measured speed, which falls while the verifier is idle. One that
// declines every chunk therefore tries again.
func (m *loadMeter) getConfidence(now time.Time) float64 {
	if len(m.running) > 0 {
		now = m.running[0].startedAt
	}
	return math.Exp(-max(now.Sub(m.finishedAt), 0).Seconds() / (2 * m.window).Seconds())
}

// estimateTime returns the time to verify byteCount bytes. A verification that takes longer than
// usual counts before it ends.
func (m *loadMeter) estimateTime(now time.Time, byteCount int) time.Duration {
	byteTime := m.getByteTime() * m.getConfidence(now)
	if len(m.running) > 0 {
		byteTime = max(byteTime, float64(m.getElapsed(now))/max(float64(m.running[0].byteCount), m.chunkBytes, 1))
	}
	return time.Duration(byteTime * float64(byteCount))
}

// estimateRemainingTime returns the time until the verifications in progress end.
func (m *loadMeter) estimateRemainingTime(now time.Time) time.Duration {
	if len(m.running) == 0 {
		return 0
	}
	last := m.running[len(m.running)-1]
	return max(m.estimateTime(now, last.byteCount)-now.Sub(last.startedAt), 0)
}

func (m *loadMeter) getByteTime() float64 { return float64(m.chunkTime) / max(m.chunkBytes, 1) }

// getElapsed returns the share of the oldest verification in the time since its start.
func (m *loadMeter) getElapsed(now time.Time) time.Duration {
	if len(m.running) == 0 {
		return 0
	}
	return max(now.Sub(m.running[0].startedAt), 0) / time.Duration(len(m.running))
}

// makeReport returns the load with waitingCount chunks in the queue. A verification that takes
// longer than usual counts before it ends.
func (m *loadMeter) makeReport(now time.Time, waitingCount int) protocol.VerifierReport {
	m.advanceClock(now)
	chunkMs := max(m.chunkTime, m.getElapsed(now)).Milliseconds()
	return protocol.VerifierReport{
		ChunkMs: uint16(min(chunkMs+m.intakeTime.Milliseconds(), math.MaxUint16)), QueueMs: uint16(min(chunkMs*int64(waitingCount), math.MaxUint16)),
		BusyPercent: uint8(100 * m.busyShare), ByteTimeNs: uint32(min(m.getByteTime(), math.MaxUint32)),
		SustainedByteTimeNs: uint32(min(m.sustainedTimeNs/max(m.sustainedBytes, 1), math.MaxUint32)),
	}
}
