package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
)

// ErrEarlierPayment reports that a command has sent no new transaction, because the record of an equal one exists.
var ErrEarlierPayment = errors.New("this command sent no new transaction, because an equal one is unresolved")

// isPayment reports whether a second execution of the command could have a second effect. A retry and a second payment
// then have equal input, so an earlier outcome answers neither. A file of --new-key gets only one account.
func (s *Send) isPayment() bool {
	return market.GetDefinition(s.Operation.Kind).Repetition == market.PaysAgain && s.NewKeyPath == ""
}

// reportEarlierPayment prints the outcome of result, a saved transaction, and returns ErrEarlierPayment.
func (s *Send) reportEarlierPayment(ctx context.Context, session *Session, result attempt) error {
	// A receipt file would pass for that of this command.
	err := new(Send).reportAttempt(ctx, session, result)
	if err == nil {
		err = fmt.Errorf("it succeeded at height %d", result.receipt.Height)
	}
	return explainEarlierPayment(result.transaction, err)
}

func explainEarlierPayment(earlier *client.Transaction, outcome error) error {
	return fmt.Errorf("%w\nEarlier transaction %s: %w\nIf this was a retry, do not send it again. `remint wallet lookup %[2]s` "+
		"acknowledges its outcome, after which this command pays again. With a new --idempotency-key TEXT, it pays now",
		ErrEarlierPayment, earlier.ID(), outcome)
}

// findFirstAttempt returns the executed transaction with the command's idempotency key, or nil after a proof that there is none.
func (s *Send) findFirstAttempt(ctx context.Context, session *Session, account uint64) (*attempt, error) {
	first, err := session.Ledger.FindTransaction(ctx, account, s.IdempotencyKey, s.Operation)
	switch isConflict := errors.Is(err, client.ErrIdempotencyConflict); {
	case isConflict && s.Operation.Kind == client.KindRevoke:
		return nil, fmt.Errorf("the revocation came too late: %w", err)
	case isConflict:
		return nil, fmt.Errorf("%w\nChoose another --idempotency-key", err)
	case first == nil:
		return nil, err
	}
	return &attempt{transaction: first.Transaction, receipt: first.Receipt, isOfEarlierRun: true}, nil
}

// sendIdempotently reports the first execution with the command's idempotency key, and sends the operation if there is none.
// The ledger excludes a second one, so it needs no record.
func (s *Send) sendIdempotently(ctx context.Context, session *Session, account uint64, key client.Signer) error {
	err := s.adaptToRules(ctx, session.Ledger)
	if err != nil {
		return err
	}
	result, err := s.findFirstAttempt(ctx, session, account)
	if err != nil {
		return err
	}
	if result == nil {
		transaction, err := s.signOperation(ctx, session, account, key, false)
		if err != nil {
			return err
		}
		result = new(makeAttempt(ctx, session, transaction))
	}
	if errors.Is(result.err, client.ErrNonceUsed) {
		first, err := s.findFirstAttempt(ctx, session, account)
		if err != nil {
			return err
		}
		result = cmp.Or(first, result)
	}
	return s.reportAttempt(ctx, session, *result)
}
