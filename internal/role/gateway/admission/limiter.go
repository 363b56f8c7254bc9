package admission

import (
	"container/list"
	"math"
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	// UpdateInterval is the longest time between two calls of Limiter.Update.
	UpdateInterval = 50 * time.Millisecond
	// congestionTime is the wait that shows a backlog, in the pipeline or in the queue. In overload, it is the
	// timeout of the queue.
	congestionTime = 500 * time.Millisecond
	// maxWait bounds the target wait and the time in the queue, however long a stall lasts.
	maxWait = 5 * time.Second
	// Each verifier adds batchRatePerVerifier batches per second to Config.AssumedRate. Six gateways then assume
	// about what verifiers with one core each can check.
	batchRatePerVerifier = 1.0 / 16
)

// Config configures a Limiter.
type Config struct {
	// Window bounds the transactions in flight, and those in the queue.
	Window int
	// BatchSize is the number of transactions in a full batch. Any network seals one batch per second.
	BatchSize int
	// AssumedRate is the transactions per second that the gateway expects to get sealed, until a long wait
	// shows otherwise. A step up to it is not delayed, although its first seal comes a whole wait later.
	AssumedRate   float64
	BlockInterval time.Duration
}

// MakeConfig returns the Config of the epoch of committee.
func MakeConfig(committee *protocol.Committee) Config {
	parameters := &committee.Parameters
	return Config{
		Window:        int(min(parameters.WindowTransactions, math.MaxInt32)),
		BatchSize:     parameters.ChunkTransactions,
		AssumedRate:   batchRatePerVerifier * float64(len(committee.Verifiers)*parameters.ChunkTransactions),
		BlockInterval: time.Duration(parameters.BlockIntervalMs) * time.Millisecond,
	}
}

// group stands for count transactions that were admitted together.
type group struct {
	admittedAt time.Time
	count      int
	// ownTotal and networkTotal are the totals of the Limiter at admittedAt, and backlogAge was its age.
	ownTotal, networkTotal int
	backlogAge             time.Duration
	// queueAge is that of the Limiter at admittedAt.
	queueAge time.Duration
}

// Limiter admits, queues and refuses transactions. It is not safe for concurrent use.
type Limiter struct {
	config    Config
	estimator estimator
	trend     trend
	queue     fairQueue

	// groups counts the transactions in flight as if they were sealed in the order of their admission. A lost
	// one therefore changes the measured waits by only the time between two admissions.
	groups        []group
	inFlightCount int
	clientCounts  clientCounts
	// ownTotal and networkTotal count the sealed transactions of this gateway and of all.
	ownTotal, networkTotal int
	// completedCount and sealedCount are the parts of them since the last Update.
	completedCount, sealedCount int
	unsealedCount               int

	// queueAge is that of the oldest queued transaction at trimmedAt.
	queueAge time.Duration
	// paceCredit is the number of transactions that the pace of an overload allows at pacedAt.
	paceCredit float64
	// Each of these is the last time of its event.
	updatedAt, sampledAt, pacedAt, trimmedAt, refutedAt, atRiskAt, overloadedAt time.Time
}

// NewLimiter returns a limiter without transactions.
func NewLimiter(config Config) *Limiter {
	l := &Limiter{}
	l.SetConfig(config)
	l.estimator.latency = l.estimator.getMaxLatency()
	l.clientCounts = clientCounts{}
	l.queue.clients = map[string]*list.Element{}
	return l
}

// SetConfig replaces the Config, at the start of an epoch.
func (l *Limiter) SetConfig(config Config) {
	l.config = config
	l.estimator.minLatency = 2 * config.BlockInterval
}

// Submit decides on the transactions of request, before it returns or in later calls of Submit and Update.
func (l *Limiter) Submit(now time.Time, request Request) {
	if request.Count == 0 {
		return
	}
	queued := &queuedRequest{Request: request, arrivedAt: now, weight: request.getWeight(0)}
	l.trend.recordArrivals(request.Count * queued.weight)
	// A client below its share enters a full queue, which the next Update trims.
	share := l.config.Window / (len(l.queue.clients) + 1)
	freeCount := max(l.config.Window-l.queue.count, share-l.queue.countQueued(request.Client), 0)
	if request.Count > freeCount {
		queued.takenCount = request.Count - freeCount
		l.refuseTaken(now, queued)
	}
	if queued.takenCount < request.Count {
		l.queue.push(queued, l.estimator.isNewestFirst)
		l.admitQueued(now)
	}
}

// RecordSeal notes a sealed block of transactionCount transactions from all gateways.
func (l *Limiter) RecordSeal(transactionCount int) {
	l.networkTotal += transactionCount
	l.sealedCount += transactionCount
}

// Complete releases one admitted transaction of client that was sealed. It takes effect in the next Update.
func (l *Limiter) Complete(client string) {
	l.clientCounts.add(client, -1)
	l.completedCount++
}

// Cancel releases one admitted transaction of client that did not pass through the pipeline itself.
func (l *Limiter) Cancel(client string) {
	l.clientCounts.add(client, -1)
	l.inFlightCount--
	l.paceCredit++
	l.trend.recordArrivals(-1)
	last := &l.groups[len(l.groups)-1]
	last.count--
	if last.count == 0 {
		l.groups = l.groups[:len(l.groups)-1]
	}
}

// SetUnsealedCount notes the transactions from all gateways that are ordered but not sealed.
func (l *Limiter) SetUnsealedCount(count int) { l.unsealedCount = count }

// Update applies the calls of Complete, and admits and refuses queued transactions.
func (l *Limiter) Update(now time.Time) {
	elapsed, completedCount := now.Sub(l.updatedAt).Abs(), l.completedCount
	if completedCount > 0 {
		l.recordCompletions(now)
	}
	l.estimator.recordSeals(elapsed, l.sealedCount, l.getOldestWait(now))
	l.trend.recordSeals(now, elapsed, completedCount, &l.estimator)
	l.updatedAt, l.sealedCount = now, 0
	if l.isAssumedRateRefuted(now) {
		l.refutedAt = now
	}
	l.admitQueued(now)
	if !isWithin(l.trimmedAt, now, UpdateInterval/2) {
		l.trimmedAt = now
		l.admitBelowShare(now)
		l.enforceDeadline(now)
	}
}

func (l *Limiter) recordCompletions(now time.Time) {
	l.ownTotal += l.completedCount
	l.inFlightCount -= l.completedCount
	oldest := l.groups[0]
	// The completed transactions were admitted within admissionTime after oldest.
	var admissionTime time.Duration
	for count := l.completedCount; count > 0; {
		first := &l.groups[0]
		admissionTime = first.admittedAt.Sub(oldest.admittedAt)
		count, first.count = count-first.count, first.count-count
		if first.count <= 0 {
			l.groups = l.groups[1:]
		}
	}
	wait := now.Sub(oldest.admittedAt)
	if wait > 0 {
		l.estimator.recordSample(sample{
			wait: wait, interval: max(wait, oldest.backlogAge+admissionTime),
			ownCount: l.ownTotal - oldest.ownTotal, networkCount: l.networkTotal - oldest.networkTotal,
		}, l.completedCount, now.Sub(l.sampledAt).Abs())
		l.sampledAt = now
	}
	l.completedCount = 0
}

func (l *Limiter) admitQueued(now time.Time) {
	budget := l.GetLimit(now) - l.inFlightCount
	if l.estimator.isOverloaded {
		l.paceCredit -= float64(l.admitRequests(now, min(budget, l.refillPaceCredit(now)), math.MaxInt))
	} else {
		l.admitRequests(now, budget, math.MaxInt)
	}
}

// admitBelowShare lets the clients below their share exceed the limit (I14). Turns in the queue do not protect them
// from a client whose transactions stay in flight for long, because those free no slots.
func (l *Limiter) admitBelowShare(now time.Time) {
	limit := l.GetLimit(now)
	if l.inFlightCount < limit || l.queue.count == 0 {
		return
	}
	share := computeShare(l.queue.listDemands(l.clientCounts), limit)
	budget := min(limit-l.clientCounts.sumUpTo(share), l.config.Window-l.inFlightCount)
	l.admitRequests(now, budget, share)
}

// admitRequests admits queued transactions of the clients with less than share in flight, until their weight has
// reached budget. It returns that weight.
func (l *Limiter) admitRequests(now time.Time, budget, share int) int {
	requests, weight := l.queue.take(budget, l.estimator.isNewestFirst, l.clientCounts, share)
	if weight == 0 {
		return 0
	}
	l.groups = append(l.groups, group{
		admittedAt: now, count: weight, ownTotal: l.ownTotal, networkTotal: l.networkTotal, backlogAge: l.getAge(now), queueAge: l.queueAge,
	})
	l.inFlightCount += weight
	for _, request := range requests {
		start := request.decidedCount
		request.decidedCount = request.takenCount
		request.Admit(start, request.takenCount)
	}
	return weight
}

// getAge returns the time for which the oldest transaction has been in flight.
func (l *Limiter) getAge(now time.Time) time.Duration {
	if len(l.groups) == 0 {
		return 0
	}
	return max(now.Sub(l.groups[0].admittedAt), 0)
}

// getOldestWait returns getAge plus the longest time in the queue, of that transaction or of a queued one.
func (l *Limiter) getOldestWait(now time.Time) time.Duration {
	if len(l.groups) == 0 {
		return l.queueAge
	}
	return l.getAge(now) + max(l.queueAge, l.groups[0].queueAge)
}

// CountInFlight returns the number of admitted transactions that are not released.
func (l *Limiter) CountInFlight() int { return l.inFlightCount }

// CountQueued returns the number of transactions that wait for admission.
func (l *Limiter) CountQueued() int { return l.queue.count }

// GetQueueTime returns the time that the backlog adds to the wait of a new transaction.
func (l *Limiter) GetQueueTime(now time.Time) time.Duration {
	return max(l.getAge(now)-l.estimator.latency, 0) + computeDuration(l.queue.weight, l.estimateCapacity(now))
}

// isWithin reports whether event is less than duration from now. The clock may have jumped back.
func isWithin(event, now time.Time, duration time.Duration) bool {
	return now.Sub(event).Abs() < duration
}
