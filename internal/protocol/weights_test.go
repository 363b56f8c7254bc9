package protocol

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

func drawWeights(random *rand.Rand, count int) []int {
	weights := make([]int, count)
	for verifier := range weights {
		weights[verifier] = random.IntN(FullWeight + 1)
	}
	return weights
}

func TestWeightsSurviveTheirEncodingOrRoundUp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for count, step := range map[int]int{1: 1, 546: 1, 819: 1, 1024: 2, 2048: 8, MaxRoleSize: FullWeight} {
		weights := drawWeights(random, count)
		flagged := EncodeWeights(weights)
		require.LessOrEqual(t, flagged.Limit(), bitmap.MaxBits)
		for verifier, weight := range weights {
			require.Equal(t, (weight+step-1)/step*step, decodeWeight(flagged, verifier, count), "count=%d", count)
		}
	}
	require.Equal(t, bitmap.New(1), EncodeWeights([]int{FullWeight, 0, FullWeight}), "reports without weights keep their meaning")
}

func TestVerifierTakesPartInItsShareOfAnyRunOfHeights(t *testing.T) {
	const runLength = 2 * FullWeight
	for weight := 1; weight <= FullWeight; weight++ {
		for _, firstHeight := range []uint64{1, 1000, 1<<32 - 5, 1 << 50} {
			activeCount := runLength
			for offset := range uint64(runLength) {
				activeCount -= len(listResting([]int{weight}, firstHeight+offset, 1))
			}
			require.InDelta(t, 2*weight, activeCount, 2, "weight=%d firstHeight=%d", weight, firstHeight)
		}
	}
}

func TestVerifiersOfOneMachineRestInTurns(t *testing.T) {
	for height := range uint64(200) {
		require.InDelta(t, 7, len(listResting(slices.Repeat([]int{FullWeight / 2}, 14), height, 14)), 1)
	}
}

func TestLimitOnRestingKeepsTheRatiosOfTheWeights(t *testing.T) {
	const heightCount = 1000
	weights := slices.Concat(slices.Repeat([]int{2}, 30), slices.Repeat([]int{4}, 30))
	var restCounts [2]int
	for height := range uint64(heightCount) {
		resting := listResting(weights, height, 30)
		require.Len(t, resting, 30)
		for _, verifier := range resting {
			restCounts[verifier/30]++
		}
	}
	require.InEpsilon(t, 2, float64(30*heightCount-restCounts[1])/float64(30*heightCount-restCounts[0]), 0.1)
}

// weightCommittee has only the role sizes of the reference network.
var weightCommittee = func() *Committee {
	c := &Committee{}
	c.Verifiers, c.Executors = slices.Grow(c.Verifiers, 546)[:546], slices.Grow(c.Executors, 10)[:10]
	return c
}()

func makeWeightReports(weights []int) []DemotionReport {
	return slices.Repeat([]DemotionReport{{Flagged: EncodeWeights(weights)}}, weightCommittee.Chain().GetDemotionQuorum())
}

func TestFaultyExecutorsChangeNoWeight(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	weights := drawWeights(random, len(weightCommittee.Verifiers))
	for _, forged := range []bitmap.Bitmap{nil, bytes.Repeat([]byte{0xff}, bitmap.MaxBits/8), EncodeWeights(drawWeights(random, len(weights)))} {
		reports := makeWeightReports(weights)
		for index := range weightCommittee.GetFaultBound(peer.Executor) {
			reports[index].Flagged = forged
		}
		for height := range uint64(50) {
			require.Equal(t, weightCommittee.Chain().ComputeDemoted(makeWeightReports(weights), nil, height), weightCommittee.Chain().ComputeDemoted(reports, nil, height))
		}
	}
}

// The stages bound the escape probability for any demoted set of at most f that the block fixes (I9).
func TestAnyReportsDemoteAtMostFAndTheFailedFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	for height := range uint64(200) {
		weights, convicted := drawWeights(random, len(weightCommittee.Verifiers)), random.IntN(len(weightCommittee.Verifiers))
		demoted := weightCommittee.Chain().ComputeDemoted(makeWeightReports(weights), bitmap.New(convicted), height)
		require.NoError(t, weightCommittee.Sampling().checkDemoted(demoted))
		for verifier, weight := range weights {
			if weight == 0 || verifier == convicted {
				require.True(t, demoted.Has(verifier))
			} else if weight == FullWeight {
				require.False(t, demoted.Has(verifier))
			}
		}
	}
}

func BenchmarkComputeDemoted(b *testing.B) {
	reports := slices.Repeat([]DemotionReport{{Flagged: EncodeWeights(drawWeights(rand.New(rand.NewPCG(4, 0)), 546))}}, 10)
	for b.Loop() {
		weightCommittee.Chain().ComputeDemoted(reports, nil, 1)
	}
}
