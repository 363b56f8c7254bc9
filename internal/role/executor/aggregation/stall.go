package aggregation

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

const (
	// Sealing has stalled after stallIntervals report intervals without a seal.
	stallIntervals = 2
	// repeatedResultCount is the number of lowest unsealed results that a stall repeats.
	repeatedResultCount = 32
	// After every abandonRepeatCount repeats, the lowest result counts its missing checks as missed, even if too few
	// verifiers have answered to set an allowance.
	abandonRepeatCount = 8
)

// stallTimer counts the repeats since the last seal.
type stallTimer struct {
	sealedHeight uint64
	// startedAt is the time of that seal or of the last repeat.
	startedAt   time.Time
	repeatCount uint
}

// repeatIfStalled repeats what may have been lost, once per timeout for the lowest unsealed result, and with
// exponential backoff for the others. A backlog that is being sealed causes no repeats, and while approvals arrive
// only the lowest result repeats its requests.
func (a *Aggregator) repeatIfStalled(now time.Time, sealedHeight uint64) {
	timeout := stallIntervals * a.interval
	var stalled []*aggregation
	for _, target := range a.aggregations {
		if !target.isClosed && now.Sub(target.drawnAt) >= timeout {
			stalled = append(stalled, target)
		}
	}
	if sealedHeight != a.stall.sealedHeight {
		a.stall = stallTimer{sealedHeight: sealedHeight, startedAt: now}
	}
	if len(stalled) == 0 || now.Sub(a.stall.startedAt) < timeout {
		return
	}
	a.stall.startedAt = now
	a.stall.repeatCount++
	slices.SortFunc(stalled, func(x, y *aggregation) int { return cmp.Compare(x.getHeight(), y.getHeight()) })
	if a.stall.repeatCount%abandonRepeatCount == 0 {
		for _, c := range stalled[0].tally.listMissing() {
			stalled[0].tally.markMissed(c)
		}
	}
	a.hedge(stalled[0], true)
	count := 1
	if bits.OnesCount(a.stall.repeatCount) == 1 {
		count = min(len(stalled), repeatedResultCount)
	}
	isBacklog := now.Sub(a.approvedAt) < timeout
	for index, target := range stalled[:count] {
		target.deadlines.all.updateMedian(now, 4) // Most of a small sample may be faulty.
		if target.sums != nil {
			a.env.Send(target.sums, a.consensus...)
		}
		if index == 0 || !isBacklog {
			isUseless := func(c check) bool { return isBacklog && a.assessment.failed.Has(c.verifier) }
			a.sendRequests(target, slices.DeleteFunc(target.tally.listMissing(), isUseless), true)
		}
	}
}
