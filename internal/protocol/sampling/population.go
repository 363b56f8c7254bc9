package sampling

import (
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Population is the set of verifiers that a draw orders. It must be fixed before the draw.
type Population struct {
	VerifierCount int
	// Demoted verifiers come after the active ones. They may be honest, so the stages assume that the faulty ones are active.
	Demoted bitmap.Bitmap
	// Excluded holds at most f verifiers that are proven faulty. They belong to no stage, even if they are in Demoted.
	Excluded bitmap.Bitmap
}

// CountDemoted returns the number of demoted verifiers that are not excluded.
func (p Population) CountDemoted() int { return p.countMembers(p.Demoted.Without(p.Excluded)) }

// CountExcluded returns the number of excluded verifiers.
func (p Population) CountExcluded() int { return p.countMembers(p.Excluded) }

// CountActive returns the number of verifiers that are neither demoted nor excluded.
func (p Population) CountActive() int { return p.VerifierCount - p.CountDemoted() - p.CountExcluded() }

// countMembers ignores the indexes that are not below VerifierCount.
func (p Population) countMembers(set bitmap.Bitmap) (count int) {
	for verifier := range set.All() {
		if verifier < p.VerifierCount {
			count++
		}
	}
	return count
}

// CountAssumedFaulty returns the number of faulty verifiers outside Excluded that the stages tolerate.
func (p Population) CountAssumedFaulty() int {
	return computeAssumedFaulty(p.VerifierCount, p.CountExcluded())
}

// computeAssumedFaulty subtracts the excluded verifiers from f, but at most half of f. Without that limit, an adversary
// with f+1 verifiers could have f of them convicted, and approve a chunk with the last one.
func computeAssumedFaulty(verifierCount, excludedCount int) int {
	faultBound := peer.ComputeFaultBound(verifierCount)
	return faultBound - min(excludedCount, faultBound/2)
}

func (p Population) getStageTable(securityBits int, scheme Scheme) stageTable {
	return getStageTable(tableKey{parameters{p.VerifierCount, p.CountDemoted(), securityBits}, scheme, p.CountExcluded()})
}
