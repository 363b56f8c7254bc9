package protocol

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A verifier of FullWeight takes part in every block, and one of weight w in w of FullWeight blocks.
	FullWeight = 1 << weightBits
	weightBits = 4
	// goldenRatioStep is 2^32 divided by the golden ratio.
	goldenRatioStep = 0x9e3779b9
)

// EncodeWeights returns the Flagged field of a DemotionReport. weights holds a value from 0 to FullWeight for each
// verifier. With n verifiers, the first n bits mark those of weight 0. Each further n bits hold one binary digit of
// FullWeight minus the weight, the most significant first. Digits beyond bitmap.MaxBits are omitted.
func EncodeWeights(weights []int) (flagged bitmap.Bitmap) {
	for verifier, weight := range weights {
		for plane := range weightBits + 1 {
			index := plane*len(weights) + verifier
			if (FullWeight-weight)&(FullWeight>>plane) != 0 && index < bitmap.MaxBits {
				flagged.Set(index)
			}
		}
	}
	return flagged
}

// decodeWeight is the inverse of EncodeWeights for one of verifierCount verifiers. It accepts any flagged.
func decodeWeight(flagged bitmap.Bitmap, verifier, verifierCount int) int {
	weight := FullWeight
	for plane := range weightBits + 1 {
		if flagged.Has(plane*verifierCount + verifier) {
			weight -= FullWeight >> plane
		}
	}
	return max(weight, 0)
}

// getPhase returns a fraction of 2^32. The phases of consecutive heights are spread evenly, and so are those of the
// verifiers of one machine, if their indexes are consecutive.
func getPhase(height uint64, verifier int) int64 {
	return int64(uint32(height+uint64(verifier)) * goldenRatioStep)
}

// listResting returns at most maxCount verifiers of a positive weight that take no part at height. A verifier rests
// while its phase is at least its share of FullWeight. The limit raises all weights by one factor.
func listResting(weights []int, height uint64, maxCount int) (resting []int) {
	for verifier, weight := range weights {
		if weight > 0 && getPhase(height, verifier)>>(32-weightBits) >= int64(weight) {
			resting = append(resting, verifier)
		}
	}
	slices.SortStableFunc(resting, func(a, b int) int {
		return cmp.Compare(getPhase(height, b)*int64(weights[a]), getPhase(height, a)*int64(weights[b]))
	})
	return resting[:min(len(resting), maxCount)]
}
