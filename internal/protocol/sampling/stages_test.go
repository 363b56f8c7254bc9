package sampling

import (
	"math/big"
	"slices"
	"testing"
)

// computeEscapeProbability returns the exact probability that the faulty verifiers satisfy some
// stage. It follows the draws one by one, and so shares no formula with ComputeStages.
func computeEscapeProbability(activeCount, faultyCount int, stages []Stage) *big.Rat {
	faultyCount = min(faultyCount, activeCount)
	// sequenceCounts[k] counts the draw sequences with k faulty verifiers that satisfy no stage.
	sequenceCounts := make([]big.Int, faultyCount+1)
	sequenceCounts[0].SetInt64(1)
	totalCount, escapedCount, drawCount := big.NewInt(1), new(big.Int), 0
	highestCount := 0 // Every later element of sequenceCounts is 0.
	for _, stage := range stages {
		if stage.ApprovalCount > faultyCount {
			continue
		}
		for ; drawCount < min(stage.SampleSize, activeCount); drawCount++ {
			highestCount = min(highestCount+1, faultyCount)
			for k := highestCount; k >= 0; k-- {
				count := &sequenceCounts[k]
				count.Mul(count, big.NewInt(int64(activeCount-faultyCount-(drawCount-k))))
				if k > 0 {
					count.Add(count, new(big.Int).Mul(&sequenceCounts[k-1], big.NewInt(int64(faultyCount-k+1))))
				}
			}
			totalCount.Mul(totalCount, big.NewInt(int64(activeCount-drawCount)))
			escapedCount.Mul(escapedCount, big.NewInt(int64(activeCount-drawCount)))
		}
		for k := stage.ApprovalCount; k <= faultyCount; k++ {
			escapedCount.Add(escapedCount, &sequenceCounts[k])
			sequenceCounts[k].SetInt64(0)
		}
		highestCount = min(highestCount, stage.ApprovalCount-1)
	}
	return new(big.Rat).SetFrac(escapedCount, totalCount)
}

// Commit 198a0f1 had only these stages, and its seal records must stay valid.
func TestCoarseStagesArePinned(t *testing.T) {
	for p, expected := range map[parameters][]Stage{
		{546, 0, 30}:   {{26, 24}, {36, 30}, {56, 41}, {112, 67}, {224, 111}, {546, 182}},
		{546, 181, 30}: {{39, 37}, {54, 48}, {84, 68}, {168, 115}, {336, 182}, {365, 182}, {546, 182}},
		{546, 50, 30}:  {{28, 26}, {39, 33}, {60, 45}, {120, 75}, {240, 123}, {546, 182}},
		{1000, 0, 30}:  {{27, 25}, {37, 31}, {58, 43}, {116, 71}, {232, 120}, {464, 205}, {1000, 334}},
		{76, 0, 30}:    {{21, 19}, {29, 23}, {45, 26}, {76, 26}},
		{76, 25, 30}:   {{26, 24}, {36, 26}, {51, 26}, {76, 26}},
		{25, 0, 30}:    {{11, 9}, {15, 9}, {25, 9}},
		{7, 0, 30}:     {{4, 3}, {5, 3}, {7, 3}},
		{7, 2, 30}:     {{4, 3}, {5, 3}, {7, 3}},
		{4, 0, 30}:     {{3, 2}, {4, 2}},
		{1, 0, 30}:     {{1, 1}},
	} {
		actual := p.deriveCoarseStages()
		if !slices.Equal(actual, expected) {
			t.Errorf("%+v: stages=%v, expected %v", p, actual, expected)
		}
	}
}

func TestFineStagesArePinned(t *testing.T) {
	for p, expected := range map[parameters][]int{
		{546, 0, 30}:   {20, 23, 24, 26, 28, 30, 30, 32, 34, 36, 37, 39, 40, 41, 41, 41, 44},
		{546, 136, 30}: {26, 30, 32, 35, 37, 40, 41, 44, 46, 48, 50, 53, 55, 56, 57, 57, 57},
		{76, 0, 30}:    {16, 18, 19, 20, 21, 21, 22, 23, 23, 24, 24, 25, 25, 25, 26, 26, 26},
		{7, 0, 30}:     {3, 3, 3, 3, 3},
	} {
		var actual []int
		for slack, stage := range getStageTable(tableKey{p, UnionBound, 0}).stages {
			if slack < 17 && stage.getSlack() == slack {
				actual = append(actual, stage.ApprovalCount)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%+v: the approval counts by slack are %#v, expected %v", p, actual, expected)
		}
	}
}

func TestEscapeProbabilityAtFullSize(t *testing.T) {
	actual := computeEscapeProbability(546, 181, ComputeStages(Population{VerifierCount: 546}, 30, UnionBound)).FloatString(13)
	if expected := "0.0000000008451"; actual != expected {
		t.Fatalf("escape probability=%s, expected %s", actual, expected)
	}
}

func TestStagesMeetTheSecurityBound(t *testing.T) {
	verifierCounts := []int{200, 365, 546, 1000}
	for verifierCount := 1; verifierCount <= 100; verifierCount++ {
		verifierCounts = append(verifierCounts, verifierCount)
	}
	for _, verifierCount := range verifierCounts {
		faultyCount := (verifierCount - 1) / 3
		for _, demotedCount := range []int{0, 1, faultyCount / 2, faultyCount, verifierCount - faultyCount - 1, verifierCount} {
			for _, securityBits := range []int{0, 10, 30, 64} {
				checkStages(t, parameters{verifierCount, demotedCount, securityBits}, UnionBound)
				checkStages(t, parameters{verifierCount, demotedCount, securityBits}, JointBound)
			}
		}
	}
}

func TestJointStagesMeetTheBoundForEveryDemotedCount(t *testing.T) {
	for _, verifierCount := range []int{96, 546} {
		for demotedCount := range (verifierCount-1)/3 + 1 {
			checkStages(t, parameters{verifierCount, demotedCount, 30}, JointBound)
		}
	}
}

func checkStages(t *testing.T, p parameters, scheme Scheme) {
	t.Helper()
	stages := getStageTable(tableKey{p, scheme, 0}).stages
	last := Stage{p.verifierCount, (p.verifierCount-1)/3 + 1}
	if stages[len(stages)-1] != last {
		t.Fatalf("%+v: stages=%v, expected last stage %v", p, stages, last)
	}
	for index, stage := range stages[:len(stages)-1] {
		next := stages[index+1]
		if stage.getSlack() < 0 || stage.SampleSize >= next.SampleSize || stage.ApprovalCount > last.ApprovalCount ||
			stage.SampleSize > p.verifierCount-p.demotedCount {
			t.Fatalf("%+v: stage %d of %v is malformed", p, index, stages)
		}
	}
	for _, coarse := range p.deriveCoarseStages() {
		if scheme == UnionBound && !slices.ContainsFunc(stages, func(s Stage) bool { return s.getSlack() == coarse.getSlack() && s.SampleSize <= coarse.SampleSize }) {
			t.Fatalf("%+v: stages %v reject approvals that satisfy %v", p, stages, coarse)
		}
	}
	limit := new(big.Rat).SetFrac(big.NewInt(1), new(big.Int).Lsh(big.NewInt(1), uint(p.securityBits)))
	if escape := computeEscapeProbability(p.verifierCount-p.demotedCount, (p.verifierCount-1)/3, stages); escape.Cmp(limit) > 0 {
		t.Fatalf("%+v: stages %v have escape probability %s", p, stages, escape.FloatString(25))
	}
}

func TestCallerCannotModifyCachedStages(t *testing.T) {
	ComputeStages(Population{VerifierCount: 7}, 30, UnionBound)[0].ApprovalCount = 0
	if actual := ComputeStages(Population{VerifierCount: 7}, 30, UnionBound)[0].ApprovalCount; actual != 3 {
		t.Fatalf("ApprovalCount=%d, expected 3", actual)
	}
}

func BenchmarkDeriveStages(b *testing.B) {
	for name, scheme := range map[string]Scheme{"union": UnionBound, "joint": JointBound} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				tableKey{parameters{546, 0, 30}, scheme, 0}.deriveTable()
			}
		})
	}
}
