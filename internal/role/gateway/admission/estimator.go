package admission

import (
	"math"
	"time"
)

const (
	queueingTarget = 700 * time.Millisecond
	latencyGain    = float64(1.75)
	stallRatio     = float64(0.8)
	minStallTime   = 350 * time.Millisecond
	margin         = 700 * time.Millisecond
	marginGain     = float64(1)
	pacingGain     = float64(1.25)
	lifoTime       = 1000 * time.Millisecond
	recovery       = float64(0.5)
	creep          = float64(1)
	probe          = float64(1)
	congested      = 500 * time.Millisecond
	growth         = float64(1)
)

const (
	maxNetworkLatency = 1200 * time.Millisecond
	memory            = 20 * time.Second
)

type sample struct {
	wait                   time.Duration
	ownCount, networkCount int
	interval               time.Duration
}

type estimator struct {
	rate, networkRate   float64
	latency, minLatency time.Duration
	deficit, maxDeficit time.Duration
	lastWait            time.Duration
	peak                sample
}

func (e *estimator) getMaxLatency() time.Duration { return e.minLatency + maxNetworkLatency }

func (e *estimator) getStallTime() time.Duration {
	if s := max(e.maxDeficit, e.deficit); s >= minStallTime {
		return s
	}
	return 0
}

func (e *estimator) getBaseTargetWait() time.Duration {
	return max(e.latency+queueingTarget, time.Duration(latencyGain*float64(e.latency)))
}

func (e *estimator) getTargetWait() time.Duration {
	return max(min(e.getBaseTargetWait()+e.getStallTime(), maxWait), e.getBaseTargetWait())
}

func (e *estimator) recordSeals(elapsed time.Duration, sealedCount int, bound time.Duration) {
	sealedTime := time.Duration(float64(sealedCount) / max(stallRatio*e.networkRate, 1) * float64(time.Second))
	e.deficit = max(min(e.deficit+elapsed-sealedTime, bound), 0)
	if sealedCount > 0 {
		e.maxDeficit = max(e.maxDeficit, e.deficit)
	}
	e.maxDeficit = min(e.maxDeficit, bound)
}

func (e *estimator) recordSample(s sample, sealedCount int, elapsed time.Duration) {
	decay := math.Exp(-min(elapsed, congestionTime).Seconds() / memory.Seconds())
	rate := float64(s.ownCount) / s.interval.Seconds()
	if s.wait > e.getTargetWait() {
		e.rate += (rate - e.rate) * float64(sealedCount) / float64(s.ownCount) / 2
	}
	e.rate = max(e.rate*decay, rate)
	e.networkRate = max(e.networkRate*decay, float64(s.networkCount)/s.interval.Seconds())
	e.lastWait = s.wait
	e.detectLatencyRise(s)
	if creep > 0 && s.wait < e.latency+congestionTime && e.latency < e.getMaxLatency() {
		e.latency = min(s.wait-time.Duration(float64(s.wait-e.latency)*decay), e.getMaxLatency())
	}
	e.latency = max(min(e.latency, s.wait), e.minLatency)
}

func (e *estimator) detectLatencyRise(s sample) {
	isMuchSmaller := s.networkCount < e.peak.networkCount*11/20
	if isMuchSmaller && s.wait > e.peak.wait*3/4 {
		e.latency = min(s.wait, maxWait)
		e.rate = max(e.rate, float64(e.peak.ownCount)/e.peak.interval.Seconds())
	}
	if isMuchSmaller || s.networkCount >= e.peak.networkCount || s.wait <= e.latency+congestionTime {
		e.peak = s
	}
}
