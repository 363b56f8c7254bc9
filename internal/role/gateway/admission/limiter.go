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
	// congestionTime is the wait that shows a backlog, in the pipeline or in the queue. In an overload, it is the
	// timeout of a retry.
	congestionTime = 500 * time.Millisecond
	// maxWait bounds the transactions in flight to that much work, however long a stall lasts.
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
	// activeTime was that of the meter.
	activeTime time.Duration
	count      int
}

// Limiter admits, queues and refuses transactions. It is not safe for concurrent use.
type Limiter struct {
	config    Config
	estimator estimator
	probe     probe
	queue     fairQueue

	// groups counts the transactions in flight as if they were sealed in the order of their admission. A lost
	// one therefore changes the measured waits by only the time between two admissions.
	groups        []group
	inFlightCount int
	clientCounts  clientCounts
	// completedCount and sealedCount are the sealed transactions of this gateway and of all since the last Update.
	completedCount, sealedCount int
	// arrivalRate is the transactions per second that arrived in about the last UpdateInterval.
	arrivalRate float64

	// queueAge is that of the oldest queued transaction at trimmedAt.
	queueAge time.Duration
	// paceCredit is the number of transactions that the pace allows at pacedAt.
	paceCredit float64
	// Each of these is the last time of its event.
	updatedAt, sampledAt, pacedAt, trimmedAt, refutedAt, overloadedAt time.Time
}

// NewLimiter returns a limiter without transactions.
func NewLimiter(config Config) *Limiter {
	l := &Limiter{estimator: newEstimator()}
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
	l.estimator.recordDemand(request.Count * queued.weight)
	l.arrivalRate += float64(request.Count*queued.weight) / UpdateInterval.Seconds()
	// A client below its share enters a full queue, which the next Update trims.
	share := l.config.Window / (len(l.queue.clients) + 1)
	freeCount := max(l.config.Window-l.queue.count, share-l.queue.countQueued(request.Client), 0)
	if request.Count > freeCount {
		queued.takenCount = request.Count - freeCount
		l.refuseTaken(now, queued)
	}
	if queued.takenCount < request.Count {
		l.queue.push(queued, l.estimator.hasExcess())
		l.admitQueued(now)
	}
}

// RecordSeal notes a sealed block of transactionCount transactions from all gateways.
func (l *Limiter) RecordSeal(transactionCount int) { l.sealedCount += transactionCount }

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
	l.estimator.recordDemand(-1)
	last := &l.groups[len(l.groups)-1]
	last.count--
	if last.count == 0 {
		l.groups = l.groups[:len(l.groups)-1]
	}
}

// SetUnsealedCount notes the transactions from all gateways that are ordered but not sealed, and the weight of this
// gateway's part of them.
func (l *Limiter) SetUnsealedCount(count, ownWeight int) {
	l.estimator.unsealedCount, l.estimator.ownUnsealedCount = count, ownWeight
}

// Update applies the calls of Complete, and admits and refuses queued transactions.
func (l *Limiter) Update(now time.Time) {
	e, elapsed, age := &l.estimator, now.Sub(l.updatedAt).Abs(), l.getAge(now)
	l.arrivalRate *= computeDecay(elapsed, UpdateInterval)
	if l.completedCount > 0 {
		l.recordCompletions(now)
	}
	e.totals.backlogCount = l.inFlightCount + l.queue.weight
	// An idle gateway cannot tell a stall from an idle network, and may be catching up.
	if age > 0 {
		e.recordInterval(min(elapsed, age), l.sealedCount, age)
	}
	if e.totals.backlogCount == 0 {
		e.gap, e.congestedTime = 0, 0
	}
	l.updatedAt, l.sealedCount = now, 0
	if l.isAssumedRateRefuted(now) {
		l.refutedAt = now
	}
	l.admitQueued(now)
	if !isWithin(l.trimmedAt, now, UpdateInterval/2) {
		l.trimmedAt = now
		l.admitBelowShare(now)
		l.updateProbe(now)
		l.updateOverload(now)
	}
}

func (l *Limiter) recordCompletions(now time.Time) {
	l.estimator.totals.ownCount += l.completedCount
	l.inFlightCount -= l.completedCount
	var wait time.Duration
	for count := l.completedCount; count > 0; {
		first := &l.groups[0]
		wait = now.Sub(first.admittedAt)
		count, first.count = count-first.count, first.count-count
		if first.count <= 0 {
			l.groups = l.groups[1:]
		}
	}
	if wait > 0 {
		l.estimator.recordWait(wait, now.Sub(l.sampledAt).Abs())
		l.sampledAt = now
	}
	l.completedCount = 0
}

func (l *Limiter) admitQueued(now time.Time) {
	if l.isPaced() {
		budget := l.refillPaceCredit(now)
		l.paceCredit -= float64(l.admitRequests(now, budget, math.MaxInt))
	} else {
		l.admitRequests(now, l.getTargetCount(now)-l.inFlightCount, math.MaxInt)
	}
}

// admitBelowShare lets the clients below their share exceed the target count (I14). Turns in the queue do not protect them
// from a client whose transactions stay in flight for long, because those free no slots.
func (l *Limiter) admitBelowShare(now time.Time) {
	limit := l.getTargetCount(now)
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
	requests, weight := l.queue.take(budget, l.estimator.hasExcess(), l.getMinArrivalTime(now), l.clientCounts, share)
	if weight == 0 {
		return 0
	}
	l.groups = append(l.groups, group{admittedAt: now, activeTime: l.estimator.totals.activeTime, count: weight})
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
