// Package routing gets a gateway's transactions ordered through collectors, none of which is
// trusted (I1).
//
// Transactions are grouped into requests and spread over a few of the nearest authors, by package selector. An author
// replies once the batch is certified. A request moves to another author when it is refused, when the reply is late,
// when much newer batches are ordered before its own, or when its height seals without the transactions. A retry may
// order a transaction twice, which its nonce makes harmless.
//
// Slowness must not multiply traffic. An author with a late request gets no further one, and a stall of consensus makes
// no request late. A late request is repeated only within a hedge budget, and only at an author that is idle or has
// answered a later request. So the hedge avoids the authors that failed at the same moment, and an overload has none.
//
// # Copies
//
// Clients may send a transaction through many gateways, which do not know each other. Each gateway therefore sends a
// claim of every transaction to the same few collectors, the registrars, which tell it of any earlier claim. It then
// defers its copy, and answers its client from the seal like the gateway that routes it. No request waits for a
// registrar, and none can forge a claim. A gateway that claims a transaction and fails or withholds it costs the
// others one timeout. Skewed clocks and lost claims only let copies be ordered.
//
// Claims cross in flight if copies arrive at about the same time. So new transactions wait for notices as long as recent
// copies have needed, which is not at all without copies. Only a notice that precedes the request proves such a need
// (journal/copies.md).
package routing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
	"github.com/remint/remint/internal/runtime/trace"
)

// hedgeShare of the transactions may be repeated while their authors may still answer.
const hedgeShare = 0.1

// Transaction is one transaction on its way to a block. The router retries it until Finish.
type Transaction struct {
	Raw protocol.RawTransaction
	// ID is that of protocol.MakeAttemptID.
	ID        protocol.Hash
	ArrivedAt time.Time
	// CostPadding is the number of slots that a collector adds for a costly operation.
	CostPadding int
	// ShouldRetry is called before each retry. If it returns false, the router drops the transaction.
	ShouldRetry func() bool
	// OnDeferred, if not nil, is called when the transaction is left to another gateway, and never after Finish.
	OnDeferred func()
	isFinished bool
	// claimedAt is the local time of the claim, and claimTimeNs the time that it states.
	claimedAt   time.Time
	claimTimeNs uint64
	// isCopy is set once an earlier claim is known. If that precedes isSent, the transaction isDeferred until the seal of
	// dueHeight.
	isCopy, isSent, isDeferred bool
	dueHeight                  uint64
	// isRetry exempts the transaction from the pacer, and isTrial is that of holdEstimator.
	isRetry, isTrial bool
	suspicion        suspicion
}

func (t *Transaction) needsRequest() bool { return !t.isFinished && !t.isDeferred }

// Finish ends the routing of t.
func (t *Transaction) Finish() { t.isFinished = true }

// request is one SubmitRequest.
type request struct {
	id     uint64
	author *author
	// transactions lacks those that have moved to other requests.
	transactions                              []*Transaction
	arrivedAt, sentAt, certifiedAt, orderedAt time.Time
	// isLate is set if the reply has missed its timeout, and isClosed once the request is ordered or given up.
	isLate, isCertified, isClosed bool
	// fingerprint is that of the batch in the reply, and height that of its block.
	fingerprint protocol.Hash
	height      uint64
}

func (q *request) hasUnfinished() bool {
	return slices.ContainsFunc(q.transactions, func(t *Transaction) bool { return !t.isFinished })
}

// orderedBatch locates a batch in a finalized block.
type orderedBatch struct {
	author int
	height uint64
}

// Router routes transactions. Its methods may be called only from the loop.
type Router struct {
	env  node.Env
	pool *authorPool

	queue []*Transaction
	pacer pacer
	// cancelFlush stops the timer of the next flushQueue.
	cancelFlush func()

	claims claimState

	lastRequestID uint64
	// unordered holds the requests that wait for a reply or a block, and ordered those that wait for
	// a seal. unordered is in ascending order of id.
	unordered, ordered []*request
	// unsealedBatches holds the batches of finalized blocks above the sealed height, by fingerprint.
	unsealedBatches map[protocol.Hash]orderedBatch
	blockHeight     uint64

	hedges *selector.HedgeBudget
	// lastOrderedCertifiedAt is the latest certifiedAt of an ordered request.
	lastOrderedCertifiedAt, lastBlindRetryAt time.Time
	isCheckScheduled                         bool

	batchTimer, replyTimer, orderTimer, sealTimer node.StageTimer
	requestCounter, retryCounter, deferralCounter prometheus.Counter
	holdGauge                                     prometheus.Gauge
}

// NewRouter starts a router and connects to collectors.
func NewRouter(env node.Env, committee *protocol.Committee) *Router {
	pool := newAuthorPool(env, committee)
	pool.startProbes()
	return newRouter(env, committee, pool)
}

func newRouter(env node.Env, committee *protocol.Committee, pool *authorPool) *Router {
	r := &Router{
		env: env, pool: pool,
		hedges: selector.NewHedgeBudget(hedgeShare, maxWindow*committee.Parameters.ChunkTransactions),
		pacer:  newPacer(&committee.Parameters), cancelFlush: func() {},
		// Replies to an earlier process must not match the requests of this one.
		lastRequestID:   env.Random().Uint64() >> 16,
		unsealedBatches: map[protocol.Hash]orderedBatch{},
		batchTimer:      node.NewStageTimer(env, "gateway_arrival_to_batch"),
		replyTimer:      node.NewStageTimer(env, "gateway_arrival_to_certified"),
		orderTimer:      node.NewStageTimer(env, "gateway_arrival_to_ordered"),
		sealTimer:       node.NewStageTimer(env, "gateway_ordered_to_sealed"),
		requestCounter:  node.NewCounter(env, "remint_gateway_requests_total", "Groups of transactions sent to collectors."),
		retryCounter:    node.NewCounter(env, "remint_gateway_rerouted_total", "Transactions resubmitted after a collector refused or failed."),
		holdGauge:       node.NewGauge(env, "remint_gateway_claim_hold_seconds", "Time for which new transactions wait for notices of copies."),
		deferralCounter: node.NewCounter(env, "remint_gateway_deferred_copies_total", "Transactions left to another gateway that had claimed them."),
	}
	r.claims = claimState{
		registrars: makeRegistrarOrder(committee), interval: r.pacer.minInterval / 2,
		hold: holdEstimator{step: r.pacer.minInterval / 8, trialCredit: maxTrialCredit},
	}
	node.Handle(env, r.handleNotice, peer.Collector)
	node.Handle(env, r.handleReply, peer.Collector)
	node.Handle(env, r.handleRefusal, peer.Collector)
	return r
}

// Route sends transactions to collectors. The caller bounds the number of unfinished ones.
func (r *Router) Route(transactions ...*Transaction) {
	r.claimTransactions(transactions)
	r.flushQueue()
}

// Retry is Route for transactions that another gateway has claimed and failed to have ordered. No claim defers them.
func (r *Router) Retry(transactions ...*Transaction) {
	if len(transactions) > 0 {
		r.retryTransactions(transactions)
		r.flushQueue()
	}
}

func (r *Router) flushQueue() {
	r.cancelFlush()
	for len(r.queue) > 0 {
		count, operationCount := r.pacer.fillRequest(r.queue)
		delay := r.pacer.getDelay(r.env.Now(), operationCount, r.pool.medianRoundTrip)
		if delay > 0 && count == len(r.queue) && !r.queue[0].isRetry {
			r.cancelFlush = r.env.After(delay, r.flushQueue)
			return
		}
		a := r.pool.pickAuthor(r.queue[0].suspicion)
		if a == nil {
			r.cancelFlush = r.env.After(r.pacer.minInterval, r.flushQueue)
			return
		}
		r.sendRequest(a, slices.Clone(r.queue[:count]))
		r.pacer.lastFlushAt = r.env.Now()
		clear(r.queue[:count])
		r.queue = r.queue[count:]
	}
}

func (r *Router) sendRequest(a *author, transactions []*Transaction) {
	if transactions = slices.DeleteFunc(transactions, func(t *Transaction) bool { return !t.needsRequest() }); len(transactions) == 0 {
		return
	}
	r.lastRequestID++
	message := &protocol.SubmitRequest{RequestID: r.lastRequestID, Transactions: make([]protocol.RawTransaction, len(transactions))}
	for index, transaction := range transactions {
		message.Transactions[index], transaction.isSent = transaction.Raw, true
	}
	r.env.Send(message, a.id)
	r.requestCounter.Inc()
	r.claims.hold.recordSent(len(transactions))
	r.hedges.Earn(len(transactions))
	r.pool.certification.StartRequest(a)
	r.pool.ordering.StartRequest(a)
	r.unordered = append(r.unordered, &request{
		id: r.lastRequestID, author: a, transactions: transactions,
		arrivedAt: transactions[0].ArrivedAt, sentAt: r.env.Now(),
	})
	r.batchTimer.Observe(r.env.Now().Sub(transactions[0].ArrivedAt))
	r.scheduleCheck()
}

// findUnanswered returns the request with id that awaits the reply of a, or nil.
func (r *Router) findUnanswered(a *author, id uint64) *request {
	index, found := slices.BinarySearchFunc(r.unordered, id, func(q *request, id uint64) int {
		return cmp.Compare(q.id, id)
	})
	if !found || r.unordered[index].author != a || r.unordered[index].isCertified || r.unordered[index].isClosed {
		return nil
	}
	return r.unordered[index]
}

func (r *Router) handleReply(sender peer.ID, reply *protocol.SubmitReply) {
	a, now := r.pool.authors[sender.Index], r.env.Now()
	if reply.RequestID == protocol.ProbeID && a.isProbeOpen {
		r.pool.recordAcceptance(a)
		r.flushQueue()
	}
	q := r.findUnanswered(a, reply.RequestID)
	if q == nil {
		return
	}
	// Screening has passed the transactions, so an honest author has a batch for them.
	if reply.Fingerprint == (protocol.Hash{}) {
		r.failRequest(q)
		r.flushQueue()
		return
	}
	r.endCertification(q)
	r.pool.recordCertificate(a, q.sentAt)
	q.isCertified, q.certifiedAt, q.fingerprint = true, now, reply.Fingerprint
	r.replyTimer.Observe(now.Sub(q.arrivedAt))
	r.matchBatch(q)
	r.flushQueue()
}

func (r *Router) handleRefusal(sender peer.ID, refusal *protocol.SubmitRefusal) {
	a := r.pool.authors[sender.Index]
	if refusal.RequestID == protocol.ProbeID && a.isProbeOpen {
		a.isProbeOpen, a.isAccepting = false, false
		r.pool.recordRefusal(a, refusal.RetryDelayMs)
	}
	q := r.findUnanswered(a, refusal.RequestID)
	if q == nil {
		return
	}
	r.pool.recordRefusal(a, refusal.RetryDelayMs)
	acceptedCount := min(refusal.AcceptedCount, len(q.transactions))
	r.retryTransactions(q.transactions[acceptedCount:])
	q.transactions = q.transactions[:acceptedCount]
	if refusal.AcceptedCount == 0 {
		r.closeRequest(q)
	}
	r.flushQueue()
}

// HandleBlock notes the batches of a finalized block. It ignores a height that it has passed.
func (r *Router) HandleBlock(block *protocol.Block) {
	if block.Header.Height <= r.blockHeight {
		return
	}
	r.blockHeight, r.pool.lastBlockAt = block.Header.Height, r.env.Now()
	if len(r.unordered) > 0 {
		for _, header := range block.Payload.Batches {
			r.unsealedBatches[header.ComputeFingerprint()] = orderedBatch{author: header.Author, height: block.Header.Height}
		}
	}
	for _, q := range r.unordered {
		r.matchBatch(q)
	}
	r.markOverdue()
}

// matchBatch moves q to ordered once the batch that its author promised is finalized.
func (r *Router) matchBatch(q *request) {
	batch, found := r.unsealedBatches[q.fingerprint]
	if q.isClosed || !found || batch.author != q.author.id.Index {
		return
	}
	r.closeRequest(q)
	q.orderedAt, q.height = r.env.Now(), batch.height
	r.pool.recordOrdering(q.author, q.sentAt)
	if q.certifiedAt.After(r.lastOrderedCertifiedAt) {
		r.lastOrderedCertifiedAt = q.certifiedAt
	}
	r.orderTimer.Observe(q.orderedAt.Sub(q.arrivedAt))
	trace.RecordAt(r.env, q.arrivedAt, trace.Arrived, q.height, "author", q.author.id.Index, "grouping", q.sentAt.Sub(q.arrivedAt))
	r.ordered = append(r.ordered, q)
}

// HandleSealed retries the transactions that block should have contained. The caller has called
// Finish on those that it does contain.
func (r *Router) HandleSealed(block *protocol.Block) {
	height := block.Header.Height
	r.HandleBlock(block)
	r.ordered = slices.DeleteFunc(r.ordered, func(q *request) bool {
		if q.height > height {
			return false
		}
		r.sealTimer.Observe(r.env.Now().Sub(q.orderedAt))
		if q.hasUnfinished() {
			r.pool.ejectAuthor(q.author)
			r.retryRequest(q)
		}
		return true
	})
	r.retryOverdue(height)
	maps.DeleteFunc(r.unsealedBatches, func(_ protocol.Hash, batch orderedBatch) bool { return batch.height <= height })
	r.flushQueue()
}
