package protocol

import (
	"github.com/remint/remint/internal/merkle"
	"github.com/remint/remint/internal/wire"
)

// Code is the reason why a transaction was skipped or failed. The numbers are part of the format.
type Code uint8

// CodeNone is success. The codes up to CodeCongested skip a transaction, in order of precedence,
// and the rest are failures.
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
	CodeUnknownRecipient
	CodeInsufficientFunds
	CodeInvalidArgument
	CodeDropExists
	CodeUnknownDrop
	CodeNotStarted
	CodeSoldOut
	CodeOverLimit
	CodeUnknownItem
	CodeNotOwner
	CodeNotListed
	CodeOverMaxPrice
)

var codeNames = []string{
	"", "malformed", "bad_signature", "wrong_chain", "expired", "unknown_account", "wrong_key", "nonce_used",
	"cannot_pay_fee", "congested", "unknown_recipient", "insufficient_funds", "invalid_argument", "drop_exists",
	"unknown_drop", "not_started", "sold_out", "over_limit", "unknown_item", "not_owner", "not_listed", "over_max_price",
}

func (c Code) String() string { return getName(codeNames, c) }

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
	case c <= CodeCongested:
		return StatusSkipped
	}
	return StatusFailed
}

// Outcome is what became of one ordered transaction.
type Outcome struct {
	Reason Code
	// Allocated is the serial of a successful BuyDrop or the account of a CreateAccount, else 0.
	Allocated uint64
}

// Code implements wire.Coder.
func (o *Outcome) Code(c *wire.Codec) {
	wire.Uint(c, &o.Reason)
	if o.Reason > CodeOverMaxPrice {
		c.Reject("unknown outcome code %d", uint8(o.Reason))
	}
	wire.Uint(c, &o.Allocated)
}

// HashOutcome returns the leaf of a chunk's OutcomesRoot.
func HashOutcome(transactionID Hash, outcome Outcome) Hash {
	return merkle.HashLeaf(wire.Append(append(make([]byte, 0, 48), transactionID[:]...), &outcome))
}
