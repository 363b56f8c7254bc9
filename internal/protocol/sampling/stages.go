package sampling

import (
	"fmt"
	"math/big"
	"slices"
	"sync"

	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// minVerifiersForFullSlack is the smallest network whose base stage tolerates two silent
	// verifiers. In a smaller one the second spare verifier is too large a part of the work.
	minVerifiersForFullSlack = 13
	maxCachedStageLists      = 1024
)

// Stage approves a chunk when ApprovalCount of the first SampleSize verifiers approve it.
type Stage struct{ SampleSize, ApprovalCount int }

// getSlack returns the number of silent verifiers that the stage tolerates.
func (s Stage) getSlack() int { return s.SampleSize - s.ApprovalCount }

// Scheme is a way to divide the risk among the stages.
type Scheme uint8

const (
	// UnionBound reserves most of the risk for a few coarse stages. Rules 1 to 5 use it.
	UnionBound Scheme = iota
	// JointBound charges each stage only what it adds, and so needs about 3% fewer approvals in the first two.
	JointBound
)

type parameters struct{ verifierCount, demotedCount, securityBits int }

// getBaseSlack returns the number of silent verifiers that the base stage tolerates.
func (p parameters) getBaseSlack() int {
	if p.verifierCount < minVerifiersForFullSlack {
		return 1
	}
	return 2
}

type tableKey struct {
	parameters
	scheme        Scheme
	excludedCount int
}

// stageTable is the read-only result of deriveTable.
type stageTable struct {
	stages          []Stage
	base            Stage
	cycleChunkCount int
}

var stageCache = struct {
	sync.Mutex
	lists map[tableKey]stageTable
}{lists: map[tableKey]stageTable{}}

// ComputeStages returns the stages in order of increasing SampleSize. With population.CountAssumedFaulty()
// faulty verifiers, all of them active, the faulty verifiers alone satisfy some stage with
// probability at most 2^-securityBits. The last stage is one more than that count of all but the excluded
// verifiers, which the honest verifiers can always satisfy; every other stage samples only active verifiers.
//
// The arithmetic is exact and the result is memoised. ComputeStages panics unless VerifierCount is positive,
// securityBits is not negative, and at most f verifiers are excluded, or none with UnionBound.
func ComputeStages(population Population, securityBits int, scheme Scheme) []Stage {
	return slices.Clone(population.getStageTable(securityBits, scheme).stages)
}

func getStageTable(key tableKey) stageTable {
	if key.verifierCount < 1 || key.securityBits < 0 || key.excludedCount > peer.ComputeFaultBound(key.verifierCount) ||
		key.excludedCount > 0 && key.scheme == UnionBound {
		panic(fmt.Sprintf("compute sampling stages: invalid parameters %+v", key))
	}
	stageCache.Lock()
	defer stageCache.Unlock()
	table, found := stageCache.lists[key]
	if !found {
		if len(stageCache.lists) == maxCachedStageLists {
			clear(stageCache.lists)
		}
		table = key.deriveTable()
		stageCache.lists[key] = table
	}
	return table
}

func (k tableKey) deriveTable() (table stageTable) {
	remaining := parameters{k.verifierCount - k.excludedCount, k.demotedCount, k.securityBits}
	if k.scheme == JointBound {
		table.stages, table.base = remaining.deriveJointStages(computeAssumedFaulty(k.verifierCount, k.excludedCount))
	} else {
		coarse := k.deriveCoarseStages()
		table.stages, table.base = k.refineStages(coarse), coarse[0]
	}
	table.cycleChunkCount = max((remaining.verifierCount-k.demotedCount)/table.base.SampleSize, 1)
	return table
}

// deriveCoarseStages allows the stages 1/4, 1/4, 1/8, 1/16, ... of the total risk. These sum to less
// than 3/4, and refineStages spends the rest. A stage that requires f+1 approvals has no risk, so
// no stage requires more. Stored seal records rely on these stages, so they must stay valid.
func (p parameters) deriveCoarseStages() []Stage {
	faultyCount := peer.ComputeFaultBound(p.verifierCount)
	activeCount := p.verifierCount - p.demotedCount
	maxSize := min(activeCount, p.verifierCount-1)
	last := Stage{SampleSize: p.verifierCount, ApprovalCount: faultyCount + 1}
	if activeCount <= faultyCount {
		return []Stage{last}
	}
	distribution := newHypergeometric(activeCount, faultyCount)

	var stage Stage
	for stage.getSlack() < p.getBaseSlack() {
		if stage.SampleSize == maxSize {
			return []Stage{last}
		}
		stage = distribution.computeStage(stage.SampleSize+1, p.securityBits+2)
	}

	stages := []Stage{stage}
	for step := 1; stage.SampleSize < maxSize; step++ {
		size := min(computeWidenedSize(stages[0].SampleSize, step), activeCount)
		if 4*size > 3*p.verifierCount {
			break // The last stage costs little more.
		}
		stage = distribution.computeStage(size, p.securityBits+1+step)
		if stage.getSlack() > stages[len(stages)-1].getSlack() {
			stages = append(stages, stage)
		}
	}
	return append(stages, last)
}

// computeWidenedSize returns the sample size after step widenings. The first two steps are small,
// because a few slow verifiers are the common case and each sampled verifier repeats the
// execution. Later steps double.
func computeWidenedSize(firstSize, step int) int {
	if step == 1 {
		return firstSize * 7 / 5
	}
	return (firstSize * 13 / 6) << (step - 2)
}

// hypergeometric is the distribution of the number of faulty verifiers in a uniform sample. Each
// field holds the binomial coefficients (n choose k), indexed by k, for one count n.
type hypergeometric struct{ active, faulty, honest []big.Int }

func newHypergeometric(activeCount, faultyCount int) hypergeometric {
	return hypergeometric{
		active: computeBinomials(activeCount),
		faulty: computeBinomials(faultyCount),
		honest: computeBinomials(activeCount - faultyCount),
	}
}

// computeStage returns the stage with the lowest ApprovalCount that the faulty verifiers in a
// sample of sampleSize reach with probability at most 2^-riskBits. If even unanimity is too
// probable, ApprovalCount is sampleSize+1. riskBits must be positive.
func (h hypergeometric) computeStage(sampleSize, riskBits int) Stage {
	var maxSampleCount, sampleCount, term big.Int
	maxSampleCount.Rsh(&h.active[sampleSize], uint(riskBits))
	// The count reaches all samples, and so exceeds the maximum, before an index leaves its range.
	for faultyCount := min(sampleSize, len(h.faulty)-1); ; faultyCount-- {
		sampleCount.Add(&sampleCount, term.Mul(&h.faulty[faultyCount], &h.honest[sampleSize-faultyCount]))
		if sampleCount.Cmp(&maxSampleCount) > 0 {
			return Stage{SampleSize: sampleSize, ApprovalCount: faultyCount + 1}
		}
	}
}

// computeBinomials returns (n choose k) for k = 0..n.
func computeBinomials(n int) []big.Int {
	row := make([]big.Int, n+1)
	row[0].SetInt64(1)
	var factor, product, remainder big.Int
	for k := 1; k <= n; k++ {
		if 2*k > n {
			row[k] = row[n-k] // Both are read-only, so they may share their digits.
			continue
		}
		product.Mul(&row[k-1], factor.SetInt64(int64(n-k+1)))
		row[k].QuoRem(&product, factor.SetInt64(int64(k)), &remainder)
	}
	return row
}
