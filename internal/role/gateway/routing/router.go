// Package routing gets a gateway's transactions ordered through collectors, none of which is
// trusted (I1).
//
// Transactions are grouped into requests and spread over a few nearby authors of different
// clusters. A request moves to another cluster when its author refuses it, loses its link, is late
// to reply, is late to get the promised batch finalized, or when the height of that batch seals
// without the transactions. Late means overtaken by a newer request, so a stall of the whole
// pipeline makes no request late: it causes only one retry per timeout, whose success is the
// reason to suspect the rest. A retry may order a transaction twice, which its nonce makes harmless.
//
// Slowness must not multiply traffic. A request goes to an author with the fewest unanswered ones, and
// a late author gets none. Its requests stay while it completes older ones, and for longer while
// executors or verifiers report a queue.
//
// While clients send many copies, a transaction goes first to the home of its account, an author on which
// all gateways agree and which drops the copies.
package routing

import (
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/trace"
)

// Transaction is one transaction on its way to a block. The router retries it until Finish.
type Transaction struct {
	Raw       protocol.RawTransaction
	Account   uint64
	ArrivedAt time.Time
	// ShouldRetry is called before each retry. If it returns false, the router drops the transaction.
	ShouldRetry    func() bool
	isFinished     bool
	homeRetryCount int
	// homeWaitStartedAt is when the retry delay of a home first held the transaction, or zero.
	homeWaitStartedAt time.Time
}

// Finish ends the routing of t, because a sealed block contains it.
func (t *Transaction) Finish() { t.isFinished = true }

// request is one SubmitRequest.
type request struct {
	id     uint64
	author *author
	// transactions lacks those that have moved to other requests.
	transactions      []*Transaction
	arrivedAt, sentAt time.Time
	wasLinkUp, isHome bool
	// isInWindow is set while the request counts in its author's unansweredCount.
	isInWindow bool

	hasReply bool
	// fingerprints holds the promised batches that are not finalized, and height the last height of the others.
	fingerprints []protocol.Hash
	height       uint64
	// overtakenAt is when a newer request passed the stage that this one waits for, or zero.
	overtakenAt time.Time
	// progressedAt is when the author last got an older request through that stage, or zero.
	progressedAt time.Time
	// hasPenalized is set if the failure of this request counted against its author.
	hasPenalized bool

	// isClosed is set once the request is refused or ordered.
	isClosed  bool
	orderedAt time.Time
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

	// homeQueue holds the new transactions while home is active. Retries use queue.
	home            homeMode
	homeQueue       []*Transaction
	lastHomeFlushAt time.Time
	cancelHomeFlush func()

	lastRequestID uint64
	// unordered holds the requests that wait for a reply or a block, and ordered those that wait for
	// a seal. unordered is in ascending order of id.
	unordered, ordered []*request
	// unsealedBatches holds the batches of finalized blocks above the sealed height, by fingerprint.
	unsealedBatches map[protocol.Hash]orderedBatch
	blockHeight     uint64

	replyStage, orderStage stage
	lastBlindRetryAt       time.Time
	isCheckScheduled       bool
	queueGrace             time.Duration

	replyTimer, orderTimer, sealTimer node.StageTimer
	requestCounter, retryCounter      prometheus.Counter
}

// NewRouter starts a router and connects to collectors.
func NewRouter(env node.Env, committee *protocol.Committee) *Router {
	return newRouter(env, committee, nil)
}

// StartSuccessor starts the router of the next epoch. It keeps the authors of r, whose connections are open.
func (r *Router) StartSuccessor(env node.Env, committee *protocol.Committee) *Router {
	var keys []eddsa.PublicKey
	for _, c := range r.pool.clusters {
		keys = append(keys, c.preferred.key)
	}
	return newRouter(env, committee, keys)
}

func newRouter(env node.Env, committee *protocol.Committee, preferredKeys []eddsa.PublicKey) *Router {
	r := &Router{
		env: env, pool: newAuthorPool(env, committee, preferredKeys),
		pacer: newPacer(&committee.Parameters), cancelFlush: func() {}, cancelHomeFlush: func() {},
		// Replies to an earlier process must not match the requests of this one.
		lastRequestID:   env.Random().Uint64() >> 16,
		unsealedBatches: map[protocol.Hash]orderedBatch{},
		replyStage:      stage{median: initialReplyDuration},
		orderStage:      stage{median: initialOrderDuration},
		replyTimer:      node.NewStageTimer(env, "gateway_arrival_to_batch"),
		orderTimer:      node.NewStageTimer(env, "gateway_arrival_to_ordered"),
		sealTimer:       node.NewStageTimer(env, "gateway_ordered_to_sealed"),
		requestCounter:  node.NewCounter(env, "remint_gateway_requests_total", "Groups of transactions sent to collectors."),
		retryCounter:    node.NewCounter(env, "remint_gateway_rerouted_total", "Transactions resubmitted after a collector refused or failed."),
	}
	node.Handle(env, r.handleReply, peer.Collector)
	return r
}

// Route sends transactions to collectors. The caller bounds the number of unfinished ones.
func (r *Router) Route(transactions ...*Transaction) {
	if r.home.isActive(r.env.Now()) {
		r.homeQueue = append(r.homeQueue, transactions...)
	} else {
		r.queue = append(r.queue, transactions...)
	}
	r.flushQueue()
}

// ListUnfinished returns the transactions that the router holds, for the router of the next epoch.
func (r *Router) ListUnfinished() []*Transaction {
	var transactions []*Transaction
	for _, q := range r.ordered {
		transactions = append(transactions, q.transactions...)
	}
	for _, q := range r.unordered {
		if !q.isClosed {
			transactions = append(transactions, q.transactions...)
		}
	}
	return slices.DeleteFunc(slices.Concat(transactions, r.queue, r.homeQueue), func(t *Transaction) bool { return t.isFinished })
}

// SetQueueTime lengthens the timeouts of requests by twice the time that new work waits in the network.
func (r *Router) SetQueueTime(queueTime time.Duration) {
	r.queueGrace = min(2*queueTime, maxQueueGrace)
}

func (r *Router) flushQueue() {
	r.flushHomeQueue()
	r.cancelFlush()
	for len(r.queue) > 0 {
		if delay := r.pacer.getDelay(r.env.Now(), len(r.queue)); delay > 0 {
			r.cancelFlush = r.env.After(delay, r.flushQueue)
			return
		}
		a := r.pool.pickAuthor()
		if a == nil {
			r.cancelFlush = r.env.After(minFlushInterval, r.flushQueue)
			return
		}
		count := min(len(r.queue), r.pacer.batchSize)
		r.sendRequest(a, slices.Clone(r.queue[:count]), false)
		r.pacer.lastFlushAt = r.env.Now()
		clear(r.queue[:count])
		r.queue = r.queue[count:]
	}
}

func (r *Router) sendRequest(a *author, transactions []*Transaction, isHome bool) {
	if transactions = slices.DeleteFunc(transactions, func(t *Transaction) bool { return t.isFinished }); len(transactions) == 0 {
		return
	}
	r.lastRequestID++
	message := &protocol.SubmitRequest{RequestID: r.lastRequestID, Transactions: make([]protocol.RawTransaction, len(transactions)), IsHome: isHome}
	for index, transaction := range transactions {
		message.Transactions[index] = transaction.Raw
	}
	r.env.Send(message, a.id)
	r.requestCounter.Inc()
	a.unansweredCount++
	r.unordered = append(r.unordered, &request{
		id: r.lastRequestID, author: a, transactions: transactions, isInWindow: true, isHome: isHome,
		arrivedAt: transactions[0].ArrivedAt, sentAt: r.env.Now(), wasLinkUp: r.env.GetLink(a.id).Up,
	})
	r.scheduleCheck()
}

func (r *Router) handleReply(sender peer.ID, reply *protocol.SubmitReply) {
	a := r.pool.authors[sender.Index]
	r.pool.recordReply(a, reply)
	index, found := slices.BinarySearchFunc(r.unordered, reply.RequestID, compareID)
	if !found || r.unordered[index].author != a || r.unordered[index].isClosed {
		return
	}
	q, now := r.unordered[index], r.env.Now()
	q.releaseWindow()
	r.retryAtHome(q, reply)
	switch {
	case reply.Refused:
		q.isClosed = true
		// A refusal in place of a batch is backpressure. After a batch, it reports a lost one.
		if q.hasReply {
			r.failRequest(q)
		} else {
			r.requeueTransactions(q, 0)
		}
	case !q.hasReply:
		if reply.ExcessCount == 0 {
			a.window = min(a.window+1, maxWindow)
		}
		r.requeueTransactions(q, max(len(q.transactions)-reply.ExcessCount, 0))
		q.revokePenalty()
		r.pool.recordExcessDelay(a, now.Sub(q.sentAt)-2*r.replyStage.median)
		a.recordReplyDuration(now.Sub(q.sentAt))
		r.recordPass(&r.replyStage, q, now)
		q.hasReply, q.fingerprints, q.overtakenAt = true, reply.Fingerprints, time.Time{}
		if q.isHome {
			r.home.recordShare(reply.CopyPercent, now)
		}
		r.replyTimer.Observe(now.Sub(q.arrivedAt))
		r.matchBatch(q)
	}
	r.flushQueue()
}

// HandleBlock notes the batches of a finalized block. It ignores a height that it has passed.
func (r *Router) HandleBlock(block *protocol.Block) {
	if block.Header.Height <= r.blockHeight {
		return
	}
	r.blockHeight = block.Header.Height
	r.pacer.recordBlock(&block.Header)
	// A home may answer a later request with one of these batches.
	if len(r.unordered) == 0 && !r.home.isActive(r.env.Now()) {
		return
	}
	for _, header := range block.Payload.Batches {
		r.unsealedBatches[header.ComputeFingerprint()] = orderedBatch{author: header.Author, height: block.Header.Height}
	}
	for _, q := range r.unordered {
		r.matchBatch(q)
	}
}

// matchBatch moves q to ordered once the batches that its author promised are finalized.
func (r *Router) matchBatch(q *request) {
	if q.isClosed {
		return
	}
	q.fingerprints = slices.DeleteFunc(q.fingerprints, func(fingerprint protocol.Hash) bool {
		batch, found := r.unsealedBatches[fingerprint]
		if found = found && batch.author == q.author.id.Index; found {
			q.height = max(q.height, batch.height)
		}
		return found
	})
	if len(q.fingerprints) > 0 || q.height == 0 {
		return
	}
	q.isClosed, q.orderedAt = true, r.env.Now()
	q.author.lastOrderedID, q.author.refusingSince = max(q.author.lastOrderedID, q.id), time.Time{}
	r.recordPass(&r.orderStage, q, q.orderedAt)
	if q.orderedAt.Sub(q.sentAt) < r.orderStage.median+maxReordering {
		q.revokePenalty()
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
		r.failRequest(q)
		return true
	})
	maps.DeleteFunc(r.unsealedBatches, func(_ protocol.Hash, batch orderedBatch) bool { return batch.height <= height })
	r.flushQueue()
}
