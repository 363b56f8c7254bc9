package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// driftDivisor discounts elapsed time by 0.1%, which exceeds the drift of a monotonic clock.
	driftDivisor = 1000
	// A synchronization asks all gateways for their seal up to maxSyncRounds times, and succeeds once
	// the highest seal has risen in requiredAdvanceCount rounds after the first. One rise could be a
	// load balancer's step from one stopped gateway to another.
	maxSyncRounds        = 12
	requiredAdvanceCount = 2
	syncInterval         = 200 * time.Millisecond
)

// ledgerClock estimates the ledger's present time. It is safe for concurrent use.
//
// A verified seal and the monotonic time since prove a lower bound, which no gateway can raise above
// the truth. Only the local clock gives an upper bound, so it counts as right until seals contradict it.
type ledgerClock struct {
	mutex sync.Mutex
	// The seal with sealedTime was verified at verifiedAt. Both are zero before the first seal.
	sealedTime, verifiedAt time.Time
	// offset corrects the local clock.
	offset time.Duration
	// stalledTime is the sealedTime at which the latest failed synchronization ended.
	stalledTime time.Time
}

func (k *ledgerClock) recordSeal(sealedTime, now time.Time) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if sealedTime.After(k.computeLowerBound(now)) {
		k.sealedTime, k.verifiedAt = sealedTime, now
	}
}

// computeLowerBound requires mutex.
func (k *ledgerClock) computeLowerBound(now time.Time) time.Time {
	if k.verifiedAt.IsZero() {
		return time.Time{}
	}
	elapsed := now.Sub(k.verifiedAt)
	return k.sealedTime.Add(elapsed - elapsed/driftDivisor)
}

// readTimes returns the proven lower bound and the corrected local time.
func (k *ledgerClock) readTimes(now time.Time) (lowerBound, local time.Time) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.computeLowerBound(now), now.Round(0).Add(k.offset)
}

// adoptLowerBound corrects the local clock to the lower bound.
func (k *ledgerClock) adoptLowerBound(now time.Time) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.offset = k.computeLowerBound(now).Sub(now)
}

func (k *ledgerClock) recordStall() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.stalledTime = k.sealedTime
}

func (k *ledgerClock) isStalledAt(sealedTime time.Time) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return !sealedTime.After(k.stalledTime)
}

// Now returns the ledger's present time as far as this Client knows it, without network access. It is
// the local time until verified seals contradict that. GetStatus and Read correct it in both directions.
func (c *Client) Now() time.Time {
	lowerBound, local := c.clock.readTimes(time.Now())
	if lowerBound.After(local) {
		return lowerBound
	}
	return local
}

// waitForSynchronization runs synchronizeClock once for all concurrent callers, unless it has already
// found that the ledger stands still at sealedTime or later.
func (c *Client) waitForSynchronization(ctx context.Context, sealedTime time.Time) {
	if c.clock.isStalledAt(sealedTime) {
		return
	}
	select {
	case <-c.synchronization.DoChan("", func() (any, error) { return nil, c.synchronizeClock() }):
	case <-ctx.Done():
	}
}

// synchronizeClock decides whether a gateway or the local clock caused a disagreement between them.
// The clock is wrong if the highest seal of all gateways advances and still disagrees with it.
func (c *Client) synchronizeClock() error {
	c.isSynchronizing.Store(true)
	defer c.isSynchronizing.Store(false)
	gateways, advanceCount := slices.Clone(c.gateways), 0
	var highest uint64
	for range maxSyncRounds {
		var height uint64
		height, gateways = c.pollSeals(gateways)
		if lowerBound, local := c.clock.readTimes(time.Now()); local.Sub(lowerBound).Abs() <= c.config.MaxStaleness/2 {
			return nil
		}
		if height > highest && highest > 0 && height >= c.heights.getSettledHeight() {
			advanceCount++
		}
		if highest = max(highest, height); advanceCount == requiredAdvanceCount {
			c.clock.adoptLowerBound(time.Now())
			return nil
		}
		if err := sleep(c.ctx, syncInterval); err != nil {
			return err
		}
	}
	c.clock.recordStall()
	return nil
}

// pollSeals returns the highest verified height of the ready ones among gateways, and those that were
// not silent.
func (c *Client) pollSeals(gateways []*gateway) (height uint64, responsive []*gateway) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, g := range gateways {
		group.Go(func() {
			// Each round may then reach another gateway behind a TCP load balancer.
			g.getConnection().reconnect()
			status, err := g.getConnection().requestStatus(c.ctx, g.getSilenceTimeout())
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && status.IsReady {
				height = max(height, status.SealedHeight)
			}
			if !errors.Is(err, errSilent) {
				responsive = append(responsive, g)
			}
		})
	}
	group.Wait()
	return height, responsive
}
