package contract

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// CostlySlots is the number of slots that an operation with IsCostly takes in its batch. It is the credit that a fee returns
// to a gateway, so such an operation leaves no debt and earns no credit for skips.
const CostlySlots = 4

// MinConditionalNonce begins the 2^52 expiring nonces that make a transaction conditional. The clients' other expiring nonces
// are below it. The nonce carries that choice because clients of earlier rules must decode the transaction.
const MinConditionalNonce = 1 << 52

// IsConditional reports whether transaction has one of the nonces that begin at MinConditionalNonce.
func IsConditional(transaction *protocol.Transaction) bool {
	return transaction.Nonce/MinConditionalNonce == 1 && transaction.HasExpiringNonce
}

// DeclaredTransaction is a checked transaction whose Code also covers the payload.
type DeclaredTransaction struct {
	protocol.CheckedTransaction
	Declaration
	// Steps is nil unless the transaction is atomic. Declaration then has no operation.
	Steps []DeclaredStep
	// ChainLength is that of the longest sequence of Steps in which each may write an input of the next.
	ChainLength int
}

// CountOperations returns the number of fees that t pays.
func (t *DeclaredTransaction) CountOperations() int { return max(len(t.Steps), 1) }

// CountCostPadding returns the empty transactions that a collector adds after t, so that batches, chunks, the window and credit
// count the work of IsCostly.
func (t *DeclaredTransaction) CountCostPadding(parameters *protocol.Parameters) int {
	if !t.IsCostly || parameters.RulesVersion < protocol.Rules6 {
		return 0
	}
	return min(CostlySlots, parameters.ChunkTransactions) - 1
}

// IsAlreadyDone reports whether the admitted t is skipped with protocol.CodeAlreadyDone: it is conditional, and the condition of
// SetDoneCondition holds. Of the senders that race for one operation, only the first thus pays a fee.
func (t *DeclaredTransaction) IsAlreadyDone(get func(state.Key) []byte, rules protocol.RulesVersion) bool {
	return rules >= protocol.Rules6 && t.MayBeAlreadyDone() && t.evaluateCondition(get)
}

// MayBeAlreadyDone reports whether IsAlreadyDone can hold for t, so that the transaction of any account can invalidate it.
func (t *DeclaredTransaction) MayBeAlreadyDone() bool {
	return IsConditional(&t.Transaction) && t.conditionCode == protocol.CodeAlreadyDone
}

// IsRevocation reports whether t is admitted although its nonce is in a bucket. It then makes that nonce permanent,
// so that no other signed transaction can use it after the eviction.
func (t *DeclaredTransaction) IsRevocation() bool {
	return t.UsedNonceCode != protocol.CodeNone && !t.HasExpiringNonce && t.CountOperations() == 1
}

// DeclareTransaction returns checked with the declaration of its operation.
func DeclareTransaction(application Declarer, checked protocol.CheckedTransaction) *DeclaredTransaction {
	t := &DeclaredTransaction{CheckedTransaction: checked}
	t.declareOperation(application)
	return t
}

// ParseRaw replaces t with the decoding of raw. It checks no signature, and allocates nothing for the
// formats 1 and 2.
func (t *DeclaredTransaction) ParseRaw(application Declarer, chainID protocol.ChainID, raw protocol.RawTransaction) {
	t.CheckedTransaction = protocol.ParseTransaction(chainID, raw)
	t.declareOperation(application)
}

func (t *DeclaredTransaction) declareOperation(application Declarer) {
	t.Declaration, t.Steps, t.ChainLength = Declaration{RequiredRules: t.GetEnvelopeRules()}, nil, 0
	t.AddInput(MakeAccountKey(t.Account), AccessDeferred)
	if t.Code == protocol.CodeMalformed || !t.declarePayload(application) {
		*t = DeclaredTransaction{CheckedTransaction: protocol.CheckedTransaction{ID: t.ID, Code: protocol.CodeMalformed}}
	}
}

func (t *DeclaredTransaction) declarePayload(application Declarer) (isWellFormed bool) {
	if t.Atomic != nil {
		return t.declareSteps(application)
	}
	return application.DeclareOperation(&t.Transaction, &t.Declaration)
}

// CountLogRecords returns the number of operations with WritesLogRecord.
func (t *DeclaredTransaction) CountLogRecords() (count int) {
	if t.WritesLogRecord {
		count++
	}
	for index := range t.Steps {
		count += t.Steps[index].CountLogRecords()
	}
	return count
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
