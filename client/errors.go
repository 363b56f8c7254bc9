package client

import (
	"errors"
	"fmt"
	"time"
)

var (
	// ErrClosed reports a call that Close ended.
	ErrClosed = errors.New("client is closed")
	// ErrNoGateways reports a network call on a Client without gateways.
	ErrNoGateways = errors.New("client has no gateways")
	// ErrInvalidProof reports an answer that does not verify against the genesis file.
	ErrInvalidProof = errors.New("invalid proof")
	// ErrStale reports a latest-height answer that is older than Config.MaxStaleness, or below a
	// height that the Client had already verified.
	ErrStale = errors.New("stale answer")
	// ErrNotFound reports that a current gateway denies that the data exists or rejects the request as invalid, and that
	// no other supplied it. It proves nothing.
	ErrNotFound = errors.New("no gateway supplied the data")
	// ErrUnavailable reports that every gateway was unreachable, failed, forged its answer or lacks the height, so the
	// requested data may exist.
	ErrUnavailable = errors.New("no gateway could answer")
	// ErrMissingHistory accompanies ErrUnavailable if every gateway claims that it has pruned a height, or not backfilled it yet.
	ErrMissingHistory = errors.New("the gateways lack the height")
	// ErrExpired reports a proof that a transaction will never execute: its nonce is unused at a
	// sealed time past its expiry.
	ErrExpired = errors.New("transaction expired and will never execute")
	// ErrNonceUsed reports that a transaction's nonce is used, and that the gateways deny having a
	// receipt of its execution. Either it or a different transaction used the nonce.
	ErrNonceUsed = errors.New("nonce is used, by this or another transaction")
	// ErrNonceEvicted reports that a transaction expired more than NonceRetention ago, and that the state
	// no longer shows whether it executed before that. GetReceipt may still find its receipt.
	ErrNonceEvicted = errors.New("transaction expired too long ago to prove whether it executed")
	// ErrUnknownRecord reports a proven value whose layout belongs to later rules than this package has.
	ErrUnknownRecord = errors.New("record of an unknown kind, which needs a newer client")

	errSilent = errors.New("no response within the silence timeout")
)

// The codes of a RefusalError, other than skip codes.
const (
	RefusalOverloaded  = "overloaded"
	RefusalRateLimited = "rate_limited"
	// refusalUnavailable describes the gateway and not the network, so it is always retried.
	refusalUnavailable = "unavailable"
)

// RefusalOutcomeUnknown is the code of a gateway that ordered a transaction and cannot look up its outcome. Submit
// always retries it, so it is never that of a RefusalError.
const RefusalOutcomeUnknown = "outcome_unknown"

// RefusalError is the answer of two overloaded gateways, or of all reachable ones, that they did not
// order a transaction. A permanent refusal must also agree with verified reads. If only one of several gateways
// is reachable, it is returned after Config.ConfirmationTimeout, and RefusalOverloaded is returned after
// Config.OverloadTimeout. A Client with MaxPendingCalls also returns it.
//
// A dishonest gateway can refuse a transaction and order it until its expiry. After a RefusalError, submit
// the same Transaction again, and do not sign its operation with another nonce.
type RefusalError struct {
	// Code is RefusalOverloaded, RefusalRateLimited or the name of a skip code.
	Code string
	// RetryDelay is how long to wait before submitting the transaction again.
	RetryDelay time.Duration
	// IsProven is set if the transaction had not executed, and Code applied to it, in the latest sealed state. It is
	// false for a temporary refusal, for one that rests on what a limited key has spent, which no query proves, and for
	// one that rests on the fee, rules or limits of the latest known epoch, because gateways can withhold a later one.
	// The outcome is then unknown.
	IsProven bool
}

func (e *RefusalError) Error() string {
	if e.IsProven {
		return fmt.Sprintf("refused with the proven code %q, but may execute if the signers' accounts change", e.Code)
	}
	return fmt.Sprintf("refused without proof, with code %q and retry delay %s, so the outcome is open",
		e.Code, e.RetryDelay)
}

// IsTemporary reports whether the refusal is due to load and not to the transaction.
func (e *RefusalError) IsTemporary() bool {
	return e.Code == RefusalOverloaded || e.Code == RefusalRateLimited || e.Code == refusalUnavailable
}

func newProofError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidProof, fmt.Errorf(format, arguments...))
}
