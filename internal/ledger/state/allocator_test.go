package state

import (
	"math/rand/v2"
	"testing"
)

// The nonce buckets of active accounts pass through every size at about the same time.
func TestGrowingRunsReuseFreedSlots(t *testing.T) {
	const runCount, sizeStep, stepCount = 5000, 4, 16
	var a allocator
	random, runs := rand.New(rand.NewPCG(1, 1)), make([]run, runCount)
	for index := range runs {
		a.allocateRun(8) // An account, which stays.
		runs[index] = run{a.allocateRun(sizeStep), sizeStep}
	}
	for range stepCount {
		for _, index := range random.Perm(runCount) {
			a.freeRuns(runs[index])
			runs[index].size += sizeStep
			runs[index].slot = a.allocateRun(int(runs[index].size))
		}
		if usedCount, liveCount := a.usedCount.Load(), a.countLiveSlots(); usedCount > liveCount*3/2 {
			t.Errorf("size=%d: usedCount=%d, expected at most 1.5 times liveCount=%d", runs[0].size, usedCount, liveCount)
		}
	}
}

func TestRunsOfChangingSizesNeverOverlap(t *testing.T) {
	const groupCount, groupSize, roundCount = 100, 4, 200
	var a allocator
	random, groups := rand.New(rand.NewPCG(2, 2)), make([][]run, groupCount)
	isAssigned, liveCount := make([]bool, 2*groupCount*groupSize*maxRunSlots), int64(0)
	markRuns := func(runs []run, value bool) (slotCount int64) {
		for _, next := range runs {
			for slot := int(next.slot); slot < int(next.slot+next.size); slot++ {
				if slot >= len(isAssigned) || isAssigned[slot] == value {
					t.Fatalf("slot=%d of run %v is assigned twice, or is not below %d", slot, next, len(isAssigned))
				}
				isAssigned[slot] = value
			}
			slotCount += int64(next.size)
		}
		return slotCount
	}
	for range roundCount {
		maxSize := 1 + random.Int32N(maxRunSlots)
		for range groupCount {
			group := &groups[random.IntN(groupCount)]
			a.freeRuns(*group...)
			liveCount -= markRuns(*group, false)
			*group = nil
			for range groupSize {
				*group = append(*group, run{size: max(1, maxSize-random.Int32N(3))})
			}
			a.allocateRuns(*group)
			if liveCount += markRuns(*group, true); a.countLiveSlots() != liveCount {
				t.Fatalf("countLiveSlots=%d, expected %d", a.countLiveSlots(), liveCount)
			}
		}
	}
}

// BenchmarkMergeFreeRuns measures the pause for the 1 GiB of records of the largest default cache.
func BenchmarkMergeFreeRuns(b *testing.B) {
	const slotCount, runSize = 1 << 30 / recordSlotBytes, 8
	var a allocator
	random := rand.New(rand.NewPCG(3, 3))
	a.allocateRun(slotCount)
	for _, index := range random.Perm(slotCount / runSize / freeShareDivisor) {
		a.freeRuns(run{int32(index*freeShareDivisor+random.IntN(freeShareDivisor)) * runSize, runSize})
	}
	for b.Loop() {
		a.mergeFreeRuns()
	}
}
