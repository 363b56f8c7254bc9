package protocol

import (
	"fmt"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

// Code is the reason why a transaction was skipped or failed. The numbers are part of the format.
type Code uint8

// CodeNone is success. The codes up to CodeCongested skip a transaction, in order of precedence.
const (
	CodeNone Code = iota
	CodeMalformed
	CodeBadSignature
	CodeWrongChain
	CodeExpired
	CodeUnknownAccount
	CodeWrongKey
	CodeNonceUsed
	CodeCannotPayFee
	CodeCongested
)

// The application defines the failure codes. The codes above them are reserved for further skips, so that
// an older client still derives the right Status.
const (
	FirstFailureCode Code = 10
	LastFailureCode  Code = 99
)

// CodeUnsupportedCall fails an operation whose run has made a call that contract.Host does not support, which is a defect
// of the application.
const CodeUnsupportedCall Code = 98

// The skip codes of Rules3. contract.CheckAdmission has their precedence.
const (
	CodeWrongSponsorKey = LastFailureCode + 1 + iota
	CodeSponsorCannotPay
	CodeRecoveryPending
	CodeRecoveryNotDue
)

// The skip codes of Rules4.
const (
	CodeKeyExpired = CodeRecoveryNotDue + 1 + iota
	CodeKeyNotPermitted
	CodeOverKeyLimit
	CodeTooFewSignatures
	CodeSponsorOverLimit
	// CodeMissingPadding skips a copy of an atomic transaction that a faulty collector has batched.
	CodeMissingPadding
)

// CodeAlreadyDone skips a conditional transaction whose operation another one has done. It needs Rules6.
const CodeAlreadyDone = CodeMissingPadding + 1

var codeNames = []string{
	"", "malformed", "bad_signature", "wrong_chain", "expired", "unknown_account", "wrong_key", "nonce_used",
	"cannot_pay_fee", "congested",
	CodeUnsupportedCall: "unsupported_call",
	CodeWrongSponsorKey: "wrong_sponsor_key", CodeSponsorCannotPay: "sponsor_cannot_pay",
	CodeRecoveryPending: "recovery_pending", CodeRecoveryNotDue: "recovery_not_due",
	CodeKeyExpired: "key_expired", CodeKeyNotPermitted: "key_not_permitted", CodeOverKeyLimit: "over_key_limit",
	CodeTooFewSignatures: "too_few_signatures", CodeSponsorOverLimit: "sponsor_over_limit",
	CodeMissingPadding: "missing_padding", CodeAlreadyDone: "already_done",
}

// String returns the name of a code of this package, and "unknown(N)" for any other.
func (c Code) String() string { return getName(codeNames, c) }

func getName[T ~uint8](names []string, value T) string {
	if int(value) >= len(names) || value > 0 && names[value] == "" {
		return fmt.Sprintf("unknown(%d)", uint8(value))
	}
	return names[value]
}

// IsConditional reports whether c skips a transaction for lack of an account, an authorized key or funds,
// which a later state may have.
func (c Code) IsConditional() bool {
	switch c {
	case CodeUnknownAccount, CodeWrongKey, CodeCannotPayFee, CodeRecoveryPending, CodeRecoveryNotDue,
		CodeKeyExpired, CodeKeyNotPermitted, CodeOverKeyLimit, CodeTooFewSignatures:
		return true
	}
	return c.IsCausedBySponsor()
}

// IsCausedBySponsor reports whether c skips a transaction because of the state of its sponsor.
func (c Code) IsCausedBySponsor() bool {
	return c == CodeWrongSponsorKey || c == CodeSponsorCannotPay || c == CodeSponsorOverLimit
}

// IsCausedByPosition reports whether c skips a copy because of its batch or chunk, so that a resubmission may execute.
func (c Code) IsCausedByPosition() bool { return c == CodeCongested || c == CodeMissingPadding }

// Status is the class of an outcome.
type Status string

// An ok or failed transaction was executed: it consumed its nonce and paid the fee. A skipped one
// changed nothing.
const (
	StatusOK      Status = "ok"
	StatusFailed  Status = "failed"
	StatusSkipped Status = "skipped"
)

// Status returns the class of c.
func (c Code) Status() Status {
	switch {
	case c == CodeNone:
		return StatusOK
	case c < FirstFailureCode || c > LastFailureCode:
		return StatusSkipped
	}
	return StatusFailed
}

// Outcome is what became of one ordered transaction.
type Outcome struct {
	Reason Code
	// Allocated is the index of the record that a successful operation allocated, else 0.
	Allocated uint64
}

// Code implements wire.Coder.
func (o *Outcome) Code(c *wire.Codec) {
	wire.Uint(c, &o.Reason)
	wire.Uint(c, &o.Allocated)
}

// HashOutcome returns the leaf of a chunk's OutcomesRoot.
func HashOutcome(transactionID Hash, outcome Outcome) Hash {
	return merkle.HashLeaf(outcome.appendLeaf(make([]byte, 0, 48), &transactionID))
}

// HashOutcomes returns HashOutcome for each of outcomes. getID returns the ID of the transaction with index.
func HashOutcomes(outcomes []Outcome, getID func(index int) *Hash) []Hash {
	leaves, hasher, buffer := make([]Hash, len(outcomes)), merkle.NewHasher(), make([]byte, 0, 48)
	defer hasher.Release()
	for index := range outcomes {
		hasher.AddLeaf(&leaves[index], outcomes[index].appendLeaf(buffer, getID(index)))
	}
	return leaves
}

func (o *Outcome) appendLeaf(buffer []byte, transactionID *Hash) []byte {
	c := wire.MakeEncoder(append(buffer, transactionID[:]...))
	o.Code(&c)
	return c.GetOutput()
}
