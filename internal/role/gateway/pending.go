package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway/admission"
	"github.com/remint/remint/internal/role/gateway/routing"
	"github.com/remint/remint/internal/runtime/backoff"
)

// A congested transaction waits for a random time below a bound that doubles up to the maximum.
const (
	minCongestionBackoff = 50 * time.Millisecond
	maxCongestionBackoff = 2 * time.Second
)

// pendingState says what a pending transaction waits for. No transaction returns to stateUnfunded, and endPending is
// the only transition to stateEnded.
type pendingState uint8

const (
	// stateUnfunded waits for credit. The gateway has sent no copy, so a temporary refusal is true.
	stateUnfunded pendingState = iota
	// stateRouted waits for a seal. It is the only state with an attempt.
	stateRouted
	// stateBackingOff waits for the timer of retryCongested.
	stateBackingOff
	// stateReadmitting was deferred, and waits for admission slots before this gateway sends it.
	stateReadmitting
	// stateOversized exceeds the chunk_transactions of the latest epoch, and waits for the seals of the previous one.
	stateOversized
	stateEnded
)

// waiter is one admitted copy of a transaction. It keeps its admission slot even if the client
// leaves, so that disconnecting does not bypass the limit.
type waiter struct {
	submission            *submission
	index, operationCount int
	// isDeferred is set while releaseDeferred has released the slots.
	isDeferred bool
}

// pendingTransaction is a screened transaction without an answer.
type pendingTransaction struct {
	id  protocol.Hash
	raw protocol.RawTransaction
	// sequenceNumber gives the order of the screenings. No copy has executed up to screenedHeight.
	sequenceNumber, screenedHeight uint64
	state                          pendingState
	attempt                        *routing.Transaction
	waiters                        []waiter
	// sponsor is nil if sender pays the fee.
	sender, sponsor *sender
	// otherParties holds the parties of an atomic transaction that are neither sender nor sponsor.
	otherParties []*sender
	// usesOwnCredit is set if the signers supplied the credit.
	usesOwnCredit bool
	// wasExecutable is set if the sealed state admitted the transaction, so that its account has signed it.
	wasExecutable bool
	// costPadding and mayBeDone are those of the verdict.
	costPadding int
	mayBeDone   bool
	// congestionBackoff is the bound of the last backoff, which began at congestedHeight and ended at retriedAt.
	congestedHeight   uint64
	congestionBackoff time.Duration
	retriedAt         time.Time
	// isOverdue is set if the gateway that claimed the last attempt has not had it ordered. The next one ignores claims.
	isOverdue bool
}

// getLimits returns the limits of the address that submitted p first.
func (p *pendingTransaction) getLimits() *clientLimits { return p.waiters[0].submission.limits }

// getCost returns the credit that p needs, which is its number of slots in a batch.
func (p *pendingTransaction) getCost() int { return p.waiters[0].operationCount + p.costPadding }

// setState ends the attempt of p, if it has one.
func (p *pendingTransaction) setState(state pendingState) {
	if p.attempt != nil {
		p.attempt.Finish()
	}
	p.state, p.attempt = state, nil
}

// pendingSet has the screened transactions ordered, and ends each with its receipt or a refusal. It belongs to the loop.
type pendingSet struct {
	ledger    *sealedLedger
	responder *responder
	// router is that of the current epoch.
	router *routing.Router
	// limiter holds the admission slots of the waiters, and of the transactions in screening.
	limiter *admission.Limiter
	credits *senderCredits

	transactions       map[protocol.Hash]*pendingTransaction
	lastSequenceNumber uint64
	deferred           deferredPool
	// oversized holds the transactions in stateOversized, and some that have ended since.
	oversized []*pendingTransaction
}

// newPendingSet returns a set without a router.
func newPendingSet(ledger *sealedLedger, responder *responder) *pendingSet {
	committee := ledger.latest.Load()
	return &pendingSet{
		ledger: ledger, responder: responder, limiter: admission.NewLimiter(admission.MakeConfig(committee)),
		credits: newSenderCredits(committee), transactions: map[protocol.Hash]*pendingTransaction{},
		deferred: deferredPool{clientCounts: map[string]uint64{}},
	}
}

// addPending returns the transaction of w in stateUnfunded.
func (set *pendingSet) addPending(raw protocol.RawTransaction, v *verdict, w waiter) *pendingTransaction {
	set.lastSequenceNumber++
	p := &pendingTransaction{
		id: v.id, raw: raw, sequenceNumber: set.lastSequenceNumber, screenedHeight: v.height, waiters: []waiter{w},
		wasExecutable: v.code == protocol.CodeNone,
	}
	set.transactions[p.id] = p
	set.credits.attachSigners(p, v)
	return p
}

// endPending releases all that p holds. The caller answers its waiters, unless their clients have left.
func (set *pendingSet) endPending(p *pendingTransaction, isSealed bool) {
	p.setState(stateEnded)
	delete(set.transactions, p.id)
	set.credits.detachSigners(p)
	if set.releaseSlots(p, isSealed); p.waiters[0].isDeferred {
		set.deferred.removeWaiter(&p.waiters[0])
	}
}

// retainIfAwaited reports whether a client still waits for p, and ends p otherwise.
func (set *pendingSet) retainIfAwaited(p *pendingTransaction) bool {
	isAwaited := slices.ContainsFunc(p.waiters, func(w waiter) bool { return w.submission.deliver != nil })
	if !isAwaited {
		set.endPending(p, false)
	}
	return isAwaited
}

// routePending starts an attempt for each of transactions that a collector of the latest epoch can accept.
func (set *pendingSet) routePending(transactions ...*pendingTransaction) {
	attempts := make([]*routing.Transaction, 0, len(transactions))
	var overdue []*routing.Transaction
	for _, p := range transactions {
		if p.getCost() > set.ledger.latest.Load().Parameters.ChunkTransactions {
			p.setState(stateOversized)
			set.oversized = append(set.oversized, p)
			continue
		}
		if p.waiters[0].isDeferred {
			set.readmitDeferred(p)
			continue
		}
		p.setState(stateRouted)
		p.attempt = &routing.Transaction{
			Raw: p.raw, CostPadding: p.costPadding, ID: protocol.MakeAttemptID(p.id, p.congestedHeight), ArrivedAt: cmp.Or(p.retriedAt, p.waiters[0].submission.arrivedAt),
			ShouldRetry: func() bool { return set.retainIfAwaited(p) && !set.readmitIfOverdue(p) },
			OnDeferred:  func() { set.releaseDeferred(p) },
		}
		if p.isOverdue {
			p.isOverdue, overdue = false, append(overdue, p.attempt)
		} else {
			attempts = append(attempts, p.attempt)
		}
	}
	set.router.Retry(overdue...)
	set.router.Route(attempts...)
}

// reroutePending repeats routePending for a new epoch, because the batches that the previous one did not order are void.
func (set *pendingSet) reroutePending() {
	transactions := slices.DeleteFunc(slices.Collect(maps.Values(set.transactions)), func(p *pendingTransaction) bool {
		return p.state != stateRouted && p.state != stateOversized
	})
	slices.SortFunc(transactions, func(a, b *pendingTransaction) int { return cmp.Compare(a.sequenceNumber, b.sequenceNumber) })
	set.oversized = nil
	set.routePending(transactions...)
}

// retryCongested orders p again after a backoff. Past its expiry, that yields an expired skip. In any state but
// stateRouted, the congested copy is another gateway's or that of an earlier attempt.
func (set *pendingSet) retryCongested(p *pendingTransaction, height uint64) {
	if p.state != stateRouted {
		return
	}
	p.setState(stateBackingOff)
	p.congestedHeight = height
	p.congestionBackoff = backoff.DoubleDelay(p.congestionBackoff, minCongestionBackoff, maxCongestionBackoff)
	set.ledger.env.After(set.responder.drawDelay(p.congestionBackoff), func() {
		if p.state == stateBackingOff && set.retainIfAwaited(p) {
			set.ledger.metrics.congested.Inc()
			p.retriedAt = set.ledger.env.Now()
			set.routePending(p)
		}
	})
}

// settlePending ends p, which was sealed with code.
func (set *pendingSet) settlePending(p *pendingTransaction, code protocol.Code) {
	set.credits.recordOutcome(p, code)
	switch set.endPending(p, true); {
	case code.Status() != protocol.StatusSkipped || !p.wasExecutable:
	case p.sponsor != nil && code.IsCausedBySponsor():
		set.refuseUnfunded(set.credits.takeCosigned(p.sponsor))
	default:
		set.refuseUnfunded(p.sender.takeWaiting())
		for _, party := range p.otherParties {
			set.refuseUnfunded(set.credits.takeCosigned(party))
		}
	}
}

// refuseUnfunded refuses those of queued that still lack credit, because a skip has shown that their screening is outdated.
func (set *pendingSet) refuseUnfunded(queued []*pendingTransaction) {
	var submissions []*submission
	for _, p := range queued {
		if p.state == stateUnfunded {
			set.endPending(p, false)
			submissions = set.responder.answerWaiters(submissions, p, Update{Refusal: RefusalRateLimited, RetryDelay: minRetryDelay})
		}
	}
	set.responder.sendUpdates(submissions...)
}

// refuseOversized ends the transactions in stateOversized once sealedHeight shows whether an earlier epoch executed
// them. They get the answer of a new submission.
func (set *pendingSet) refuseOversized(sealedHeight uint64) {
	if len(set.oversized) == 0 || sealedHeight < set.ledger.latest.Load().GetBaseHeight() {
		return
	}
	ended := slices.DeleteFunc(set.oversized, func(p *pendingTransaction) bool { return p.state != stateOversized })
	set.oversized = nil
	for _, p := range ended {
		set.endPending(p, false)
	}
	updates := make([]*Update, len(ended))
	set.ledger.env.Go(func() {
		finder := proofFinder{ledger: set.ledger, height: sealedHeight}
		for index, p := range ended {
			updates[index] = cmp.Or(finder.findRecentAnswer(p), &Update{Refusal: protocol.CodeMalformed.String()})
		}
	}, func() {
		var submissions []*submission
		for index, p := range ended {
			submissions = set.responder.answerWaiters(submissions, p, *updates[index])
		}
		set.responder.sendUpdates(submissions...)
	})
}
