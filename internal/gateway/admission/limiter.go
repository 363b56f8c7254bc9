// Package admission decides how many transactions a gateway keeps in flight (I6).
//
// Capacity is unknown and shared with other gateways, so it is measured. Outside overload the only
// limit is the window: a load step or a short stall is absorbed. Overload begins when the work
// in flight is far more than the measured seal rate explains, and either waits grow steadily although
// sealing is continuous, or they have exceeded what a fault may cause.
// The limit is then that rate times a target wait, which by Little's law holds the wait near the
// target at any capacity. Under that limit, clients get max-min fair shares.
//
// In overload, free slots are released gradually, to a random part of each request. Released at once,
// they would open on all gateways at each seal, which would then order the same copies of a
// transaction, in a burst that becomes one large block and the next burst.
package admission

import (
	"container/list"
	"math/rand/v2"
	"time"
)

const (
	// maxFaultAge is the age of the oldest transaction up to which a fault may explain the backlog.
	maxFaultAge = 4500 * time.Millisecond
	// The wait that the limit aims for is twice the unloaded wait, within these bounds.
	minTargetWait = 3 * time.Second
	maxTargetWait = 10 * time.Second
	// entryMargin is added to the target wait outside overload.
	entryMargin = 2500 * time.Millisecond
	// exitDelay is the time without a refusal that ends overload.
	exitDelay = 3 * time.Second
	// baseLimit is added to the limit, so that it can grow from a rate of 0 and so that the shares of
	// competing gateways converge.
	baseLimit = 128
	// ratePeriod is how long a rate sample counts, at least.
	ratePeriod = 3 * time.Second
	// A wait counts as unloaded if the network has proved able to seal the backlog in maxUnloadedQueueing.
	maxUnloadedQueueing = time.Second
	// minSampleWait is the least time over which a rate is sampled.
	minSampleWait = 500 * time.Millisecond
)

// Limiter counts transactions from admission to answer. It is not safe for concurrent use.
type Limiter struct {
	window        int
	random        *rand.Rand
	inFlightCount int
	credit        credit
	// clients holds those with transactions in flight.
	clients map[string]*clientState
	// tickets holds each *Ticket with transactions in flight, oldest first.
	tickets list.List

	sealedCount uint64
	// trend follows the gateway's own transactions, and networkTrend all blocks from ordering to seal.
	trend, networkTrend waitTrend
	networkRate         peakRate
	// sealedBlockTime is when the latest sealed block was ordered, by the local clock, or zero.
	sealedBlockTime time.Time
	// peakRates holds the highest seal rate, per second, of the current and the previous period.
	peakRates   [2]float64
	periodStart time.Time
	// unloadedWait is a moving average, which last changed at unloadedSampleAt.
	unloadedWait     time.Duration
	unloadedSampleAt time.Time

	isOverloaded  bool
	lastRefusedAt time.Time
}

type clientState struct {
	inFlightCount int
	credit        credit
}

// Ticket stands for the admitted transactions of one submission.
type Ticket struct {
	// FirstIndex is the index of the first, from which the rest follow and wrap around. With a prefix,
	// gateways that get the same request would order the same transactions.
	FirstIndex int

	client         string
	admittedAt     time.Time
	remainingCount int
	// sealedCount and wasUnloaded describe the limiter at admittedAt.
	sealedCount uint64
	wasUnloaded bool
	element     *list.Element
}

// NewLimiter returns a limiter that never has more than window transactions in flight.
func NewLimiter(window int, random *rand.Rand) *Limiter {
	return &Limiter{window: window, random: random, clients: map[string]*clientState{}}
}

// Admit returns how many of count transactions from client may proceed. If that is not 0, they begin
// at ticket.FirstIndex, and the caller calls Complete or Cancel with ticket once for each.
// networkBacklog is the number of unsealed transactions from all gateways.
func (l *Limiter) Admit(now time.Time, client string, count int, networkBacklog uint64) (admittedCount int, ticket *Ticket) {
	l.updateOverload(now, networkBacklog)
	share, own := l.computeShare(client), l.clients[client]
	if own == nil {
		// With a whole share at once, clients that each send one transaction would bypass the credit.
		own = &clientState{credit: credit{count: float64(share / 2), updatedAt: now}}
	}
	admittedCount = max(min(count, l.countUsableSlots(now, own, share)), 0)
	if admittedCount < count {
		l.lastRefusedAt = now
	}
	if admittedCount == 0 {
		return 0, nil
	}
	backlog := max(float64(networkBacklog), float64(l.inFlightCount))
	ticket = &Ticket{
		client: client, admittedAt: now, remainingCount: admittedCount,
		sealedCount: l.sealedCount, wasUnloaded: backlog < max(l.networkRate.peak*maxUnloadedQueueing.Seconds(), baseLimit),
	}
	if admittedCount < count {
		ticket.FirstIndex = l.random.IntN(count)
	}
	ticket.element = l.tickets.PushBack(ticket)
	l.inFlightCount += admittedCount
	own.inFlightCount += admittedCount
	l.clients[client] = own
	l.credit.spend(admittedCount)
	own.credit.spend(admittedCount)
	return admittedCount, ticket
}

// computeShare returns the fair share of client. In overload the shares shrink with the excess over the
// limit, because every refused client turns to another gateway, where it is below its share.
func (l *Limiter) computeShare(client string) int {
	limit, clientCount := l.GetLimit(), len(l.clients)
	if l.clients[client] == nil {
		clientCount++
	}
	share := max(limit/clientCount, 1)
	if l.isOverloaded && l.inFlightCount > limit {
		share = share * limit / l.inFlightCount
	}
	return share
}

// countUsableSlots lets a client below its share exceed the limit, which then stays closed to the
// clients above their share until they have drained.
func (l *Limiter) countUsableSlots(now time.Time, own *clientState, share int) int {
	commonCount, ownCount := l.GetLimit()-l.inFlightCount, share-own.inFlightCount
	if l.isOverloaded {
		commonCount, ownCount = l.credit.refill(now, commonCount), own.credit.refill(now, ownCount)
	}
	return min(max(commonCount, ownCount), l.window-l.inFlightCount)
}

func (l *Limiter) updateOverload(now time.Time, networkBacklog uint64) {
	var oldestAge time.Duration
	if oldest := l.tickets.Front(); oldest != nil {
		oldestAge = now.Sub(oldest.Value.(*Ticket).admittedAt)
	}
	entryWait := l.getTargetWait() + entryMargin
	isSaturated := l.trend.isSaturated(now, uint64(l.inFlightCount), entryWait) || l.networkTrend.isSaturated(now, networkBacklog, entryWait)
	// An old transaction among ones that seal on time was lost by a collector.
	isLate := oldestAge > maxFaultAge && !l.trend.isSealingOnTime(now) || !l.sealedBlockTime.IsZero() && now.Sub(l.sealedBlockTime) > maxFaultAge
	isBacklogged := (isSaturated || isLate) && l.inFlightCount > l.computeLimit(entryWait)
	if isBacklogged || networkBacklog >= uint64(l.window) {
		l.isOverloaded = true
	} else if now.Sub(l.lastRefusedAt) > exitDelay {
		l.isOverloaded = false
	}
}

func (l *Limiter) getTargetWait() time.Duration {
	return min(max(2*l.unloadedWait, minTargetWait), maxTargetWait)
}

func (l *Limiter) computeLimit(wait time.Duration) int {
	return baseLimit + int(max(l.peakRates[0], l.peakRates[1])*wait.Seconds())
}

// RecordSeal notes a block of transactionCount transactions that was sealed lag after it was ordered.
// Without it, an idle gateway would admit what the others refuse until its own transactions were late.
func (l *Limiter) RecordSeal(now time.Time, lag time.Duration, transactionCount int) {
	l.sealedBlockTime = now.Add(-lag)
	l.networkRate.addCount(now, transactionCount)
	if transactionCount > 0 {
		l.networkTrend.recordWait(now, lag, transactionCount)
	}
}

// Complete releases one transaction of ticket that was sealed.
func (l *Limiter) Complete(now time.Time, ticket *Ticket) {
	l.sealedCount++
	if now.Sub(l.periodStart) > ratePeriod {
		l.peakRates, l.periodStart = [2]float64{0, l.peakRates[0]}, now
	}
	wait := now.Sub(ticket.admittedAt)
	l.trend.recordWait(now, wait, 1)
	// A rate over a whole wait is not inflated when seals come in bursts. A copy that was admitted
	// just before the seal of its original has not waited that long.
	sampleWait := max(wait, l.trend.getPreviousWait(), minSampleWait)
	l.peakRates[0] = max(l.peakRates[0], float64(l.sealedCount-ticket.sealedCount)/sampleWait.Seconds())
	// One sample per sampleInterval keeps the many tickets at the start of a burst, which already
	// queue, from replacing the estimate.
	if (ticket.wasUnloaded || wait < l.unloadedWait) && now.Sub(l.unloadedSampleAt).Abs() >= sampleInterval {
		l.unloadedSampleAt = now
		l.unloadedWait += (wait - l.unloadedWait) / 16
	}
	l.Cancel(ticket)
}

// Cancel releases one transaction of ticket that ended without passing through the pipeline.
func (l *Limiter) Cancel(ticket *Ticket) {
	l.inFlightCount--
	own := l.clients[ticket.client]
	if own.inFlightCount--; own.inFlightCount == 0 {
		delete(l.clients, ticket.client)
	}
	if ticket.remainingCount--; ticket.remainingCount == 0 {
		l.tickets.Remove(ticket.element)
	}
}

// GetLimit returns the current limit. A quarter of the window is reserved for fair shares.
func (l *Limiter) GetLimit() int {
	maxLimit := l.window - l.window/4
	if !l.isOverloaded {
		return maxLimit
	}
	return min(l.computeLimit(l.getTargetWait()), maxLimit)
}

// CountInFlight returns the number of admitted transactions that are not released.
func (l *Limiter) CountInFlight() int { return l.inFlightCount }

// IsOverloaded reports whether the measured limit applied at the last Admit.
func (l *Limiter) IsOverloaded() bool { return l.isOverloaded }
