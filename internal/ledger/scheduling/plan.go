package scheduling

import (
	"cmp"
	"math"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/bitmap"
	"github.com/remint/remint/internal/protocol/sampling"
)

const (
	// MaxSpareCount is the SpareCount of a plan while the verifiers have idle capacity.
	MaxSpareCount = 2
	// A time is long if it exceeds slowFactor times the median by slowMarginMs.
	slowFactor, slowMarginMs = 2, 30
	// A verifier whose queue makes its delay long is skipped at a share of the heights, which reaches all of
	// them backlogRangeMs later. A single threshold would oscillate, because reports take effect late.
	backlogRangeMs = 400
	// A slow verifier without a queue is asked at one height in trialDivisor, so that it measures its speed again.
	trialDivisor = 16
	// Slow verifiers are skipped only while at most 1/maxSkippedDivisor of all are, which falls to
	// 1/minSkippedDivisor as a quarter are demoted. The skips then add about as many checks as the demotion
	// of a third, so a false delay costs no more than silence.
	maxSkippedDivisor, minSkippedDivisor = 7, 28
)

// spareLimits holds, for each spare verifier of a chunk, the median BusyPercent from which it is omitted.
var spareLimits = [MaxSpareCount]int{60, 45}

// MakePlan decides whom to ask for the chunks of the result with header, whose base stages hold
// checkCount verifiers in all. v may be nil.
func (v View) MakePlan(header *protocol.ResultHeader, checkCount int) (plan protocol.VerificationPlan) {
	capacity, activeCount := v.ComputeCapacity(header.Demoted), len(v)-header.Demoted.Count()
	if capacity.ReportingCount == 0 {
		return protocol.VerificationPlan{SpareCount: MaxSpareCount}
	}
	chunksEach := (checkCount + capacity.ReportingCount - 1) / capacity.ReportingCount
	plan.DelayMs = uint16(min(capacity.QueueMs+chunksEach*capacity.ChunkMs, math.MaxUint16))
	maxSlowCount := max((len(v)-4*header.Demoted.Count())/maxSkippedDivisor, activeCount/minSkippedDivisor, 1) - (activeCount - capacity.ReportingCount)
	for _, limit := range spareLimits {
		if capacity.BusyPercent < limit && maxSlowCount >= 0 {
			plan.SpareCount++
		}
	}
	var slow []int
	for verifier, report := range v {
		if report == nil {
			plan.Skipped.Set(verifier)
		} else if !header.Demoted.Has(verifier) && capacity.isSlow(report, header.Height+uint64(verifier)<<20) {
			slow = append(slow, verifier)
		}
	}
	slices.SortStableFunc(slow, func(a, b int) int { return cmp.Compare(v[b].GetDelayMs(), v[a].GetDelayMs()) })
	plan.Skipped = plan.Skipped.Union(bitmap.New(slow[:min(len(slow), max(maxSlowCount, 0))]...))
	// Demotions relieve some machines more than others, so the median can be idle while many have a backlog.
	if len(slow) > 3*maxSlowCount {
		plan.SpareCount = 0
	}
	if plan.SpareCount < MaxSpareCount {
		plan.DelayMs = max(plan.DelayMs, uint16(v.findLongestDelayMs(plan.Skipped.Union(header.Demoted))/2))
	}
	return plan
}

func (v View) findLongestDelayMs(excluded bitmap.Bitmap) (delayMs int) {
	for verifier, report := range v {
		if !excluded.Has(verifier) {
			delayMs = max(delayMs, report.GetDelayMs())
		}
	}
	return delayMs
}

// isSlow reports whether the verifier with report is skipped. Multiples of the golden ratio spread the
// skips evenly over consecutive values of sequence.
func (c Capacity) isSlow(report *protocol.VerifierReport, sequence uint64) bool {
	maxChunkMs, toleranceMs := slowFactor*c.ChunkMs+slowMarginMs, int(sequence*0x9e3779b97f4a7c15>>32*backlogRangeMs>>32)
	if report.QueueMs > 0 && report.GetDelayMs() > maxChunkMs+slowFactor*c.QueueMs+toleranceMs {
		return true
	}
	// Skips relieve a machine, so a verifier that is mostly skipped must be faster to return.
	if 2*int(report.BusyPercent) < c.BusyPercent {
		maxChunkMs /= 2
	}
	return int(report.ChunkMs) > maxChunkMs && toleranceMs >= backlogRangeMs/trialDivisor
}

// ListPlanned returns the verifiers that plan asks for a chunk: those of the shortest stage that they
// satisfy with the spare verifiers left over, or else of the last.
func ListPlanned(assignment *sampling.Assignment, chunkIndex int, plan *protocol.VerificationPlan) []int {
	base := assignment.GetBaseStage()
	spareCount := min(int(plan.SpareCount), base.SampleSize-base.ApprovalCount)
	planned, rank := make([]int, 0, base.SampleSize), 0
	for _, stage := range assignment.Stages() {
		for ; rank < stage.SampleSize; rank++ {
			if verifier := assignment.GetVerifier(chunkIndex, rank); !plan.Skipped.Has(verifier) {
				planned = append(planned, verifier)
			}
		}
		if len(planned) >= stage.ApprovalCount+spareCount {
			break
		}
	}
	return planned
}

// SelectNamed returns the indexes that at least minCount of sets hold.
func SelectNamed(sets []bitmap.Bitmap, minCount int) (named bitmap.Bitmap) {
	counts := map[int]int{}
	for _, set := range sets {
		for index := range set.All() {
			if counts[index]++; counts[index] == minCount {
				named.Set(index)
			}
		}
	}
	return named
}

// MergePlans returns the plan of the majority of plans.
func MergePlans(plans []*protocol.VerificationPlan) protocol.VerificationPlan {
	if len(plans) == 0 {
		return protocol.VerificationPlan{}
	}
	var skipped []bitmap.Bitmap
	var spareCounts []uint8
	var delays []uint16
	for _, plan := range plans {
		skipped, spareCounts, delays = append(skipped, plan.Skipped), append(spareCounts, plan.SpareCount), append(delays, plan.DelayMs)
	}
	slices.Sort(spareCounts)
	slices.Sort(delays)
	middle := (len(plans) - 1) / 2
	return protocol.VerificationPlan{Skipped: SelectNamed(skipped, len(plans)/2+1), SpareCount: spareCounts[middle], DelayMs: delays[middle]}
}
