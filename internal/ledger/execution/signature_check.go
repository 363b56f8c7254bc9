package execution

import "github.com/remint/remint/internal/protocol"

// signatureCheck verifies the signatures of several transactions as one batch.
type signatureCheck struct {
	// unchecked omits the malformed transactions. isValid is indexed like it.
	unchecked []*transactionState
	isValid   []bool
}

func newSignatureCheck(transactions []transactionState) *signatureCheck {
	check := &signatureCheck{unchecked: make([]*transactionState, 0, len(transactions))}
	for index := range transactions {
		if tx := &transactions[index]; !tx.isChecked {
			check.unchecked = append(check.unchecked, tx)
		}
	}
	return check
}

// verifySignatures reads only the parsed fields, so a transition may use the transactions meanwhile.
func (s *signatureCheck) verifySignatures() {
	batch := protocol.NewSignatureBatch(len(s.unchecked))
	for _, tx := range s.unchecked {
		batch.Add(&tx.Transaction, tx.raw)
	}
	s.isValid = batch.Verify()
}

func (s *signatureCheck) updateTransactions() {
	for index, tx := range s.unchecked {
		if tx.isChecked = true; !s.isValid[index] {
			tx.Code = protocol.CodeBadSignature
		}
	}
}
