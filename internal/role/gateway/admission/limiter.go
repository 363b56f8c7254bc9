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
	// boundedWait is the time in the queue and in the pipeline within which a full pipeline should seal what is admitted.
	boundedWait = minTargetWait + congestionTime
	// maxWait bounds the target wait and the time in the queue, however long a stall lasts.
	maxWait = 5 * time.Second
	// probeInterval is the period at which an overloaded gateway measures the latency.
	probeInterval = 10 * time.Second
	// In overload, transactions are admitted at no more than pacingGain times the measured rate.
	pacingGain = 1.25
	// Each verifier adds batchRatePerVerifier batches per second to Config.AssumedRate. Six gateways then assume
	// about what verifiers with one core each can check.
	batchRatePerVerifier = 1.0 / 16
	// verifierBatchRate is about the batches per second that one core checks, and so what the smallest network seals.
	verifierBatchRate = 10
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

	// queueAge is that of the oldest queued transaction at trimmedAt. It keeps the newest first until the oldest are
	// refused or the backlog is gone.
	queueAge time.Duration
	// paceCredit is the number of transactions that the pace of an overload allows at pacedAt.
	paceCredit float64
	// Each of these is the last time of its event.
	updatedAt, sampledAt, pacedAt, trimmedAt, targetMissedAt, refusedAt, stalledAt time.Time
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
	queued := &queuedRequest{Request: request, arrivedAt: now}
	// A client below its share enters a full queue, which the next Update trims.
	share := l.config.Window / (len(l.queue.clients) + 1)
	freeCount := max(l.config.Window-l.queue.count, share-l.queue.countQueued(request.Client), 0)
	if request.Count > freeCount {
		queued.takenCount = request.Count - freeCount
		l.refuseTaken(now, queued, l.queue.count)
	}
	if queued.takenCount < request.Count {
		l.queue.push(queued, l.isNewestFirst(now))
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
	last := &l.groups[len(l.groups)-1]
	last.count--
	if last.count == 0 {
		l.groups = l.groups[:len(l.groups)-1]
	}
}

// Update applies the calls of Complete, and admits and refuses queued transactions.
func (l *Limiter) Update(now time.Time) {
	l.estimator.isRefusalLikely = l.isNewestFirst(now)
	if l.completedCount > 0 {
		l.recordCompletions(now)
	}
	l.estimator.recordSeals(now.Sub(l.updatedAt).Abs(), l.sealedCount, l.getAge(now), l.getQueueDelay())
	if l.isOverloaded(now) {
		l.estimator.forgetStall()
	}
	if l.estimator.getStallTime() >= minStallTime {
		l.stalledAt = now
	}
	l.updatedAt, l.sealedCount = now, 0
	if l.getAge(now) > l.estimator.getTargetWait() {
		l.targetMissedAt = now
	}
	l.admitQueued(now)
	if now.Sub(l.trimmedAt).Abs() >= UpdateInterval/2 {
		l.trimmedAt = now
		l.admitBelowShare(now)
		l.trimQueue(now)
	}
}

func (l *Limiter) recordCompletions(now time.Time) {
	l.ownTotal += l.completedCount
	l.inFlightCount -= l.completedCount
	oldest := l.groups[0]
	wait := now.Sub(oldest.admittedAt)
	if wait > 0 {
		l.estimator.recordSample(sample{
			wait: wait, interval: max(wait, oldest.backlogAge),
			ownCount: l.ownTotal - oldest.ownTotal, networkCount: l.networkTotal - oldest.networkTotal,
		}, l.completedCount, now.Sub(l.sampledAt).Abs())
		l.sampledAt = now
	}
	for l.completedCount > 0 {
		count := min(l.completedCount, l.groups[0].count)
		l.completedCount -= count
		l.groups[0].count -= count
		if l.groups[0].count == 0 {
			l.groups = l.groups[1:]
		}
	}
}

func (l *Limiter) admitQueued(now time.Time) {
	budget := l.GetLimit(now) - l.inFlightCount
	if l.isOverloaded(now) && l.estimator.lastWait > l.estimator.latency+congestionTime/2 {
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
	requests, weight := l.queue.take(budget, l.isNewestFirst(now), l.clientCounts, share)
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

// refillPaceCredit returns how many transactions may be admitted now. The slots of a large seal, filled at
// once, would become one large block, which leaves each stage idle while it is in another.
func (l *Limiter) refillPaceCredit(now time.Time) int {
	rate := pacingGain * l.getMeasuredRate()
	l.paceCredit = min(l.paceCredit+rate*now.Sub(l.pacedAt).Abs().Seconds(), 2*rate*UpdateInterval.Seconds()+1)
	l.pacedAt = now
	return int(l.paceCredit)
}

// trimQueue refuses what the queue should no longer hold. The first refusal starts an overload.
func (l *Limiter) trimQueue(now time.Time) {
	timeout, maxCount := maxWait, l.config.Window
	// Without congestion, the limit is about to rise.
	if l.isOverloaded(now) || l.isCongested(now) {
		// The measured rate follows a rising capacity one latency late.
		timeout = min(max(l.estimator.getTargetWait(), minTargetWait)+l.estimator.latency, maxWait)
		maxCount = l.countSealedIn(timeout, l.getQueueRate(now, l.refusedAt))
	}
	// Only a rising seal rate justifies a longer wait. Otherwise the slots that other gateways free by refusing would go to
	// the requests that this one has passed over for the longest time.
	if l.estimator.isWaitBounded() && l.isCongested(now) && !l.estimator.isRateRising() {
		timeout = max(boundedWait-max(l.estimator.getBaseTargetWait(), l.getAge(now)), congestionTime)
	}
	if l.isOverloaded(now) {
		timeout = congestionTime
	}
	requests := l.queue.trim(now.Add(-timeout), l.config.Window)
	excess, backlogCount := l.queue.trimExcess(maxCount)
	for _, request := range append(requests, excess...) {
		l.refuseTaken(now, request, backlogCount)
	}
	l.queueAge = l.queue.getAge(now)
}

// refuseTaken refuses the undecided transactions of request that have left the queue. They may return after the time
// that backlogCount transactions take.
func (l *Limiter) refuseTaken(now time.Time, request *queuedRequest, backlogCount int) {
	l.refusedAt = now
	start := request.decidedCount
	request.decidedCount = request.takenCount
	request.Refuse(start, request.takenCount, min(l.estimateQueueTime(now, backlogCount), maxWait))
}

// getAge returns the time for which the oldest transaction has been in flight.
func (l *Limiter) getAge(now time.Time) time.Duration {
	if len(l.groups) == 0 {
		return 0
	}
	return max(now.Sub(l.groups[0].admittedAt), 0)
}

// getQueueDelay returns the longest time that a transaction in the queue or the oldest in flight has been queued.
func (l *Limiter) getQueueDelay() time.Duration {
	if len(l.groups) == 0 {
		return l.queueAge
	}
	return max(l.queueAge, l.groups[0].queueAge)
}

// getRate returns the measured rate, or Config.AssumedRate if that is higher and refutedAt is not recent. A missed
// target refutes it for the limit, but only a refusal does for the queue: a cold pipeline is slow at first.
func (l *Limiter) getRate(now, refutedAt time.Time) float64 {
	if now.Sub(refutedAt).Abs() < memory {
		return l.getMeasuredRate()
	}
	return max(l.getMeasuredRate(), l.config.AssumedRate)
}

// getQueueRate is getRate for the length of the queue. A stall hides a capacity that the gateway has not measured yet.
func (l *Limiter) getQueueRate(now, refutedAt time.Time) float64 {
	rate := l.getRate(now, refutedAt)
	if now.Sub(l.stalledAt).Abs() < maxWait && now.Sub(l.refusedAt).Abs() >= memory {
		return max(rate, verifierBatchRate*float64(l.config.BatchSize))
	}
	return rate
}

func (l *Limiter) getMeasuredRate() float64 {
	return max(l.estimator.rate, float64(l.config.BatchSize))
}

// estimateQueueTime returns the time in which count queued transactions would be admitted.
func (l *Limiter) estimateQueueTime(now time.Time, count int) time.Duration {
	return time.Duration(float64(count) / l.getQueueRate(now, l.targetMissedAt) * float64(time.Second))
}

// isCongested reports whether the pipeline has a backlog of congestionTime.
func (l *Limiter) isCongested(now time.Time) bool {
	return l.getAge(now) > l.estimator.latency+congestionTime
}

// isOverloaded reports whether the last refusal is recent. A slight overload has intervals without any.
func (l *Limiter) isOverloaded(now time.Time) bool {
	return now.Sub(l.refusedAt).Abs() < memory/2
}

// isNewestFirst reports whether refusals are likely. The time that it takes to confirm an overload then adds to no
// admitted transaction's wait.
func (l *Limiter) isNewestFirst(now time.Time) bool {
	// The limit needs more than a round trip to follow a step, and the backlog of a stall is no overload.
	maxQueueTime := max(congestionTime/2, l.estimator.latency*5/4+l.estimator.getStallTime())
	isOldestLate := l.estimator.isWaitBounded() && l.queueAge > 2*UpdateInterval && l.queueAge+l.getAge(now) > minTargetWait
	return l.isOverloaded(now) || isOldestLate || l.estimateQueueTime(now, l.queue.count) > maxQueueTime ||
		l.queueAge > maxQueueTime+l.estimator.latency
}

// countSealedIn returns the number of transactions that rate seals in duration, up to Config.Window.
func (l *Limiter) countSealedIn(duration time.Duration, rate float64) int {
	return int(min(rate*duration.Seconds(), float64(l.config.Window)))
}

// isProbing reports whether the backlog is being halved, to measure the latency. A full pipeline hides a rise of it,
// which would keep the limit below the capacity. All gateways probe at the same times, because they share the backlog.
func (l *Limiter) isProbing(now time.Time) bool {
	wait := l.estimator.lastWait
	isDue := now.Sub(now.Truncate(probeInterval)) < min(wait/2, wait-l.estimator.minLatency, maxWait/2)
	return isDue && l.isOverloaded(now) && wait > l.estimator.latency+congestionTime
}

// GetLimit returns the limit on the transactions in flight.
func (l *Limiter) GetLimit(now time.Time) int {
	limit := l.countSealedIn(l.estimator.getBaseTargetWait(), l.getRate(now, l.targetMissedAt))
	if !l.estimator.isWaitBounded() {
		limit = max(limit, l.countSealedIn(l.estimator.getTargetWait(), l.getMeasuredRate()))
	}
	// Far above the limit, a probe would only halve the shares of the clients below theirs.
	if l.isProbing(now) && l.inFlightCount < 2*limit {
		return limit / 2
	}
	return limit
}

// CountInFlight returns the number of admitted transactions that are not released.
func (l *Limiter) CountInFlight() int { return l.inFlightCount }

// CountQueued returns the number of transactions that wait for admission.
func (l *Limiter) CountQueued() int { return l.queue.count }

// GetQueueTime returns the time that the backlog adds to the wait of a new transaction.
func (l *Limiter) GetQueueTime(now time.Time) time.Duration {
	return max(l.getAge(now)-l.estimator.latency, 0) + l.estimateQueueTime(now, l.queue.count)
}
