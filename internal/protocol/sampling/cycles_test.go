package sampling

import (
	"math/rand/v2"
	"testing"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// drawAssignment returns an assignment with random parameters, and its verifier count.
func drawAssignment(random *rand.Rand) (*Assignment, int) {
	verifierCount := []int{1, 2, 4, 7, 13, 76, 545, 546, 1 + random.IntN(200)}[random.IntN(9)]
	demoted := bitmap.New(random.Perm(verifierCount)[:random.IntN(2)*random.IntN(peer.ComputeFaultBound(verifierCount)+1)]...)
	return NewAssignment([32]byte{byte(random.Uint32())}, Population{VerifierCount: verifierCount, Demoted: demoted}, []int{3, 30}[random.IntN(2)], Scheme(random.IntN(2))), verifierCount
}

func TestGroupOfVerifierIdentifiesOneChunk(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		assignment, verifierCount := drawAssignment(random)
		for verifier := range verifierCount {
			chunkIndexes := map[int]int{}
			for chunkIndex := range 3*assignment.cycleChunkCount + 2 {
				group := assignment.GetGroup(chunkIndex, verifier)
				if other, found := chunkIndexes[group]; found || assignment.GetChunk(group, verifier) != chunkIndex {
					t.Fatalf("verifier %d of %d: group %d of chunk %d is shared=%t with chunk %d, or GetChunk does not invert it",
						verifier, verifierCount, group, chunkIndex, found, other)
				}
				chunkIndexes[group] = chunkIndex
			}
		}
	}
}

func TestLowRanksOfCycleShareGroups(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 100 {
		assignment, verifierCount := drawAssignment(random)
		for chunkIndex := range 3 * assignment.cycleChunkCount {
			cycleStart := chunkIndex - chunkIndex%assignment.cycleChunkCount
			for rank := range assignment.activeCount {
				group := assignment.GetGroup(chunkIndex, assignment.GetVerifier(chunkIndex, rank))
				maxGroup := cycleStart + rank/assignment.base.SampleSize
				if group < cycleStart || group > maxGroup {
					t.Fatalf("verifierCount=%d chunkIndex=%d rank=%d: group=%d, expected %d to %d",
						verifierCount, chunkIndex, rank, group, cycleStart, maxGroup)
				}
			}
		}
	}
}
