// Package admission decides how many transactions a gateway keeps in flight (I6).
//
// Capacity is unknown and shared with other gateways, so it is measured. Outside overload the only
// limit is the window: a load step or a short stall is absorbed. Overload begins when the oldest
// transaction is late and the work in flight is also far more than the measured seal rate explains.
// The limit is then that rate times a target wait, which by Little's law holds the wait near the
// target at any capacity. Under that limit, clients get max-min fair shares.
package admission

import (
	"container/list"
	"time"
)

const (
	// lateAge is the age of the oldest transaction from which overload is considered. stalledAge
	// replaces it while nothing has been sealed for stallGap.
	lateAge    = 3 * time.Second
	stalledAge = 4500 * time.Millisecond
	stallGap   = time.Second
	// The wait that the limit aims for is twice the unloaded wait, within these bounds.
	minTargetWait = 3 * time.Second
	maxTargetWait = 10 * time.Second
	// entryMargin is added to the target wait outside overload.
	entryMargin = 2 * time.Second
	// exitDelay is the time without a refusal that ends overload.
	exitDelay = 3 * time.Second
	// baseLimit is added to the limit, so that it can grow from a rate of 0 and so that the shares of
	// competing gateways converge.
	baseLimit = 128
	// ratePeriod is how long a rate sample counts, at least.
	ratePeriod = 3 * time.Second
	// minSampleWait bounds the rate sample of a copy that joined a transaction just before its seal.
	minSampleWait = 500 * time.Millisecond
)

// Limiter counts transactions from admission to answer. It is not safe for concurrent use.
type Limiter struct {
	window        int
	inFlightCount int
	clientCounts  map[string]int
	// tickets holds each *Ticket with transactions in flight, oldest first.
	tickets list.List

	sealedCount  uint64
	lastSealedAt time.Time
	// peakRates holds the highest seal rate, per second, of the current and the previous period.
	peakRates    [2]float64
	periodStart  time.Time
	unloadedWait time.Duration

	isOverloaded  bool
	lastRefusedAt time.Time
}

// Ticket stands for the admitted transactions of one submission.
type Ticket struct {
	client         string
	admittedAt     time.Time
	remainingCount int
	// sealedCount and wasUnloaded describe the limiter at admittedAt.
	sealedCount uint64
	wasUnloaded bool
	element     *list.Element
}

// NewLimiter returns a limiter that never has more than window transactions in flight.
func NewLimiter(window int) *Limiter {
	return &Limiter{window: window, clientCounts: map[string]int{}}
}

// Admit returns how many of count transactions from client may proceed. If that is not 0, the
// caller calls Complete or Cancel with ticket once for each. networkBacklog is the number of
// unsealed transactions from all gateways.
func (l *Limiter) Admit(now time.Time, client string, count int, networkBacklog uint64) (admittedCount int, ticket *Ticket) {
	l.updateOverload(now, networkBacklog)
	admittedCount = max(min(count, l.countFreeSlots(client)), 0)
	if admittedCount < count {
		l.lastRefusedAt = now
	}
	if admittedCount == 0 {
		return 0, nil
	}
	ticket = &Ticket{
		client: client, admittedAt: now, remainingCount: admittedCount,
		sealedCount: l.sealedCount, wasUnloaded: l.inFlightCount < baseLimit,
	}
	ticket.element = l.tickets.PushBack(ticket)
	l.inFlightCount += admittedCount
	l.clientCounts[client] += admittedCount
	return admittedCount, ticket
}

// countFreeSlots lets a client below its fair share exceed the limit, which then stays closed to
// the clients above their share until they have drained.
func (l *Limiter) countFreeSlots(client string) int {
	limit := l.GetLimit()
	ownCount, isActive := l.clientCounts[client]
	clientCount := len(l.clientCounts)
	if !isActive {
		clientCount++
	}
	fairCount := max(limit/clientCount, 1) - ownCount
	return min(max(limit-l.inFlightCount, fairCount), l.window-l.inFlightCount)
}

func (l *Limiter) updateOverload(now time.Time, networkBacklog uint64) {
	var oldestAge time.Duration
	if oldest := l.tickets.Front(); oldest != nil {
		oldestAge = now.Sub(oldest.Value.(*Ticket).admittedAt)
	}
	maxAge := lateAge
	if now.Sub(l.lastSealedAt) > stallGap {
		maxAge = stalledAge
	}
	isBacklogged := oldestAge > maxAge && l.inFlightCount > l.computeLimit(l.getTargetWait()+entryMargin)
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

// Complete releases one transaction of ticket that was sealed.
func (l *Limiter) Complete(now time.Time, ticket *Ticket) {
	l.sealedCount++
	l.lastSealedAt = now
	if now.Sub(l.periodStart) > ratePeriod {
		l.peakRates, l.periodStart = [2]float64{0, l.peakRates[0]}, now
	}
	// A rate over the transaction's own wait is not inflated when seals come in bursts.
	wait := now.Sub(ticket.admittedAt)
	l.peakRates[0] = max(l.peakRates[0], float64(l.sealedCount-ticket.sealedCount)/max(wait, minSampleWait).Seconds())
	if ticket.wasUnloaded || wait < l.unloadedWait {
		ticket.wasUnloaded = false
		l.unloadedWait += (wait - l.unloadedWait) / 16
	}
	l.Cancel(ticket)
}

// Cancel releases one transaction of ticket that ended without passing through the pipeline.
func (l *Limiter) Cancel(ticket *Ticket) {
	l.inFlightCount--
	if l.clientCounts[ticket.client]--; l.clientCounts[ticket.client] == 0 {
		delete(l.clientCounts, ticket.client)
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
