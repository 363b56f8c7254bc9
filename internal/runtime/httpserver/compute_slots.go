package httpserver

import (
	"context"
	"errors"
	"hash/maphash"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// addressQueueCount is the number of queues into which addresses are hashed.
	addressQueueCount = 1024
	// maxWaitersPerSlot handshakes take 0.5 to 1 s. A client gains more from another gateway than from a longer queue.
	maxWaitersPerSlot = 512
	// A backlog may be burstFactor times as long for its first maxBurstTime. A pause of the process delivers the
	// connections of that whole time at once, although the gateway can serve their rate.
	burstFactor, maxBurstTime = 4, 4 * time.Second
)

var errQueueFull = errors.New("the queue of TLS handshakes is full")

// slotQueue is a semaphore that counts the turns which wait for it, or for a later one.
type slotQueue struct {
	semaphore   chan struct{}
	waiterCount atomic.Int64
}

// computeSlots lets one address use every slot, but its further handshakes wait in its own queue.
//
// While the queue is at its limit, an address queue admits only its equal share of that limit, rounded up.
// A flood from one address therefore excludes no other.
type computeSlots struct {
	seed       maphash.Seed
	maxWaiters int64
	shared     slotQueue
	byAddress  [addressQueueCount]slotQueue
	// backlogStart is the time from createdAt to the last turn that found at most half of maxWaiters.
	createdAt    time.Time
	backlogStart atomic.Int64
}

func newComputeSlots(slotCount int) *computeSlots {
	s := &computeSlots{seed: maphash.MakeSeed(), maxWaiters: int64(slotCount) * maxWaitersPerSlot, createdAt: time.Now()}
	s.shared.semaphore = make(chan struct{}, slotCount)
	for index := range s.byAddress {
		s.byAddress[index].semaphore = make(chan struct{}, slotCount)
	}
	return s
}

func (s *computeSlots) newTurn(ctx context.Context, address netip.Addr) *computeTurn {
	addressQueue := &s.byAddress[maphash.Comparable(s.seed, address)%addressQueueCount]
	return &computeTurn{ctx: ctx, slots: s, queues: [...]*slotQueue{addressQueue, &s.shared}}
}

// updateLimit returns the limit of the queue, for a new turn that makes it totalCount long. A lasting overload keeps
// the queue near maxWaiters, and so gets no second burst.
func (s *computeSlots) updateLimit(totalCount int64) int64 {
	now := time.Since(s.createdAt)
	if totalCount <= s.maxWaiters/2 {
		s.backlogStart.Store(int64(now))
	}
	if now-time.Duration(s.backlogStart.Load()) < maxBurstTime {
		return burstFactor * s.maxWaiters
	}
	return s.maxWaiters
}

// computeTurn is the hold of one handshake on the first heldCount of queues: that of its address, and the shared one.
type computeTurn struct {
	ctx       context.Context
	slots     *computeSlots
	queues    [2]*slotQueue
	heldCount int
}

// acquireSlots returns errQueueFull at once, or waits for the turn.
func (t *computeTurn) acquireSlots() error {
	addressCount, totalCount := t.queues[0].waiterCount.Add(1), t.queues[1].waiterCount.Add(1)
	defer t.queues[0].waiterCount.Add(-1)
	defer t.queues[1].waiterCount.Add(-1)
	if limit := t.slots.updateLimit(totalCount); totalCount > limit && (addressCount-1)*addressQueueCount >= limit {
		return errQueueFull
	}
	for ; t.heldCount < len(t.queues); t.heldCount++ {
		select {
		case t.queues[t.heldCount].semaphore <- struct{}{}:
		case <-t.ctx.Done():
			return t.ctx.Err()
		}
	}
	// The turn holds its slot while it passes the run queue, so handshakes slow down as that queue grows. They would
	// otherwise overtake it, and add more work to it than the other cores can do.
	runtime.Gosched()
	return nil
}

func (t *computeTurn) releaseSlots() {
	for ; t.heldCount > 0; t.heldCount-- {
		<-t.queues[t.heldCount-1].semaphore
	}
}
