package sampling

import (
	"math/rand/v2"

	"github.com/remint/remint/internal/wire/bitmap"
)

// Assignment orders the verifiers for every chunk of one result. It is immutable and safe for
// concurrent use.
//
// Chunk c reads the permutation of the active verifiers from offset c times the base sample
// size, wraps within them, and ends with the demoted and then the excluded verifiers. Each chunk's order is therefore
// uniform, and consecutive chunks have disjoint base samples until the offset wraps.
type Assignment struct {
	stageTable
	activeCount int
	order       []int // The verifier at each rank of chunk 0.
	ranks       []int // The inverse of order.
}

// NewAssignment draws the assignment for seed. It panics on the parameters that ComputeStages rejects.
func NewAssignment(seed [32]byte, population Population, securityBits int, scheme Scheme) *Assignment {
	order := make([]int, 0, population.VerifierCount)
	var demotedOrder, excludedOrder []int
	for _, verifierIndex := range drawPermutation(seed, population.VerifierCount) {
		switch {
		case population.Excluded.Has(verifierIndex):
			excludedOrder = append(excludedOrder, verifierIndex)
		case population.Demoted.Has(verifierIndex):
			demotedOrder = append(demotedOrder, verifierIndex)
		default:
			order = append(order, verifierIndex)
		}
	}
	assignment := &Assignment{
		stageTable:  population.getStageTable(securityBits, scheme),
		activeCount: len(order),
		order:       append(append(order, demotedOrder...), excludedOrder...),
		ranks:       make([]int, population.VerifierCount),
	}
	for rank, verifierIndex := range assignment.order {
		assignment.ranks[verifierIndex] = rank
	}
	return assignment
}

// drawPermutation runs the inside-out Fisher-Yates shuffle on the 64-bit outputs of ChaCha8Rand
// (https://c2sp.org/chacha8rand). It avoids rand.Shuffle, whose algorithm is not specified.
func drawPermutation(seed [32]byte, count int) []int {
	source := rand.NewChaCha8(seed)
	permutation := make([]int, count)
	for index := range permutation {
		other := drawBelow(source, uint64(index+1))
		permutation[index] = permutation[other]
		permutation[other] = index
	}
	return permutation
}

// drawBelow returns a uniform integer in [0, limit). It rejects outputs below 2^64 mod limit,
// which leaves a multiple of limit equally probable outputs.
func drawBelow(source rand.Source, limit uint64) uint64 {
	for {
		if value := source.Uint64(); value >= -limit%limit {
			return value % limit
		}
	}
}

// Stages returns the stages, which the caller must not modify.
func (a *Assignment) Stages() []Stage { return a.stages }

// GetBaseStage returns the stage that suits a network with spare capacity and no faults.
func (a *Assignment) GetBaseStage() Stage { return a.base }

// GetVerifier returns the verifier at rank, which is below the verifier count, in the order of a chunk.
func (a *Assignment) GetVerifier(chunkIndex, rank int) int {
	return a.order[a.rotateRank(rank, a.getOffset(chunkIndex))]
}

// GetSample returns a new slice with the verifiers of one stage of a chunk, in rank order. It
// extends the sample of the previous stage. It is nil if stageIndex is out of range.
func (a *Assignment) GetSample(chunkIndex, stageIndex int) []int {
	if stageIndex < 0 || stageIndex >= len(a.stages) {
		return nil
	}
	sample := make([]int, a.stages[stageIndex].SampleSize)
	for rank := range sample {
		sample[rank] = a.GetVerifier(chunkIndex, rank)
	}
	return sample
}

// GetRank returns the index of a verifier in the order of a chunk: the verifier belongs to every
// stage whose SampleSize exceeds its rank. A verifierIndex that is out of range has the verifier
// count as its rank, and so belongs to no stage.
func (a *Assignment) GetRank(chunkIndex, verifierIndex int) int {
	if verifierIndex < 0 || verifierIndex >= len(a.ranks) {
		return len(a.ranks)
	}
	return a.rotateRank(a.ranks[verifierIndex], a.activeCount-a.getOffset(chunkIndex))
}

// IsApproved reports whether the sample of some stage of a chunk holds that stage's ApprovalCount
// of approvers, which is a set of verifier indexes.
func (a *Assignment) IsApproved(chunkIndex int, approvers bitmap.Bitmap) bool {
	_, found := a.FindSatisfiedStage(chunkIndex, approvers)
	return found
}

// FindSatisfiedStage returns the shortest stage that makes IsApproved true.
func (a *Assignment) FindSatisfiedStage(chunkIndex int, approvers bitmap.Bitmap) (_ Stage, found bool) {
	offset := a.getOffset(chunkIndex)
	rank, approvalCount, approverCount := 0, 0, approvers.Count()
	for _, stage := range a.stages {
		for ; rank < stage.SampleSize && approvalCount < approverCount; rank++ {
			if approvers.Has(a.order[a.rotateRank(rank, offset)]) {
				approvalCount++
			}
		}
		if approvalCount >= stage.ApprovalCount {
			return stage, true
		}
	}
	return Stage{}, false
}

// getOffset returns the index of order at which a chunk starts. It accepts any chunkIndex.
func (a *Assignment) getOffset(chunkIndex int) int {
	modulus := uint64(max(a.activeCount, 1))
	return int(uint64(chunkIndex) % modulus * uint64(a.base.SampleSize) % modulus)
}

// rotateRank advances an active rank by offset, cyclically. The other ranks do not move.
func (a *Assignment) rotateRank(rank, offset int) int {
	if rank >= a.activeCount {
		return rank
	}
	return (rank + offset) % a.activeCount
}
