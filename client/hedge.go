package client

import (
	"sync/atomic"
	"time"
)

// A late outcome alone does not show whether the gateway or the network is slow, and copies make a
// slow network slower. So only a budget of submissions is hedged at first, and the rest follow on
// evidence against their gateway.
const (
	trialHedgesPerSecond = 20
	trialHedgeBurst      = 20
	// maxHedgeFactor bounds the growth of Config.HedgeDelay and of the interval between hedges.
	maxHedgeFactor = 5
)

// latestTime is the maximum of the times that it was given. It is safe for concurrent use.
type latestTime struct{ value atomic.Pointer[time.Time] }

func (l *latestTime) advanceTo(next time.Time) {
	for {
		if current := l.value.Load(); current != nil && !next.After(*current) || l.value.CompareAndSwap(current, &next) {
			return
		}
	}
}

func (l *latestTime) getTime() time.Time {
	if current := l.value.Load(); current != nil {
		return *current
	}
	return time.Time{}
}

// recordExecution notes the first executed receipt of s, which g supplied.
func (s *submission) recordExecution(g *gateway, receipt *Receipt) {
	now := time.Now()
	if !s.executedTime.CompareAndSwap(0, now.UnixNano()) {
		return
	}
	// The receipt of a transaction that was sealed before the call shows nothing about the queue.
	if receipt.Height > s.startHeight {
		s.client.executedStartTime.advanceTo(s.startTime)
	}
	if overdue := s.overdueGateway.Load(); overdue != nil && overdue != g {
		overdue.bypassTime.advanceTo(now)
	}
}

// hedgeOverdue hedges all of open, the unfinished submissions of the stream, or one as a trial. The
// interval between repetitions of either doubles, up to a bound, so that an outage does not postpone
// the first hedge after it.
func (s *submitStream) hedgeOverdue(now time.Time, open []*submission) {
	nextTime := now.Add(min(now.Sub(s.startTime), maxHedgeFactor*s.gateway.client.config.HedgeDelay))
	switch {
	case s.isGatewaySuspect(now):
		s.hedgeTime = nextTime
	case now.After(s.trialTime) && s.gateway.client.trialBudget.AllowN(now, 1):
		s.trialTime, s.trial, open = nextTime, open[0], open[:1]
	default:
		return
	}
	for _, submission := range open {
		submission.overdueGateway.Store(s.gateway)
		submission.hedge()
	}
}

// isGatewaySuspect reports evidence that another gateway would answer sooner. A stalled or
// overloaded network yields none, because it seals in order and all gateways learn of a seal together.
func (s *submitStream) isGatewaySuspect(now time.Time) bool {
	g, hedgeDelay := s.gateway, s.gateway.client.config.HedgeDelay
	isOvertaken := g.client.executedStartTime.getTime().After(s.startTime.Add(hedgeDelay / 2))
	bypassTime := g.bypassTime.getTime()
	isBypassed := bypassTime.After(s.startTime) && bypassTime.After(g.outcomeTime.getTime().Add(hedgeDelay))
	hasTrialWon := s.trial != nil && s.trial.getTimeSinceExecution(now) > hedgeDelay/2
	return isOvertaken || isBypassed || hasTrialWon || g.isAvoided.Load()
}

// getTimeSinceExecution returns 0 until there is an executed receipt.
func (s *submission) getTimeSinceExecution(now time.Time) time.Duration {
	if executedTime := s.executedTime.Load(); executedTime != 0 {
		return now.Sub(time.Unix(0, executedTime))
	}
	return 0
}

// getHedgeDelay follows the fastest gateway, so that a slow network is not sent every transaction
// twice and one slow gateway cannot postpone hedging.
func (c *Client) getHedgeDelay() time.Duration {
	delay := maxHedgeFactor * c.config.HedgeDelay
	hasSample := false
	for _, g := range c.gateways {
		if wait := time.Duration(g.averageWait.Load()); wait > 0 && !g.isAvoided.Load() {
			delay, hasSample = min(delay, 2*wait), true
		}
	}
	if !hasSample {
		return c.config.HedgeDelay
	}
	return max(delay, c.config.HedgeDelay)
}
