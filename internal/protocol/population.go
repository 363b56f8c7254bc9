package protocol

import (
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

// SelectExcluded returns the convicted verifiers that belong to no sample. No honest verifier can be convicted, so each
// is one of the f faulty ones. More than f convictions disprove that bound, and then all are only demoted.
func (r SamplingRules) SelectExcluded(convicted bitmap.Bitmap) bitmap.Bitmap {
	c := r.committee
	isEncodable := 2*len(c.Verifiers) <= bitmap.MaxBits && convicted.Limit() <= len(c.Verifiers)
	if c.Parameters.RulesVersion < Rules6 || !isEncodable || convicted.Count() > c.GetFaultBound(peer.Verifier) {
		return nil
	}
	return convicted
}

// encodeDemoted returns the Demoted field of a ChainState. With n verifiers, the first n bits mark the demoted and the
// excluded verifiers, and the next n bits only the excluded ones.
func (r SamplingRules) encodeDemoted(demoted, excluded bitmap.Bitmap) bitmap.Bitmap {
	encoded := demoted.Union(excluded)
	for verifier := range excluded.All() {
		encoded.Set(len(r.committee.Verifiers) + verifier)
	}
	return encoded
}

// DecodePopulation is the inverse of encodeDemoted, for the Demoted field of a ChainState or a ResultHeader. It accepts
// any encoded. The Demoted verifiers of the result include the Excluded ones.
func (r SamplingRules) DecodePopulation(encoded bitmap.Bitmap) sampling.Population {
	population := sampling.Population{VerifierCount: len(r.committee.Verifiers)}
	for index := range encoded.All() {
		if verifier := index - population.VerifierCount; verifier < 0 {
			population.Demoted.Set(index)
		} else if population.Demoted.Has(verifier) {
			population.Excluded.Set(verifier)
		}
	}
	population.Excluded = r.SelectExcluded(population.Excluded)
	return population
}

// updateExcluded returns the Demoted field of a block without reports, from that of its parent.
func (r SamplingRules) updateExcluded(encoded, convicted bitmap.Bitmap) bitmap.Bitmap {
	previous := r.DecodePopulation(encoded)
	return r.encodeDemoted(previous.Demoted.Without(previous.Excluded), r.SelectExcluded(convicted))
}

// checkDemoted checks the Demoted field of a header that no quorum has certified yet.
func (r SamplingRules) checkDemoted(encoded bitmap.Bitmap) error {
	population, maxCount := r.DecodePopulation(encoded), r.committee.GetFaultBound(peer.Verifier)
	if population.CountDemoted() > maxCount || !r.encodeDemoted(population.Demoted, population.Excluded).Equal(encoded) {
		return newInvalidError("Demoted has %d indexes below %d, expected at most %d demoted and %d excluded of %d verifiers",
			encoded.Count(), encoded.Limit(), maxCount, maxCount, population.VerifierCount)
	}
	return nil
}
