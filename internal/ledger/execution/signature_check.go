package execution

import "github.com/remint/remint/internal/protocol"

// signatureCheck verifies the signatures of candidateCount consecutive candidates as one batch.
type signatureCheck struct {
	candidateCount int
	// unchecked omits the malformed candidates. isValid is indexed like it.
	unchecked []*candidate
	isValid   []bool
	// isFinished is set by the caller of verifySignatures, under its lock.
	isFinished bool
}

func newSignatureCheck(candidates []candidate) *signatureCheck {
	check := &signatureCheck{candidateCount: len(candidates), unchecked: make([]*candidate, 0, len(candidates))}
	for index := range candidates {
		if c := &candidates[index]; !c.isChecked {
			check.unchecked = append(check.unchecked, c)
		}
	}
	return check
}

// verifySignatures reads only the parsed transactions, so a transition may use the candidates meanwhile.
func (s *signatureCheck) verifySignatures() {
	batch := protocol.NewSignatureBatch(len(s.unchecked))
	for _, c := range s.unchecked {
		batch.Add(&c.Transaction, c.raw)
	}
	s.isValid = batch.Verify()
}

func (s *signatureCheck) updateCandidates() {
	for index, c := range s.unchecked {
		if c.isChecked = true; !s.isValid[index] {
			c.Code = protocol.CodeBadSignature
		}
	}
}
