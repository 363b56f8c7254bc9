package verifier

import (
	"math"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/scheduling"
)

const (
	// sampleWeight is the weight of one verification in the moving average of their time.
	sampleWeight = 0.33
	minDecayRate = 0.025
)

// loadMeter measures how fast and how busy the verifier is.
type loadMeter struct {
	// window is the time constant of busyShare.
	window time.Duration
	// decayRate is per window. It differs between verifiers, so that those of one slow machine are not all tried again at once.
	decayRate float64
	updatedAt time.Time
	busyShare float64
	chunkTime time.Duration
	// startTimes holds the start of each verification in progress, oldest first.
	startTimes []time.Time
}

func newLoadMeter(env node.Env, committee *protocol.Committee) loadMeter {
	return loadMeter{window: 2 * scheduling.GetReportInterval(committee), decayRate: minDecayRate * (1 + 3*env.Random().Float64())}
}

// advanceClock accounts for the time until now. chunkTime decays while the verifier is idle, so that
// one which was passed over for being slow is tried again.
func (m *loadMeter) advanceClock(now time.Time) {
	retained := math.Exp(-max(now.Sub(m.updatedAt), 0).Seconds() / m.window.Seconds())
	m.updatedAt, m.busyShare = now, m.busyShare*retained
	if len(m.startTimes) > 0 {
		m.busyShare += 1 - retained
	} else {
		m.chunkTime = time.Duration(float64(m.chunkTime) * math.Pow(retained, m.decayRate))
	}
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
		ChunkMs: uint16(min(chunkMs, math.MaxUint16)), QueueMs: uint16(min(chunkMs*int64(waitingCount), math.MaxUint16)),
		BusyPercent: uint8(100 * m.busyShare),
	}
}
