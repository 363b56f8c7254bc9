package demotion

import "github.com/remint/remint/internal/protocol/bitmap"

// The decline score is a moving average with missWeight. Three declines in a row, or about three in every five
// samples, reach decliningScore. The replacements of such a verifier cost more checks than it contributes.
const decliningScore = 0.65

// RecordDeclines scores the verifiers of a result whose median verifier answered promptly. decliners approved no
// chunk unless it was required. It takes one sample of a decline per sampleInterval. If isLight, the load
// explains no decline, and one suffices where it would for a miss.
func (t *Tracker) RecordDeclines(approvers, decliners bitmap.Bitmap, isLight bool) {
	now, isConclusive := t.env.Now(), isLight && t.isWidespread(decliners, approvers)
	for verifier := range approvers.Union(decliners).Without(t.chainState.Demoted).All() {
		switch record := &t.verifiers[verifier]; {
		case approvers.Has(verifier):
			record.declineScore *= 1 - missWeight
		case isConclusive:
			record.declinedAt, record.declineScore = now, max(record.declineScore, decliningScore)
		case now.Sub(record.declinedAt).Abs() >= sampleInterval:
			record.declinedAt, record.declineScore = now, record.declineScore*(1-missWeight)+missWeight
		}
	}
}
