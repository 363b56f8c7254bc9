package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// conclusiveRefusalCount is the number of gateways whose refusals confirm each other, if they are
// all temporary or all permanent.
const conclusiveRefusalCount = 2

// minAttemptTime covers a retry delay and the wait in overload. A later retry would turn a refusal, which says
// that nothing was ordered, into a timeout, which says nothing.
const minAttemptTime = 3 * time.Second

// Submit sends transaction and waits for its verified outcome.
//
// A Receipt with StatusSkipped means that a copy was skipped and that the transaction had not
// executed at a later sealed height. Congested skips and skipped duplicates are retried instead.
// The errors are *RefusalError, *ForkError, ErrExpired, ErrNonceUsed, ErrNonceEvicted, ErrClosed and that of ctx.
// Only ErrExpired proves that transaction will never execute.
func (c *Client) Submit(ctx context.Context, transaction *Transaction) (*Receipt, error) {
	return await(func(callback func(*Receipt, error)) { c.SubmitAsync(ctx, transaction, 1, callback) })
}

// SubmitAsync is Submit with a callback, which runs exactly once, on any goroutine, and must not
// block. It first sends copyCount copies, through different gateways as far as possible.
func (c *Client) SubmitAsync(ctx context.Context, transaction *Transaction, copyCount int, callback func(*Receipt, error)) {
	now := time.Now()
	s := &submission{
		call:        call[*Receipt]{client: c, ctx: ctx, callback: callback},
		transaction: transaction, startHeight: c.SealedHeight(), overloadDeadline: now.Add(c.config.OverloadTimeout),
		startTime: now, isResubmission: !transaction.isUnsent.Swap(false),
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && deadline.Add(-minAttemptTime).Before(s.overloadDeadline) {
		s.overloadDeadline = deadline.Add(-minAttemptTime)
	}
	s.enqueue, s.retriesTemporaryRefusals = s.sendCopy, s.isResubmission
	s.start(max(copyCount, 1))
}

// submission decides which answers of gateways end a Submit call.
type submission struct {
	call[*Receipt]
	transaction *Transaction
	// startHeight is the client's sealed height at the call.
	startHeight uint64
	startTime   time.Time
	// overloadDeadline is the time until which RefusalOverloaded is retried.
	overloadDeadline time.Time
	// isResubmission is set if the transaction, or another with its nonce, may have been ordered before the call.
	isResubmission bool
	// isExecuted is set with the first receipt of an execution, and isSearching once searchReceipt has begun.
	isExecuted, isSearching atomic.Bool

	// The fields below require mutex. Each set holds the gateways that gave that answer.
	refusedPermanently, overloaded, unreachable gatewaySet
	// Each refusal is the latest of its kind. confirmationDeadline is Config.ConfirmationTimeout
	// after the first permanent one.
	temporaryRefusal, permanentRefusal *RefusalError
	confirmationDeadline               time.Time
	// openCopyCount is the number of copies that are not known to be refused, congested or failed. A
	// gateway can hold several, and refuse one while it orders another.
	openCopyCount int
	// isInDoubt is set once a copy may have been ordered without an answer. A refusal would then
	// mislead the caller, so the submission continues until it has an outcome.
	isInDoubt bool
	// retriesTemporaryRefusals is set for a resubmission, and once a copy has had a receipt or a permanent refusal,
	// however stale. Such a copy may execute, and a gateway that refuses for its load has not looked for it.
	retriesTemporaryRefusals bool
	// isRefused is set with the decision to report a refusal, which no further copy may follow.
	isRefused bool
	// isHedged is set once a copy has been overdue.
	isHedged bool
}

// sendCopy requires mutex.
func (s *submission) sendCopy(g *gateway) {
	if s.isRefused {
		return
	}
	s.openCopyCount++
	if s.isInDoubt {
		g.retries.add(s)
	} else {
		g.submissions.add(s)
	}
}

// recordPossibleOrdering must precede the handling of an answer that may come from a gateway that ordered its copy.
func (s *submission) recordPossibleOrdering() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retriesTemporaryRefusals = true
}

func (s *submission) closeCopy() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openCopyCount--
}

func (s *submission) handleReceipt(g *gateway, receipt *Receipt) {
	if receipt.Status == StatusSkipped {
		s.recordPossibleOrdering()
	}
	switch reason := receipt.reason; {
	case reason.IsCausedByPosition():
		s.closeCopy()
		s.retry(g, fmt.Errorf("skipped as %s at height %d", reason, receipt.Height), 0)
	case reason == protocol.CodeNonceUsed:
		s.searchReceipt(ErrNonceUsed)
	case receipt.Status == StatusSkipped && reason != protocol.CodeBadSignature && reason != protocol.CodeWrongChain:
		// The caller may hold a later receipt, of a transaction that has since funded the account.
		if err := s.client.checkHeight(receipt.Height, s.startHeight); err != nil {
			s.handleFailure(g, err, false, 0)
			return
		}
		s.closeCopy()
		// This copy may be the duplicate of an executed one: a second copy of a key rotation, for
		// example, is skipped as wrong_key.
		s.readNonces(g, func(time.Time) { s.finish(receipt, nil) })
	default:
		s.isExecuted.Store(receipt.Status != StatusSkipped)
		s.finish(receipt, nil)
	}
}

// readNonces reads the nonces at a height no lower than that of any receipt so far. If all are
// unused, it calls handleUnused with the sealed time.
func (s *submission) readNonces(g *gateway, handleUnused func(sealedTime time.Time)) {
	go func() {
		switch sealedTime, err := s.client.checkNonces(s.ctx, s.transaction); {
		case errors.Is(err, ErrNonceUsed), errors.Is(err, ErrNonceEvicted):
			s.searchReceipt(err)
		case err != nil:
			s.retry(g, err, maxRetryDelay)
		default:
			handleUnused(sealedTime)
		}
	}()
}

// searchReceipt ends the submission of a transaction that can no longer execute. It looks up the receipt, which
// needs no admission, and fails with reason only if the gateways confirm that they lack it.
func (s *submission) searchReceipt(reason error) {
	s.mutex.Lock()
	s.isInDoubt = true
	s.lastFailure = fmt.Errorf("%w, and the search for its receipt has not ended", reason)
	s.mutex.Unlock()
	if s.isSearching.Swap(true) {
		return
	}
	go func() {
		search := failover{client: s.client, required: s.client.requireLatest(), isPersistent: true}
		receipt, err := search.findReceipt(s.ctx, s.transaction.id)
		switch {
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrUnavailable) && s.ctx.Err() == nil:
			s.fail(reason)
		case s.ctx.Err() == nil:
			s.finish(receipt, err)
		}
	}()
}

func (s *submission) handleRefusal(g *gateway, refusal *RefusalError) {
	s.mutex.Lock()
	s.openCopyCount--
	s.unreachable &^= g.bit
	if refusal.IsTemporary() {
		s.temporaryRefusal = refusal
		s.overloaded |= g.bit
		// Asking every gateway would multiply the load, so the round ends here. The next one may ask
		// the same gateways, so every second round is complete.
		if (s.overloaded&s.tried).count() >= conclusiveRefusalCount && s.roundCount%2 == 0 {
			s.tried = 1<<len(s.client.gateways) - 1
		}
	} else {
		if s.permanentRefusal == nil {
			s.confirmationDeadline = time.Now().Add(s.client.config.ConfirmationTimeout)
		}
		s.permanentRefusal = refusal
		s.refusedPermanently |= g.bit
	}
	// While another copy is open and not overdue, a replacement could only be ordered twice.
	isRedundant := refusal.IsTemporary() && s.openCopyCount > 0 && !s.isHedged
	if isRedundant {
		s.active &^= g.bit
	}
	s.mutex.Unlock()
	if !isRedundant {
		s.continueAfter(g, refusal, max(refusal.RetryDelay, failureBackoff))
	}
}

// handleFailure handles an attempt that ended without an answer.
func (s *submission) handleFailure(g *gateway, failure error, mayBeOrdered bool, minDelay time.Duration) {
	s.mutex.Lock()
	s.openCopyCount--
	s.unreachable |= g.bit
	s.isInDoubt = s.isInDoubt || mayBeOrdered
	s.mutex.Unlock()
	s.continueAfter(g, failure, minDelay)
}

// continueAfter ends the submission if it has provably expired or the refusals suffice, and
// otherwise retries.
func (s *submission) continueAfter(g *gateway, failure error, minDelay time.Duration) {
	if s.isSearching.Load() {
		return
	}
	decide := func() {
		refusal := s.decideRefusal(nil)
		if refusal != nil && !refusal.IsTemporary() {
			go s.checkRefusal(g, refusal, minDelay)
			return
		}
		if refusal != nil {
			s.fail(refusal)
		}
		s.retry(g, failure, minDelay)
	}
	refusal, isRefusal := errors.AsType[*RefusalError](failure)
	mayBeExpired := s.client.Now().After(s.transaction.Expiry()) || isRefusal && refusal.Code == protocol.CodeExpired.String()
	// A refusal says nothing about the copies of an earlier call.
	mayBeNonceUsed := isRefusal && (s.isResubmission || refusal.Code == protocol.CodeNonceUsed.String())
	if s.isDone.Load() || !mayBeExpired && !mayBeNonceUsed {
		decide()
		return
	}
	s.readNonces(g, func(sealedTime time.Time) {
		if uint64(sealedTime.UnixMilli()) > s.transaction.expiryMs {
			s.fail(ErrExpired)
		}
		decide()
	})
}

// checkRefusal reports the gateways' permanent refusal claim if verified reads bear it out, and otherwise retries.
func (s *submission) checkRefusal(g *gateway, claim *RefusalError, minDelay time.Duration) {
	verified, err := s.client.verifyRefusal(s.ctx, s.transaction, *claim)
	if err != nil {
		s.retry(g, err, maxRetryDelay)
		return
	}
	// The nonces are read last, so that unused ones show that the transaction itself has not changed the accounts.
	s.readNonces(g, func(time.Time) {
		if verified != nil && s.decideRefusal(verified) == verified {
			s.fail(verified)
		}
		s.mutex.Lock()
		s.permanentRefusal, s.refusedPermanently, s.retriesTemporaryRefusals = nil, 0, true
		s.mutex.Unlock()
		s.retry(g, fmt.Errorf("the gateways claim %q, which no proof confirms", claim.Code), minDelay)
	})
}

// decideRefusal returns the conclusive refusal, or nil. It replaces a permanent one with verified, the result of
// verifyRefusal, if that is set. No copy follows a temporary or a verified result.
func (s *submission) decideRefusal(verified *RefusalError) *RefusalError {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refusal := s.findConclusiveRefusal()
	if refusal == nil {
		return nil
	}
	s.isRefused = s.isRefused || refusal.IsTemporary() || verified != nil
	return cmp.Or(verified, refusal)
}

// findConclusiveRefusal requires mutex. The gateway behind a permanent refusal may have ordered the
// transaction, and an overloaded or unreachable gateway says nothing about that. So only further
// permanent refusals confirm it.
func (s *submission) findConclusiveRefusal() *RefusalError {
	gatewayCount := len(s.client.gateways)
	switch {
	case s.isInDoubt || s.openCopyCount > 0:
	case s.permanentRefusal != nil:
		isConfirmed := s.refusedPermanently.count() >= min(conclusiveRefusalCount, gatewayCount)
		isUnanimous := (s.refusedPermanently | s.unreachable).count() == gatewayCount
		if isUnanimous && (isConfirmed || time.Now().After(s.confirmationDeadline)) {
			return s.permanentRefusal
		}
	case s.retriesTemporaryRefusals:
	case s.temporaryRefusal != nil && s.temporaryRefusal.Code == RefusalOverloaded && time.Now().Before(s.overloadDeadline):
	case s.overloaded.count() >= conclusiveRefusalCount || (s.overloaded|s.unreachable).count() == gatewayCount:
		return s.temporaryRefusal
	}
	return nil
}
