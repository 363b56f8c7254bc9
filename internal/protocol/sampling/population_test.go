package sampling

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/wire/bitmap"
)

// makePopulation excludes the first excludedCount verifiers, and demotes the next demotedCount.
func makePopulation(verifierCount, excludedCount, demotedCount int) Population {
	population := Population{VerifierCount: verifierCount}
	for verifier := range excludedCount + demotedCount {
		if population.Demoted.Set(verifier); verifier < excludedCount {
			population.Excluded.Set(verifier)
		}
	}
	return population
}

// checkEveryDemotedCount uses the most faulty verifiers that the stages promise to tolerate: the rest of f, and at least half of f.
func checkEveryDemotedCount(t *testing.T, verifierCount, excludedCount int) {
	faultBound := (verifierCount - 1) / 3
	faultyCount := max(faultBound-excludedCount, (faultBound+1)/2)
	for demotedCount := range faultBound + 1 {
		stages := ComputeStages(makePopulation(verifierCount, excludedCount, demotedCount), 30, JointBound)
		activeCount := verifierCount - excludedCount - demotedCount
		description := fmt.Sprintf("verifierCount=%d excludedCount=%d demotedCount=%d", verifierCount, excludedCount, demotedCount)
		require.Equal(t, Stage{verifierCount - excludedCount, faultyCount + 1}, stages[len(stages)-1], description)
		if len(stages) > 1 {
			require.LessOrEqual(t, stages[len(stages)-2].SampleSize, activeCount, description)
		}
		require.LessOrEqual(t, computeEscapeProbability(activeCount, faultyCount, stages).Cmp(big.NewRat(1, 1<<30)), 0, description)
	}
}

func TestStagesOfSmallNetworksMeetTheBoundForEveryPopulation(t *testing.T) {
	for verifierCount := 1; verifierCount <= 50; verifierCount++ {
		for excludedCount := range (verifierCount-1)/3 + 1 {
			checkEveryDemotedCount(t, verifierCount, excludedCount)
		}
	}
}

func TestStagesOf546VerifiersMeetTheBoundForEveryPopulation(t *testing.T) {
	long.SkipByDefault(t)
	for excludedCount := range 182 {
		t.Run(fmt.Sprint(excludedCount), func(t *testing.T) {
			t.Parallel()
			checkEveryDemotedCount(t, 546, excludedCount)
		})
	}
}

func TestStagesWithExclusionsArePinned(t *testing.T) {
	for counts, expected := range map[[2]int][]int{
		{1, 0}:    {19, 22, 24, 26, 28, 30, 31, 33, 34, 35, 37, 38, 39, 41, 42, 43},
		{90, 0}:   {13, 15, 16, 18, 19, 20, 21, 22, 22, 23, 24, 25, 26, 26, 27, 28},
		{90, 91}:  {15, 17, 19, 21, 22, 23, 24, 25, 26, 27, 28, 28, 29, 30, 31, 32},
		{90, 181}: {19, 21, 23, 25, 27, 28, 30, 31, 32, 33, 34, 35, 36, 38, 39, 40},
		{181, 0}:  {15, 17, 19, 21, 22, 23, 24, 25, 26, 27, 28, 28, 29, 30, 31, 32},
	} {
		var actual []int
		for _, stage := range ComputeStages(makePopulation(546, counts[0], counts[1]), 30, JointBound)[:16] {
			actual = append(actual, stage.ApprovalCount)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("excludedCount=%d demotedCount=%d: the approval counts by slack are %#v, expected %v", counts[0], counts[1], actual, expected)
		}
	}
}

func TestExcludedVerifiersBelongToNoStage(t *testing.T) {
	population := makePopulation(76, 25, 10)
	assignment := NewAssignment([32]byte{6}, population, 30, JointBound)
	for chunkIndex := range 20 {
		sample := assignment.GetSample(chunkIndex, len(assignment.Stages())-1)
		require.Len(t, sample, 51)
		require.False(t, slices.ContainsFunc(sample, population.Excluded.Has))
		require.False(t, slices.ContainsFunc(sample[:41], population.Demoted.Has))
		// The last stage needs 14 approvals.
		require.False(t, assignment.IsApproved(chunkIndex, population.Excluded.Union(bitmap.New(sample[38:]...))))
		require.True(t, assignment.IsApproved(chunkIndex, bitmap.New(sample[37:]...)))
	}
}
