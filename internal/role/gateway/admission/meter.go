package admission

import (
	"time"
)

const (
	// meter.meanRate is the highest over the spans from minRateSpan to maxRateSpan that end now. Each span is extended by
	// the fall of the wait in it, which a burst of late seals causes, but at least by minSpanExtension.
	minRateSpan, maxRateSpan, minSpanExtension = 700 * time.Millisecond, 6 * time.Second, 150 * time.Millisecond
	// These are the least span of record.shortRate, and the span of record.longRate.
	shortRateSpan, longRateSpan = 500 * time.Millisecond, 3 * time.Second
	// shareSpan is the time for which a sealed transaction counts in meter.share.
	shareSpan = time.Second
	// A gap of minGapTime between two seals is an interruption.
	minGapTime = 350 * time.Millisecond
)

// meter measures the network's seal rate, the gateway's share of it, and the excess of the gateway's arrivals. Rates are
// in transactions per second, and times are values of totals.activeTime.
type meter struct {
	totals  record
	history history
	// unsealedCount transactions are ordered but not sealed, and ownUnsealedCount of them are this gateway's.
	unsealedCount, ownUnsealedCount int
	share                           float64
	// meanRate is a rate that the network has sustained up to the last seal. It excludes an earlier period with a lower one.
	meanRate float64
	// gap is the time with transactions in flight since the last seal, and interruptedAt the last time of an interruption.
	gap, interruptedAt time.Duration
}

// advanceClock adds elapsed to the gap, of which only maxGap is active time.
func (m *meter) advanceClock(elapsed, maxGap time.Duration) {
	m.totals.activeTime += min(elapsed, max(maxGap-m.gap, 0))
	if m.gap += elapsed; m.gap >= minGapTime {
		m.interruptedAt = m.totals.activeTime
	}
}

// recordSeals ends the gap. The spans of the rates grow with congestedTime, so that noise does not hide a slight overload.
func (m *meter) recordSeals(sealedCount int, congestedTime time.Duration) {
	m.totals.networkCount += sealedCount
	m.history.addRecord(m.totals)
	m.gap, m.totals.minWait, m.meanRate = 0, maxWait, 0
	minSpan, last := min(congestedTime/3, longRateSpan), m.history.getLast()
	for _, start := range m.history.listSince(last.activeTime - maxRateSpan) {
		span := last.activeTime - start.activeTime + max(minSpanExtension, min(start.wait-last.wait, queueingTarget))
		m.meanRate = max(m.meanRate, float64(last.networkCount-start.networkCount)/max(span, minRateSpan, minSpan).Seconds())
	}
	last.meanRate, last.shortRate, last.longRate = m.meanRate, m.computeRate(max(shortRateSpan, minSpan)), m.computeRate(longRateSpan)
}

// updateShare counts the unsealed transactions too, which show a change of the share one wait before the seals do.
func (m *meter) updateShare() {
	start := m.history.findBefore(m.totals.activeTime - shareSpan - m.gap)
	networkCount := m.totals.networkCount - start.networkCount + m.unsealedCount
	m.share = float64(m.totals.ownCount-start.ownCount+m.ownUnsealedCount) / float64(max(networkCount, 1))
}

// getTimeSince returns the active time since activeTime.
func (m *meter) getTimeSince(activeTime time.Duration) time.Duration {
	return m.totals.activeTime - activeTime
}

// computeRate returns the network's seal rate over at least the last span.
func (m *meter) computeRate(span time.Duration) float64 {
	start := m.history.findBefore(m.totals.activeTime - span)
	return float64(m.totals.networkCount-start.networkCount) / max(m.getTimeSince(start.activeTime), span).Seconds()
}

// findPeakRate returns the highest rate that the network has sustained for seconds, in the span before the last seal.
func (m *meter) findPeakRate(span time.Duration) (rate float64) {
	for _, r := range m.history.listSince(m.history.getLast().activeTime - span) {
		rate = max(rate, r.meanRate, r.longRate)
	}
	return rate
}

// findMinWait returns the shortest wait of the last span.
func (m *meter) findMinWait(span time.Duration) time.Duration {
	wait := m.totals.minWait
	for _, r := range m.history.listSince(m.totals.activeTime - span) {
		wait = min(wait, r.minWait)
	}
	return wait
}

// computeGrowth returns the change of the gateway's backlog in the span before the last seal.
func (m *meter) computeGrowth(span time.Duration) int {
	last := m.history.getLast()
	return last.backlogCount - m.history.findBefore(last.activeTime-span).backlogCount
}

// computeExcess returns the time that a pipeline with capacity and without stalls would now need for the backlog of the
// gateway's arrivals. That backlog counts as at most the growth of the real one.
func (m *meter) computeExcess(capacity float64) time.Duration {
	count := 0
	for index := range m.history {
		start := &m.history[index]
		excessCount := m.totals.demandCount - start.demandCount - int(capacity*m.getTimeSince(start.activeTime).Seconds())
		count = max(count, min(excessCount, m.totals.backlogCount-start.backlogCount))
	}
	return computeDuration(count, capacity)
}

// computeDuration returns the time that count transactions take at rate, which counts as at least 1 per second.
func computeDuration(count int, rate float64) time.Duration {
	return time.Duration(float64(count) / max(rate, 1) * float64(time.Second))
}
