package admission

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// SignalInterval is the time between two calls of Limiter.ApplySignal.
const SignalInterval = 50 * time.Millisecond

// Config configures a Limiter.
type Config struct {
	// Window bounds the transactions in flight.
	Window int
	// BatchSize is the number of transactions in a full batch. A smaller backlog starts no overload.
	BatchSize     int
	BlockInterval time.Duration
}

// MakeConfig returns the Config of an epoch with parameters.
func MakeConfig(parameters *protocol.Parameters) Config {
	return Config{
		Window: int(min(parameters.WindowTransactions, math.MaxInt32)), BatchSize: parameters.ChunkTransactions,
		BlockInterval: time.Duration(parameters.BlockIntervalMs) * time.Millisecond,
	}
}

// Limiter counts transactions from admission to answer. It is not safe for concurrent use.
type Limiter struct {
	controller
	random   *rand.Rand
	inFlight backlog
	tokens   tokenBucket
	// clients holds those with transactions in flight.
	clients map[string]*clientState
	// deferred holds the undecided requests, oldest first, which have deferredCount transactions.
	deferred      []request
	deferredCount int
}

type clientState struct {
	inFlightCount int
	tokens        tokenBucket
}

type request struct {
	client    string
	count     int
	arrivedAt time.Time
	decide    func(Ticket)
}

// Ticket stands for the admitted transactions of one submission.
type Ticket struct {
	// FirstIndex is the index of the first of Count, from which the rest follow and wrap around. With a
	// prefix, gateways that get the same request would order the same transactions.
	FirstIndex, Count int
	client            string
}

// NewLimiter returns a limiter without transactions.
func NewLimiter(config Config, random *rand.Rand) *Limiter {
	return &Limiter{controller: controller{config: config, deferralLimit: math.MaxInt}, random: random, clients: map[string]*clientState{}}
}

// SetConfig replaces the Config, at the start of an epoch.
func (l *Limiter) SetConfig(config Config) { l.config = config }

// Admit decides which of count transactions from client may proceed. It calls decide once, before it
// returns or from a later ApplySignal. The caller then calls Complete or Cancel once for each admitted one.
func (l *Limiter) Admit(now time.Time, client string, count int, decide func(Ticket)) {
	l.deferred = append(l.deferred, request{client, count, now, decide})
	l.deferredCount += count
	l.hasRequest = true
	l.decideRequests(now)
}

// ApplySignal updates the limit, and decides the deferred requests if it can.
func (l *Limiter) ApplySignal(now time.Time, signal Signal) {
	var deferredAge time.Duration
	if len(l.deferred) > 0 {
		deferredAge = now.Sub(l.deferred[0].arrivedAt)
	}
	l.applySignal(now, signal, &l.inFlight, l.deferredCount, deferredAge)
	l.decideRequests(now)
}

// NeedsQueueTime reports whether Signal.QueueTime could soon affect a decision. An idle gateway needs it
// while the Signal's networkBacklog suggests that others overload the network.
func (l *Limiter) NeedsQueueTime(networkBacklog uint64) bool {
	maxNormalBacklog := max(l.config.BatchSize, int(l.latency.recentRate.getRate()*l.getNormalLatency().Seconds()))
	return l.isOverloaded || !l.isLight(l.inFlight.count) || networkBacklog > uint64(maxNormalBacklog)
}

func (l *Limiter) decideRequests(now time.Time) {
	for len(l.deferred) > 0 && (l.inFlight.count < l.deferralLimit || l.inFlight.count+l.deferredCount > l.config.Window) {
		next := l.takeDeferred()
		next.decide(l.issueTicket(now, &next))
	}
}

// takeDeferred removes the oldest request, or the newest if some will probably be refused. The time
// that the detection of an overload takes then adds to no admitted transaction's wait.
func (l *Limiter) takeDeferred() (next request) {
	if lastIndex := len(l.deferred) - 1; l.hasExcess || l.isOverloaded {
		next, l.deferred[lastIndex], l.deferred = l.deferred[lastIndex], request{}, l.deferred[:lastIndex]
	} else {
		next, l.deferred[0], l.deferred = l.deferred[0], request{}, l.deferred[1:]
	}
	l.deferredCount -= next.count
	return next
}

func (l *Limiter) issueTicket(now time.Time, r *request) Ticket {
	share, own := l.computeShare(r.client), l.clients[r.client]
	if own == nil {
		// With a whole share at once, clients that each send one transaction would bypass the bucket.
		own = &clientState{tokens: tokenBucket{count: float64(share / burstDivisor), updatedAt: now}}
	}
	ticket := Ticket{client: r.client, Count: max(min(r.count-l.countShed(own, r.count), l.countUsableSlots(now, own, share)), 0)}
	if ticket.Count < r.count {
		l.hasRefused, ticket.FirstIndex = true, l.random.IntN(r.count)
	}
	if ticket.Count > 0 {
		l.inFlight.addArrival(now, ticket.Count)
		own.inFlightCount += ticket.Count
		l.clients[r.client] = own
		l.tokens.spend(ticket.Count)
		own.tokens.spend(ticket.Count)
	}
	return ticket
}

// countShed returns how many of count transactions the shedder refuses, rounded at random. It spares a
// client that stays below half of the mean number in flight.
func (l *Limiter) countShed(own *clientState, count int) int {
	if l.shedder.refusedShare == 0 || l.inFlight.count <= l.config.BatchSize || 2*(own.inFlightCount+count)*len(l.clients) < l.inFlight.count {
		return 0
	}
	return int(l.shedder.refusedShare*float64(count) + l.random.Float64())
}

// computeShare returns the fair share of client. In overload the shares shrink with the excess over the
// limit, because every refused client turns to another gateway, where it is below its share.
func (l *Limiter) computeShare(client string) int {
	limit, clientCount := l.GetLimit(), len(l.clients)
	if l.clients[client] == nil {
		clientCount++
	}
	share := max(limit/clientCount, 1)
	if l.isOverloaded && l.inFlight.count > limit {
		share = share * limit / l.inFlight.count
	}
	return share
}

// countUsableSlots lets a client below its share exceed the limit, which then stays closed to the
// clients above their share until they have drained.
func (l *Limiter) countUsableSlots(now time.Time, own *clientState, share int) int {
	commonCount, ownCount := l.GetLimit()-l.inFlight.count, share-own.inFlightCount
	if l.isOverloaded {
		commonCount, ownCount = l.tokens.refill(now, commonCount), own.tokens.refill(now, ownCount)
	}
	return min(max(commonCount, ownCount), l.config.Window-l.inFlight.count)
}

// RecordSeal notes a sealed block of transactionCount transactions from all gateways.
func (l *Limiter) RecordSeal(transactionCount int) {
	l.networkCapacity.pendingCount += transactionCount
	l.latency.sustainedRate.pendingCount += transactionCount
}

// Complete releases one transaction of ticket that was sealed.
func (l *Limiter) Complete(ticket Ticket) {
	l.recordCompletion()
	l.inFlight.removeOldest()
	l.releaseClientSlot(ticket.client)
}

// Cancel releases one transaction of ticket that ended without passing through the pipeline.
func (l *Limiter) Cancel(ticket Ticket) {
	l.inFlight.removeNewest()
	l.releaseClientSlot(ticket.client)
}

func (l *Limiter) releaseClientSlot(client string) {
	own := l.clients[client]
	if own.inFlightCount--; own.inFlightCount == 0 {
		delete(l.clients, client)
	}
}

// GetLimit returns the current limit. A quarter of the window is reserved for fair shares.
func (l *Limiter) GetLimit() int {
	maxLimit := l.config.Window - l.config.Window/4
	if !l.isOverloaded {
		return maxLimit
	}
	return min(l.computeLimit(l.getTargetWait()+releaseTime), maxLimit)
}

// CountInFlight returns the number of admitted transactions that are not released.
func (l *Limiter) CountInFlight() int { return l.inFlight.count }

// GetQueueTime returns the latest queue time. In overload, it is at least what the limit allows.
func (l *Limiter) GetQueueTime() time.Duration {
	if l.isOverloaded {
		return max(l.queueTime, allowedQueueTime)
	}
	return l.queueTime
}

// IsOverloaded reports whether the measured limit applies.
func (l *Limiter) IsOverloaded() bool { return l.isOverloaded }
