package client

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// simulateSettlers runs settlerCount plans in lockstep, which is the worst case, and returns the fees that they pay.
func simulateSettlers(t *testing.T, entryCount uint64, settlerCount int) (feeCount uint64) {
	plans := make([]*settlementPlan, settlerCount)
	for index := range plans {
		plans[index] = newSettlementPlan(entryCount, defaultSettlementsInFlight)
	}
	settledRounds := map[uint64]int{}
	for round := 1; uint64(len(settledRounds)) < entryCount; round++ {
		require.Less(t, round, 200)
		ownCounts, previousCount := make([]uint64, settlerCount), len(settledRounds)
		for index, plan := range plans {
			for _, entry := range plan.takeBatch() {
				require.Less(t, entry, entryCount)
				if settledRounds[entry] == 0 {
					settledRounds[entry] = round
					ownCounts[index]++
				}
				if settledRounds[entry] == round {
					feeCount++
				}
			}
		}
		for index, plan := range plans {
			plan.recordBatch(ownCounts[index], uint64(len(settledRounds)-previousCount))
		}
	}
	return feeCount
}

func TestSoleSettlerPaysOneFeePerEntry(t *testing.T) {
	for _, entryCount := range []uint64{0, 1, 2, 17, 360, 20_000} {
		require.Equal(t, entryCount, simulateSettlers(t, entryCount, 1))
	}
}

func TestConcurrentSettlersShareTheFees(t *testing.T) {
	for entryCount, settlerCounts := range map[uint64][]int{40: {2, 4}, 100: {2, 10}, 2000: {2, 3, 10}} {
		runCount := 40_000 / entryCount
		for _, settlerCount := range settlerCounts {
			var feeCount uint64
			for range runCount {
				feeCount += simulateSettlers(t, entryCount, settlerCount)
			}
			ratio := float64(feeCount) / float64(entryCount*runCount)
			t.Logf("entryCount=%d settlerCount=%d: %.2f fees per entry", entryCount, settlerCount, ratio)
			assert.Less(t, ratio, 1.3)
		}
	}
}
