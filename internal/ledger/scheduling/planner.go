package scheduling

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// MaxSpareCount is the SpareCount of a plan while the verifiers have idle capacity.
	MaxSpareCount = 2
	// ChecksPerAbsence is about the number of checks that replace one verifier.
	ChecksPerAbsence = 2
	// A verifier is slow if its chunks take slowFactor times the median time, and slowMarginMs more.
	slowFactor, slowMarginMs = 2, 15
	// Each absent verifier adds about two checks to a chunk, and five once a quarter are demoted. So at most
	// 1/maxAbsentDivisor of the verifiers count as slow, and fewer with each demotion. A
	// false report of slowness then costs no more than silence.
	maxAbsentDivisor = 7
	// Chunks take longer when the verifiers of a machine all run at once. From saturatedBusyPercent on the
	// reported speed includes that, and below it a burst takes up to twice the reported time. Below
	// uncontendedBusyPercent any result may, because the load may just have risen.
	saturatedBusyPercent, uncontendedBusyPercent = 80, 30
	// A result is a burst if it occupies the median verifier for more than 1/burstDivisor of a report interval.
	burstDivisor = 5
	// A burst shorter than a report interval keeps its spare verifiers while at most 1/intactDivisor of all are lost.
	intactDivisor = 28
	// retainedBacklogPercent is the part of an unreported backlog that the next plan still assumes.
	retainedBacklogPercent = 80
	// Below lightBusyPercent, a result that gives at most 1/lightDivisor of the verifiers a chunk has all spare ones.
	lightBusyPercent, lightDivisor = 20, 2
	// Relieving more than 1/backlogDivisor of the verifiers adds more to their queues than it removes.
	backlogDivisor = 8
	// The tolerance of a plan is between 1/minToleranceDivisor and maxToleranceIntervals report intervals.
	minToleranceDivisor, maxToleranceIntervals = 4, 5
)

// spareLimits holds, for each spare verifier of a chunk, the median BusyPercent from which it is not asked.
var spareLimits = [MaxSpareCount]int{60, 55}

// Demand is what the base stages of all chunks of a result ask for.
type Demand struct{ CheckCount, ByteCount int }

// Planner makes an executor's plans.
type Planner struct {
	intervalMs int
	// freeAtMs is the block time at which a verifier of median speed has finished all planned results. It
	// shows a burst several blocks before the reports do.
	freeAtMs int
}

// NewPlanner returns a Planner that assumes idle verifiers.
func NewPlanner(committee *protocol.Committee) *Planner {
	return &Planner{intervalMs: int(GetReportInterval(committee).Milliseconds())}
}

// MakePlan decides whom to ask for the chunks of the next result, which has header. view may be nil.
func (p *Planner) MakePlan(view View, header *protocol.ResultHeader, demand Demand) (plan protocol.VerificationPlan) {
	capacity := view.ComputeCapacity(header.Demoted)
	if capacity.ReportingCount == 0 {
		return protocol.VerificationPlan{SpareCount: MaxSpareCount}
	}
	plan.Silent, plan.Slow = view.listAbsent(header.Demoted, capacity)
	countedCount := max(capacity.ReportingCount-plan.Slow.Count(), 1)
	workMs, isBurst := p.estimateWork(capacity, demand.ByteCount/countedCount, plan.Silent.Without(header.Demoted).Count())
	// The estimate converges to the reports, which show the backlog a few blocks later.
	backlogMs := capacity.QueueMs + min(max(p.freeAtMs-int(header.TimeMs)-capacity.QueueMs, 0)*retainedBacklogPercent/100, 2*p.intervalMs)
	p.freeAtMs = int(header.TimeMs) + backlogMs + workMs
	plan.DelayMs = uint16(min(backlogMs+max(workMs, capacity.ChunkMs), math.MaxUint16))

	isLight := capacity.BusyPercent < lightBusyPercent && demand.CheckCount <= countedCount/lightDivisor
	// A result without spare verifiers waits for the slowest of all, which takes longer than a short backlog.
	isShortBurst := capacity.QueueMs == 0 && backlogMs+workMs < p.intervalMs && len(view)-countedCount <= len(view)/intactDivisor
	hasIdleTime := isShortBurst || !isBurst && backlogMs <= capacity.ChunkMs/2
	for index, limit := range spareLimits {
		// With each lost verifier, spare ones cost more and the others have less capacity for them.
		hasFewLosses := len(view)-countedCount <= max(len(view)/maxAbsentDivisor/(index+1), 1)
		if capacity.BusyPercent < limit && hasIdleTime && (isLight || hasFewLosses) {
			plan.SpareCount++
		}
	}
	// The tolerance grows like the wait in a queue. Without spare capacity, only an exceptional backlog exceeds it.
	toleranceMs := p.intervalMs/minToleranceDivisor + capacity.ChunkMs*capacity.BusyPercent/(100-min(capacity.BusyPercent, saturatedBusyPercent))
	if plan.SpareCount == 0 {
		toleranceMs += p.intervalMs + max(view.findLongQueueMs(header.Demoted.Union(plan.Slow))-2*backlogMs, 0)
	}
	plan.ToleranceMs = uint16(min(toleranceMs, maxToleranceIntervals*p.intervalMs))
	return plan
}

// estimateWork returns the time in which the median verifier checks byteCount bytes, and its part of the
// replacements for silentCount verifiers.
func (p *Planner) estimateWork(capacity Capacity, byteCount, silentCount int) (workMs int, isBurst bool) {
	workMs = int((time.Duration(byteCount) * time.Duration(capacity.ByteTimeNs)).Milliseconds())
	workMs += workMs * ChecksPerAbsence * silentCount / (capacity.ReportingCount + silentCount)
	if isBurst = workMs > p.intervalMs/burstDivisor; isBurst || capacity.BusyPercent < uncontendedBusyPercent {
		workMs += workMs * min(2*max(saturatedBusyPercent-capacity.BusyPercent, 0), saturatedBusyPercent) / saturatedBusyPercent
	}
	return workMs, isBurst
}

func (v View) listAbsent(demoted bitmap.Bitmap, capacity Capacity) (silent, slow bitmap.Bitmap) {
	var candidates []int
	for verifier, report := range v {
		if report == nil {
			silent.Set(verifier)
		} else if !demoted.Has(verifier) && capacity.isSlow(report) {
			candidates = append(candidates, verifier)
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(v[b].ChunkMs, v[a].ChunkMs) })
	return silent, bitmap.New(candidates[:min(len(candidates), CountDispensable(len(v), demoted, silent))]...)
}

// isSlow has a lower threshold for a verifier that already counts as slow, because its machine then has less load.
func (c Capacity) isSlow(report *protocol.VerifierReport) bool {
	maxChunkMs := slowFactor*c.ChunkMs + slowMarginMs
	if report.IsListedAsSlow {
		maxChunkMs = (maxChunkMs + c.ChunkMs) / 2
	}
	return int(report.ChunkMs) > maxChunkMs
}

// findLongQueueMs returns the queue that 1/backlogDivisor of the verifiers outside excluded exceed.
func (v View) findLongQueueMs(excluded bitmap.Bitmap) int {
	reports := v.listReports(excluded)
	if len(reports) == 0 {
		return 0
	}
	slices.SortFunc(reports, func(a, b *protocol.VerifierReport) int { return cmp.Compare(b.QueueMs, a.QueueMs) })
	return int(reports[len(reports)/backlogDivisor].QueueMs)
}

// CountDispensable returns the number of further verifiers that the chunks of a result can do without.
func CountDispensable(verifierCount int, demoted, silent bitmap.Bitmap) int {
	maxAbsentCount := max((verifierCount-4*demoted.Count())/maxAbsentDivisor, 1)
	return max(maxAbsentCount-silent.Without(demoted).Count(), 0)
}
