package gateway

import (
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway/admission"
)

// The refusals after which the same transaction may be submitted again.
const (
	RefusalOverloaded  = "overloaded"
	RefusalRateLimited = "rate_limited"
	RefusalUnavailable = "unavailable"
	// RefusalOutcomeUnknown is the only refusal of a transaction that the gateway has ordered. The gateway lacks the
	// history to rule out that a copy executed.
	RefusalOutcomeUnknown = "outcome_unknown"
)

// A retry delay is at least minRetryDelay, plus a random part of it so that clients do not return together.
const minRetryDelay = 500 * time.Millisecond

// Update is the final answer to one submitted transaction: a receipt or a refusal.
type Update struct {
	// Index is the transaction's index in its submission.
	Index int
	// Receipt is an encoded protocol.Receipt of Outcome at Height, or nil. It is read-only.
	Receipt []byte
	Outcome protocol.Outcome
	Height  uint64
	// Refusal is a Refusal constant, with a RetryDelay, or the name of a skip code.
	Refusal    string
	RetryDelay time.Duration
	// isConditional marks a skip code of the state at Height, which a later state may not give.
	isConditional bool
}

// submission is one call of Submit.
type submission struct {
	client    string
	arrivedAt time.Time
	limits    *clientLimits
	// deliver is nil after the client has left.
	deliver func([]Update)
	// unsent collects the updates of one event.
	unsent []Update
}

// admittedPart holds consecutive transactions of a submission, from firstIndex on, until they are screened.
type admittedPart struct {
	submission   *submission
	firstIndex   int
	transactions []protocol.RawTransaction
}

// intake admits submissions, has them screened, and passes those that may execute to pending. It belongs to the loop.
type intake struct {
	ledger      *sealedLedger
	clients     *clientTable
	screenQueue screenQueue
	pending     *pendingSet
	responder   *responder
}

// Submit orders transactions for client, the address among which overload is shared fairly. deliver
// receives exactly one Update per transaction, on the loop and possibly before Submit returns. It
// must not block or call Submit. cancel stops the deliveries and retries, and is called on the loop.
func (g *Gateway) Submit(client string, transactions []protocol.RawTransaction, deliver func([]Update)) (cancel func()) {
	return g.intake.submitWithAge(client, transactions, 0, deliver)
}

// submitWithAge is Submit with an admission.Request.RetryAge.
func (in *intake) submitWithAge(
	client string, transactions []protocol.RawTransaction, retryAge time.Duration, deliver func([]Update),
) (cancel func()) {
	s := &submission{client: client, arrivedAt: in.ledger.env.Now(), deliver: deliver, limits: in.clients.getClientLimits(client)}
	in.ledger.metrics.submitted.Add(float64(len(transactions)))
	switch {
	case s.limits.forgeries.TokensAt(s.arrivedAt) < 0:
		in.responder.refuseRange(s, 0, len(transactions), RefusalRateLimited, 0)
	case !in.ledger.IsReady():
		in.responder.refuseRange(s, 0, len(transactions), RefusalUnavailable, 0)
	default:
		in.pending.limiter.Submit(s.arrivedAt, admission.Request{
			Client: client, Count: len(transactions), RetryAge: retryAge,
			GetWeight: func(index int) int { return transactions[index].CountOperations() },
			Admit: func(start, end int) {
				in.screenQueue.addPart(admittedPart{
					submission: s, firstIndex: start, transactions: transactions[start:end],
				})
			},
			Refuse: func(start, end int, retryDelay time.Duration) {
				in.responder.refuseRange(s, start, end, RefusalOverloaded, retryDelay)
			},
		})
	}
	return func() { s.deliver = nil }
}

// applyVerdicts answers or routes the transactions of parts, whose verdicts are concatenated.
func (in *intake) applyVerdicts(parts []admittedPart, verdicts []verdict) {
	now := in.ledger.env.Now()
	funded := make([]*pendingTransaction, 0, len(verdicts))
	submissions := make([]*submission, len(parts))
	for partIndex, part := range parts {
		s := part.submission
		submissions[partIndex] = s
		in.ledger.metrics.screenTimer.Observe(now.Sub(s.arrivedAt))
		for offset, raw := range part.transactions {
			v, w := &verdicts[offset], waiter{submission: s, index: part.firstIndex + offset, operationCount: raw.CountOperations()}
			p := in.pending.transactions[v.id]
			if v.code != protocol.CodeNone {
				chargeBudget(s.limits.unpaid, now)
			}
			if v.code == protocol.CodeBadSignature {
				chargeBudget(s.limits.forgeries, now)
			}
			switch {
			case v.answer != nil:
				w.releaseSlots(in.pending.limiter.Cancel)
				in.responder.addUpdate(w, *v.answer)
			case p != nil:
				in.pending.addCopy(p, w)
			case !v.isDoubtful() || in.admitDoubtful(v, w.operationCount+v.costPadding, s.limits, now):
				if p = in.pending.addPending(raw, v, w); v.isDoubtful() || in.pending.credits.spendOrWait(p) {
					funded = append(funded, p)
				}
			default:
				w.releaseSlots(in.pending.limiter.Cancel)
				in.responder.addUpdate(w, v.makeRefusal())
			}
		}
		verdicts = verdicts[len(part.transactions):]
	}
	in.pending.routePending(funded...)
	in.responder.sendUpdates(submissions...)
}

// admitDoubtful charges a doubtful transaction to the common credit, and a conditional one also to the address
// with limits. It charges the address in overload too, so that the prefilter then answers it without signature checks.
func (in *intake) admitDoubtful(v *verdict, cost int, limits *clientLimits, now time.Time) bool {
	if !v.isConditional() {
		return v.code == protocol.CodeNone && in.pending.credits.spendCommon(cost, false)
	}
	hasPriority := limits.takePriorityToken()
	return (hasPriority || limits.conditional.AllowN(now, 1)) && in.pending.limiter.CountQueued() == 0 &&
		in.pending.credits.spendCommon(cost, hasPriority)
}
