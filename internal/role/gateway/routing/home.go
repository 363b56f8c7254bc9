package routing

import (
	"math/bits"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// maxHomeCount homes close about targetBatchRate batches per second together.
	maxHomeCount = 6
	// Home routing applies for homeDuration after at least minCopyPercent of a sample of minCopySample transactions
	// were copies. It costs most other transactions a wide-area delay (journal/copies.md).
	homeDuration   = 5 * time.Second
	minCopyPercent = 20
	minCopySample  = 256
	// maxHomeRetries retry delays cover the time in which the copies from other regions arrive.
	maxHomeRetries = 2
)

// homeMode decides when transactions go to their homes. Sealed copies start it. It then leaves none, so the
// share that homes report sustains it. All gateways see both alike.
type homeMode struct {
	// The counts of the current sample of sealed transactions.
	copyCount, totalCount int
	lastCopiesAt          time.Time
}

func (m *homeMode) recordShare(copyPercent int, now time.Time) {
	if copyPercent >= minCopyPercent {
		m.lastCopiesAt = now
	}
}

func (m *homeMode) isActive(now time.Time) bool { return now.Sub(m.lastCopiesAt).Abs() < homeDuration }

// RecordOutcomes notes the share of copies in a sealed block.
func (r *Router) RecordOutcomes(effects []protocol.ChunkEffects) {
	m := &r.home
	for index := range effects {
		for _, outcome := range effects[index].Outcomes {
			if m.totalCount++; outcome.Reason == protocol.CodeNonceUsed {
				m.copyCount++
			}
		}
	}
	if m.totalCount >= minCopySample {
		m.recordShare(100*m.copyCount/m.totalCount, r.env.Now())
		m.copyCount, m.totalCount = 0, 0
	}
}

// getHomeIndex spreads consecutive accounts evenly, by Fibonacci hashing.
func (p *authorPool) getHomeIndex(account uint64) uint64 {
	index, _ := bits.Mul64(account*0x9e3779b97f4a7c15, uint64(p.countHomes()))
	return index
}

func (p *authorPool) countHomes() int { return min(len(p.homeCandidates), maxHomeCount) }

// findHome returns the first usable candidate for the home with index, or nil. The candidates are the first members
// of the clusters, in an order that depends only on the registry. Only recent faults exclude one, so that
// gateways agree again soon after.
func (p *authorPool) findHome(index int) *author {
	now := p.env.Now()
	for offset := range p.homeCandidates {
		a := p.homeCandidates[(index*len(p.homeCandidates)/p.countHomes()+offset)%len(p.homeCandidates)]
		if a.canBeHome(now) && !now.Before(a.cluster.penaltyUntil) && p.env.GetLink(a.id).Up && a.hasRecentReply(now) {
			return a
		}
	}
	return nil
}

// canBeHome is canAcceptRequest without the effects of a refusal for lack of credit, for which transactions wait.
func (a author) canBeHome(now time.Time) bool {
	a.retryAt, a.window = a.retryAt.Add(-minRetryDelay), maxWindow
	return a.canAcceptRequest(now)
}

// retryAtHome moves the transactions that reply refuses from q to homeQueue, and clears its ExcessCount. Another
// gateway has probably paid for them by the retry, and another author would order them twice. A home that
// refuses a transaction more often is excluded for maxRetryDelay instead.
func (r *Router) retryAtHome(q *request, reply *protocol.SubmitReply) {
	if !q.isHome || q.hasReply {
		return
	}
	refused := q.transactions
	if !reply.Refused {
		refused = refused[max(len(refused)-reply.ExcessCount, 0):]
	}
	for _, transaction := range refused {
		if transaction.homeRetryCount++; transaction.homeRetryCount > maxHomeRetries {
			q.author.retryAt = r.env.Now().Add(maxRetryDelay)
			return
		}
	}
	r.homeQueue = slices.Concat(refused, r.homeQueue)
	q.transactions, reply.ExcessCount = q.transactions[:len(q.transactions)-len(refused)], 0
}

// probeHomes probes the candidates that probeAuthors omits.
func (p *authorPool) probeHomes() {
	var recipients []peer.ID
	for _, a := range p.homeCandidates {
		if a != a.cluster.preferred {
			recipients = append(recipients, a.id)
		}
	}
	p.env.Send(&protocol.SubmitRequest{}, recipients...)
}

// flushHomeQueue sends each transaction of homeQueue to its home. Those without a usable one move to queue.
func (r *Router) flushHomeQueue() {
	r.cancelHomeFlush()
	if len(r.homeQueue) == 0 {
		return
	}
	// The home waits for the requests of other gateways too, so this wait is shorter than that of the pacer.
	interval := r.pacer.batchInterval / 2
	if delay := interval - r.env.Now().Sub(r.lastHomeFlushAt).Abs(); delay > 0 {
		r.cancelHomeFlush = r.env.After(delay, r.flushQueue)
		return
	}
	var groups [maxHomeCount][]*Transaction
	for _, transaction := range r.homeQueue {
		index := r.pool.getHomeIndex(transaction.Account)
		groups[index] = append(groups[index], transaction)
	}
	r.homeQueue, r.lastHomeFlushAt = nil, r.env.Now()
	for index, group := range groups {
		for part := range slices.Chunk(group, r.pacer.batchSize) {
			switch a := r.pool.findHome(index); {
			case a == nil:
				r.queue = append(r.queue, part...)
			case r.env.Now().Before(a.retryAt):
				r.waitForHome(a, part)
			default:
				r.sendRequest(a, part, true)
			}
		}
	}
	if len(r.homeQueue) > 0 {
		r.cancelHomeFlush = r.env.After(interval, r.flushQueue)
	}
}

// waitForHome returns transactions to homeQueue during the retry delay of a. Unrequested refusals can renew that
// delay without end, so after maxRetryDelay it penalizes a and moves transactions to queue.
func (r *Router) waitForHome(a *author, transactions []*Transaction) {
	now := r.env.Now()
	for _, transaction := range transactions {
		if transaction.homeWaitStartedAt.IsZero() {
			transaction.homeWaitStartedAt = now
		}
		if now.Sub(transaction.homeWaitStartedAt).Abs() >= maxRetryDelay {
			r.pool.penalize(a)
			r.queue = append(r.queue, transactions...)
			return
		}
	}
	r.homeQueue = append(r.homeQueue, transactions...)
}
