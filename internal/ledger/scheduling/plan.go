package scheduling

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

// ListPlanned returns the verifiers that get a chunk under plan: those of the shortest stage that they
// satisfy without the slow and the spare ones, or else of the last. One of plan.Omitted may be left out.
func ListPlanned(assignment *sampling.Assignment, chunkIndex int, plan *protocol.VerificationPlan) []int {
	base := assignment.GetBaseStage()
	spareCount := min(int(plan.SpareCount), base.SampleSize-base.ApprovalCount)
	mayOmit := spareCount >= MaxSpareCount
	planned, rank := make([]int, 0, base.SampleSize), 0
	for _, stage := range assignment.Stages() {
		for ; rank < stage.SampleSize; rank++ {
			if verifier := assignment.GetVerifier(chunkIndex, rank); !plan.Silent.Has(verifier) {
				if planned = append(planned, verifier); plan.Slow.Has(verifier) {
					spareCount++
				}
			}
		}
		if len(planned) >= stage.ApprovalCount+spareCount {
			if index := slices.IndexFunc(planned, plan.Omitted.Has); mayOmit && index >= 0 {
				planned = slices.Delete(planned, index, index+1)
			}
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
	var silent, slow, omitted []bitmap.Bitmap
	for _, plan := range plans {
		silent, slow, omitted = append(silent, plan.Silent), append(slow, plan.Slow), append(omitted, plan.Omitted)
	}
	return protocol.VerificationPlan{
		Silent:      SelectNamed(silent, len(plans)/2+1),
		Slow:        SelectNamed(slow, len(plans)/2+1),
		Omitted:     SelectNamed(omitted, len(plans)/2+1),
		SpareCount:  findMedian(plans, func(p *protocol.VerificationPlan) uint8 { return p.SpareCount }),
		DelayMs:     findMedian(plans, func(p *protocol.VerificationPlan) uint16 { return p.DelayMs }),
		ToleranceMs: findMedian(plans, func(p *protocol.VerificationPlan) uint16 { return p.ToleranceMs }),
	}
}

// findMedian returns the lower median of a value of items, which is not empty.
func findMedian[Item any, Value cmp.Ordered](items []Item, getValue func(Item) Value) Value {
	values := make([]Value, len(items))
	for index, item := range items {
		values[index] = getValue(item)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
