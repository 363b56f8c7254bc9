package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// finishSlice releases slice as if it had run for duration. The clock must stand still.
func finishSlice(pool *slotPool, slice *timeSlice, duration time.Duration) {
	slice.grantedAt = time.Now().Add(-duration)
	pool.releaseSlice(slice)
}

func TestEveryWaitingSliceIsGrantedWithinBoundedTurns(t *testing.T) {
	const (
		maxOpenCount, maxClientOpenCount, maxDurationMs = 12, 2, 4
		// A turn lasts at least 1 ms. This is the bound in the comment of slotPool, plus the slices that are open at either end.
		maxTurnCount = 2*maxOpenCount*maxClientOpenCount*maxDurationMs + 2*maxOpenCount
	)
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(200) {
			random := rand.New(rand.NewPCG(seed, 0))
			pool, knownShares := newSlotPool(1+random.IntN(3)), make([]poolShare, 1+random.IntN(maxOpenCount))
			newAddressPercent, sparePercent, cancelPercent := random.IntN(100), 50*random.IntN(3), 5*random.IntN(2)
			var openSlices []*timeSlice
			turnCounts := map[*timeSlice]int{}
			for range 10 * maxTurnCount {
				for len(openSlices) < maxOpenCount {
					share := &knownShares[random.IntN(len(knownShares))]
					if random.IntN(100) < newAddressPercent || share.openCount == maxClientOpenCount {
						share = new(poolShare)
					}
					openSlices = append(openSlices, pool.requestSlice(share, random.IntN(100) < sparePercent))
				}
				index := random.IntN(maxOpenCount)
				for mayCancel := random.IntN(100) < cancelPercent; !mayCancel && openSlices[index].queueIndex >= 0; {
					index = random.IntN(maxOpenCount)
				}
				slice := openSlices[index]
				if slice.queueIndex < 0 && !slice.isSpare {
					for _, waiter := range pool.waiters {
						if turnCounts[waiter]++; turnCounts[waiter] > maxTurnCount {
							t.Fatalf("seed=%d: a slice has waited for more than maxTurnCount=%d turns", seed, maxTurnCount)
						}
					}
				}
				finishSlice(pool, slice, time.Duration(1+random.IntN(maxDurationMs))*time.Millisecond)
				openSlices = slices.Delete(openSlices, index, index+1)
				delete(turnCounts, slice)
			}
		}
	})
}

func TestUseOfTheSpareSlotDoesNotAccumulateDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, stream, other := newSlotPool(1), new(poolShare), new(poolShare)
		running := pool.requestSlice(other, false)
		for range 1000 {
			finishSlice(pool, pool.requestSlice(stream, true), time.Millisecond)
		}
		waiter := pool.requestSlice(stream, false)
		for turnCount := 0; waiter.queueIndex >= 0; turnCount++ {
			require.Less(t, turnCount, 3)
			next := pool.requestSlice(other, false)
			finishSlice(pool, running, time.Millisecond)
			running = next
		}
	})
}
