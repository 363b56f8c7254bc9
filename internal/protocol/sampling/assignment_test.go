package sampling

import (
	"math"
	"slices"
	"testing"

	"github.com/remint/remint/internal/wire/bitmap"
)

func TestPermutationIsPinned(t *testing.T) {
	actual := NewAssignment([32]byte{1}, Population{VerifierCount: 10, Demoted: bitmap.New(4)}, 30, UnionBound).GetSample(1, len(ComputeStages(Population{VerifierCount: 10, Demoted: bitmap.New(4)}, 30, UnionBound))-1)
	if expected := []int{7, 1, 6, 3, 8, 0, 9, 2, 5, 4}; !slices.Equal(actual, expected) {
		t.Fatalf("order=%v, expected %v", actual, expected)
	}
}

func TestPermutationIsUniform(t *testing.T) {
	const drawCount, permutationCount = 48000, 24
	counts := map[[4]int]float64{}
	for draw := range drawCount {
		counts[[4]int(drawPermutation([32]byte{byte(draw), byte(draw >> 8)}, 4))]++
	}
	chiSquare, expected := 0.0, float64(drawCount/permutationCount)
	for _, count := range counts {
		chiSquare += (count - expected) * (count - expected) / expected
	}
	// 49.7 is the 99.9th percentile for 23 degrees of freedom.
	if len(counts) != permutationCount || chiSquare > 49.7 {
		t.Fatalf("%d permutations with chiSquare=%.1f", len(counts), chiSquare)
	}
}

// countingSource yields 0, 1, 2, ...
type countingSource uint64

func (s *countingSource) Uint64() uint64 {
	*s++
	return uint64(*s - 1)
}

func TestDrawBelowRejectsBiasedOutputs(t *testing.T) {
	if actual := drawBelow(new(countingSource), 10); actual != 6 { // 2^64 mod 10 = 6.
		t.Fatalf("drawBelow=%d, expected 6", actual)
	}
}

func runForEachScheme(t *testing.T, check func(*testing.T, Scheme)) {
	for name, scheme := range map[string]Scheme{"union": UnionBound, "joint": JointBound} {
		t.Run(name, func(t *testing.T) { check(t, scheme) })
	}
}

func TestSamplesAndRanksAgree(t *testing.T) { runForEachScheme(t, checkSamplesAndRanks) }

func checkSamplesAndRanks(t *testing.T, scheme Scheme) {
	for _, verifierCount := range []int{1, 2, 4, 7, 76, 546} {
		for _, demoted := range []bitmap.Bitmap{nil, bitmap.New(0, 3, 70, 4000)} {
			assignment := NewAssignment([32]byte{2}, Population{VerifierCount: verifierCount, Demoted: demoted}, 30, scheme)
			for _, chunkIndex := range []int{0, 1, 20, 21, math.MaxInt, -1} {
				order := assignment.GetSample(chunkIndex, len(assignment.Stages())-1)
				for rank, verifierIndex := range order {
					if actual := assignment.GetRank(chunkIndex, verifierIndex); actual != rank {
						t.Fatalf("chunkIndex=%d: rank=%d, expected %d", chunkIndex, actual, rank)
					}
					if rank > 0 && demoted.Has(order[rank-1]) && !demoted.Has(verifierIndex) {
						t.Fatalf("chunkIndex=%d: active rank %d follows a demoted verifier", chunkIndex, rank)
					}
				}
				for stageIndex, stage := range assignment.Stages() {
					if !slices.Equal(assignment.GetSample(chunkIndex, stageIndex), order[:stage.SampleSize]) {
						t.Fatalf("chunkIndex=%d: stage %d is not a prefix of the order", chunkIndex, stageIndex)
					}
				}
			}
			if assignment.GetRank(0, verifierCount) != verifierCount || assignment.GetRank(0, -1) != verifierCount ||
				assignment.GetSample(0, len(assignment.Stages())) != nil {
				t.Fatalf("verifierCount=%d: an index out of range is assigned", verifierCount)
			}
		}
	}
}

func TestBaseSamplesPartitionTheVerifiers(t *testing.T) { runForEachScheme(t, checkBaseSamples) }

func checkBaseSamples(t *testing.T, scheme Scheme) {
	assignment := NewAssignment([32]byte{3}, Population{VerifierCount: 546}, 30, scheme)
	var sampled bitmap.Bitmap
	for chunkIndex := range 546 / 26 {
		sampled = sampled.Union(bitmap.New(assignment.GetSample(chunkIndex, assignment.GetBaseStage().getSlack())...))
	}
	if sampled.Count() != 546 {
		t.Fatalf("21 chunks sample %d verifiers, expected 546", sampled.Count())
	}
}

func TestIsApprovedAtEachThreshold(t *testing.T) { runForEachScheme(t, checkThresholds) }

func checkThresholds(t *testing.T, scheme Scheme) {
	const chunkIndex = 23
	assignment := NewAssignment([32]byte{4}, Population{VerifierCount: 546, Demoted: bitmap.New(5, 6, 7)}, 30, scheme)
	for stageIndex, stage := range assignment.Stages() {
		// The highest ranks of the sample satisfy no earlier stage.
		approvers := assignment.GetSample(chunkIndex, stageIndex)[stage.getSlack():]
		if !assignment.IsApproved(chunkIndex, bitmap.New(approvers...)) {
			t.Errorf("stage %v rejects ApprovalCount approvals", stage)
		}
		if assignment.IsApproved(chunkIndex, bitmap.New(approvers[1:]...).Union(bitmap.New(546, 547))) {
			t.Errorf("stage %v accepts ApprovalCount-1 approvals", stage)
		}
	}
	if assignment.IsApproved(chunkIndex+1, bitmap.New(assignment.GetSample(chunkIndex, 0)...)) {
		t.Error("the first sample of one chunk approves the next chunk")
	}
}

func BenchmarkNewAssignment(b *testing.B) {
	for b.Loop() {
		NewAssignment([32]byte{5}, Population{VerifierCount: 546}, 30, UnionBound)
	}
}
