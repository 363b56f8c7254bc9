package gateway

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway/admission"
	"github.com/remint/remint/internal/runtime/node"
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

// responder collects, counts and delivers the updates of submissions. It belongs to the loop, unless documented otherwise.
type responder struct {
	env     node.Env
	metrics *metrics
	forger  *forger
}

// refuseRange answers the transactions of s from start to end, which may return after retryDelay.
func (r *responder) refuseRange(s *submission, start, end int, refusal string, retryDelay time.Duration) {
	retryDelay = max(retryDelay, minRetryDelay) + r.drawDelay(minRetryDelay)
	s.unsent = slices.Grow(s.unsent, end-start)
	for index := start; index < end; index++ {
		s.unsent = append(s.unsent, Update{Index: index, Refusal: refusal, RetryDelay: retryDelay})
	}
	r.metrics.refused.WithLabelValues(refusal).Add(float64(end - start))
	r.sendUpdates(s)
}

func (r *responder) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(r.env.Random().Int64N(int64(limit)))
}

// sendUpdates delivers what has been collected for each of submissions, which may repeat.
func (r *responder) sendUpdates(submissions ...*submission) {
	for _, s := range submissions {
		updates := s.unsent
		if s.unsent = nil; len(updates) == 0 || s.deliver == nil {
			continue
		}
		for index := range updates {
			r.forger.alterUpdate(&updates[index])
		}
		s.deliver(updates)
	}
}

// addUpdate collects the answer to w, for a later sendUpdates.
func (r *responder) addUpdate(w waiter, update Update) {
	update.Index = w.index
	w.submission.unsent = append(w.submission.unsent, update)
	r.countUpdate(&update)
}

func (r *responder) countUpdate(update *Update) {
	if update.Receipt == nil {
		r.metrics.refused.WithLabelValues(update.Refusal).Inc()
	} else {
		r.metrics.sealed.Inc()
	}
}
