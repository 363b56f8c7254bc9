package routing

import (
	"math/bits"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	// maxHomeCount homes close about targetBatchRate batches per second together.
	maxHomeCount = 6
	// Home routing applies for homeDuration after minCopyPercent of the recent transactions were copies. It costs
	// most other transactions a wide-area delay (journal/copies.md).
	homeDuration   = 5 * time.Second
	minCopyPercent = 20
	// The share of copies covers about copyMemory blocks, so that the retries of a failover do not start home
	// routing, and must cover at least minCopySample transactions.
	copyMemory    = 16
	minCopySample = 256
	// maxHomeRetries retry delays cover the time in which the copies from other regions arrive.
	maxHomeRetries = 2
)

// homeMode decides when transactions go to their homes. Sealed copies start it. It then leaves none, so the
// share that homes report sustains it. All gateways see both alike.
type homeMode struct {
	// The decaying counts of sealed transactions.
	copyCount, totalCount float64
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
	m.copyCount -= m.copyCount / copyMemory
	m.totalCount -= m.totalCount / copyMemory
	for index := range effects {
		m.totalCount += float64(len(effects[index].Outcomes))
		for _, outcome := range effects[index].Outcomes {
			if outcome.Reason == protocol.CodeNonceUsed {
				m.copyCount++
			}
		}
	}
	if m.totalCount >= minCopySample {
		m.recordShare(int(100*m.copyCount/m.totalCount), r.env.Now())
	}
}

// selectHomes takes for each home the first of its candidates that is connected and not ejected. Their order depends
// only on the registry, so gateways agree again soon after a fault.
func (p *authorPool) selectHomes() {
	p.homes = slices.Clone(p.commonOrder[:min(len(p.commonOrder), maxHomeCount)])
	for homeIndex := range p.homes {
		for index := homeIndex; index < len(p.commonOrder); index += len(p.homes) {
			if !p.isEjected(p.commonOrder[index]) && p.isConnected(p.commonOrder[index]) {
				p.homes[homeIndex] = p.commonOrder[index]
				break
			}
		}
	}
}

// getHomeIndex spreads consecutive accounts evenly, by Fibonacci hashing.
func (p *authorPool) getHomeIndex(account uint64) uint64 {
	index, _ := bits.Mul64(account*0x9e3779b97f4a7c15, uint64(len(p.homes)))
	return index
}

// retryAtHome moves the transactions of q from firstIndex, which its home has refused, to homeQueue. Another gateway
// has probably paid for them by the retry, and another author would order them twice. It leaves them in q if one has
// had maxHomeRetries.
func (r *Router) retryAtHome(q *request, firstIndex int) {
	refused := q.transactions[firstIndex:]
	if slices.ContainsFunc(refused, func(t *Transaction) bool { return t.homeRetryCount >= maxHomeRetries }) {
		return
	}
	for _, transaction := range refused {
		transaction.homeRetryCount++
		transaction.homeRefusedAt = r.env.Now()
	}
	r.homeQueue = append(r.homeQueue, refused...)
	q.transactions = q.transactions[:firstIndex]
}

// flushHomeQueue sends each transaction of homeQueue to its home. Those without a usable one move to queue.
func (r *Router) flushHomeQueue() {
	r.cancelHomeFlush()
	if len(r.homeQueue) == 0 {
		return
	}
	// The home waits for the requests of other gateways too, so this wait is shorter than that of the pacer.
	now, interval := r.env.Now(), r.pacer.scaleInterval(len(r.homeQueue))/2
	delay := interval - now.Sub(r.lastHomeFlushAt).Abs()
	if delay > 0 {
		r.cancelHomeFlush = r.env.After(delay, r.flushQueue)
		return
	}
	var groups [maxHomeCount][]*Transaction
	var waiting []*Transaction
	for _, transaction := range r.homeQueue {
		if now.Sub(transaction.homeRefusedAt).Abs() < protocol.MinRetryDelay {
			waiting = append(waiting, transaction)
		} else {
			index := r.pool.getHomeIndex(transaction.Account)
			groups[index] = append(groups[index], transaction)
		}
	}
	r.homeQueue, r.lastHomeFlushAt = waiting, now
	for index, home := range r.pool.homes {
		for group := groups[index]; len(group) > 0; {
			count, _ := r.pacer.fillRequest(group)
			part := group[:count:count]
			group = group[count:]
			// A lack of credit has the shortest retry delay, and does not concern copies.
			if home.isResponsive() && home.retryAt.Sub(now) <= protocol.MinRetryDelay {
				r.sendRequest(home, part, true)
			} else {
				r.queue = append(r.queue, part...)
			}
		}
	}
	if len(r.homeQueue) > 0 {
		r.cancelHomeFlush = r.env.After(interval, r.flushQueue)
	}
}
