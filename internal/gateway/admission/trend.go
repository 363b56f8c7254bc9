package admission

import "time"

const (
	// sampleInterval is the time over which waits are averaged.
	sampleInterval = 100 * time.Millisecond
	// A trend needs growth in each of segmentCount parts of trendSpan, and no gap over maxSealGap.
	segmentCount = 3
	trendSpan    = 1200 * time.Millisecond
	maxSealGap   = 1200 * time.Millisecond
	// Waits up to lateWait are prompt.
	lateWait = 2 * time.Second
	// minWaitGrowth is in seconds per second. A queue grows so at 1/(1-minWaitGrowth) times capacity.
	minWaitGrowth = 0.4
)

// waitSample sums the waits of the transactions sealed within sampleInterval of startedAt.
type waitSample struct {
	startedAt time.Time
	waitSum   time.Duration
	count     int
}

func (s waitSample) getMeanWait() time.Duration { return s.waitSum / time.Duration(max(s.count, 1)) }

func hasGrown(earlier, later waitSample) bool {
	return (later.getMeanWait() - earlier.getMeanWait()).Seconds() >= minWaitGrowth*later.startedAt.Sub(earlier.startedAt).Seconds()
}

// waitTrend recognizes a saturated pipeline: it seals continuously, and each seal is later than the
// last. A stall raises the wait only once, and the waits of a pipeline that is merely long do not grow.
type waitTrend struct {
	// samples is the end of the current run of continuous sealing, oldest first.
	samples []waitSample
	// previous is the sample before the latest, even if a gap separates them.
	previous waitSample
}

func (t *waitTrend) getLatest() waitSample {
	if len(t.samples) == 0 {
		return waitSample{}
	}
	return t.samples[len(t.samples)-1]
}

func (t *waitTrend) recordWait(now time.Time, wait time.Duration, count int) {
	// Abs keeps a clock that was set back from extending a sample.
	if gap := now.Sub(t.getLatest().startedAt).Abs(); gap >= sampleInterval {
		if t.previous = t.getLatest(); gap > maxSealGap {
			t.samples = nil
		}
		t.samples = append(t.samples, waitSample{startedAt: now})
		for len(t.samples) > segmentCount+1 && now.Sub(t.samples[1].startedAt) >= trendSpan {
			t.samples = t.samples[1:]
		}
	}
	latest := &t.samples[len(t.samples)-1]
	latest.waitSum += wait * time.Duration(count)
	latest.count += count
}

func (t *waitTrend) getPreviousWait() time.Duration { return t.previous.getMeanWait() }

// isSealingOnTime reports whether transactions are being sealed within lateWait. Two samples must
// disagree, because one may hold only resubmitted transactions.
func (t *waitTrend) isSealingOnTime(now time.Time) bool {
	latest := t.getLatest()
	return now.Sub(latest.startedAt) <= lateWait && min(latest.getMeanWait(), t.getPreviousWait()) <= lateWait
}

// isSaturated reports whether the pipeline is saturated and needs over maxWait to seal backlog.
func (t *waitTrend) isSaturated(now time.Time, backlog uint64, maxWait time.Duration) bool {
	latest := t.getLatest()
	if len(t.samples) <= segmentCount || now.Sub(latest.startedAt) > maxSealGap || t.isSealingOnTime(now) {
		return false
	}
	span, lastIndex := latest.startedAt.Sub(t.samples[0].startedAt), len(t.samples)-1
	for segment := range segmentCount {
		if span < trendSpan || !hasGrown(t.samples[segment*lastIndex/segmentCount], t.samples[(segment+1)*lastIndex/segmentCount]) {
			return false
		}
	}
	sealedCount := 0
	for _, sample := range t.samples[1:] {
		sealedCount += sample.count
	}
	return float64(backlog) > float64(sealedCount)/span.Seconds()*maxWait.Seconds()
}
