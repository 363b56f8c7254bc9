package contract

import "github.com/remint/remint/internal/protocol"

// DeclaredTransaction is a checked transaction whose Code also covers the payload.
type DeclaredTransaction struct {
	protocol.CheckedTransaction
	Declaration
}

// DeclareTransaction returns checked with the declaration of its operation.
func DeclareTransaction(application Declarer, checked protocol.CheckedTransaction) *DeclaredTransaction {
	t := &DeclaredTransaction{CheckedTransaction: checked}
	t.declareOperation(application)
	return t
}

// ParseRaw replaces t with the decoding of raw. It checks no signature, and allocates only for a sponsor or a passkey.
func (t *DeclaredTransaction) ParseRaw(application Declarer, chainID protocol.ChainID, raw protocol.RawTransaction) {
	t.CheckedTransaction = protocol.ParseTransaction(chainID, raw)
	t.declareOperation(application)
}

func (t *DeclaredTransaction) declareOperation(application Declarer) {
	t.Declaration = Declaration{RequiredRules: t.GetEnvelopeRules()}
	t.AddInput(MakeAccountKey(t.Account), AccessDeferred)
	if t.Code == protocol.CodeMalformed || !application.DeclareOperation(&t.Transaction, &t.Declaration) {
		*t = DeclaredTransaction{CheckedTransaction: protocol.CheckedTransaction{ID: t.ID, Code: protocol.CodeMalformed}}
	}
}

// CheckTransactions parses transactions and verifies their signatures as one batch.
func CheckTransactions(application Declarer, chainID protocol.ChainID, transactions []protocol.RawTransaction) []DeclaredTransaction {
	results := make([]DeclaredTransaction, len(transactions))
	parsed := make([]*DeclaredTransaction, 0, len(transactions))
	batch := protocol.NewSignatureBatch(len(transactions))
	for index, raw := range transactions {
		result := &results[index]
		if result.ParseRaw(application, chainID, raw); result.Code != protocol.CodeMalformed {
			batch.Add(&result.Transaction, raw)
			parsed = append(parsed, result)
		}
	}
	for index, isValid := range batch.Verify() {
		if !isValid {
			parsed[index].Code = protocol.CodeBadSignature
		}
	}
	return results
}
