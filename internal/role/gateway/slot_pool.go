package gateway

import (
	"cmp"
	"container/heap"
	"container/list"
	"context"
	"sync"
	"time"
)

// maxPausedPerSlot bounds the unfinished responses of paused work that no quota covers. See IsPauseRefused.
const maxPausedPerSlot = 64

// slotPool divides the time of its slots equally among the addresses that wait, by start-time fair queuing. It is safe for
// concurrent use.
//
// No slice starves. With at most n open slices, those that overtake a waiter while virtualTime advances by t have debts of at
// most n*t in total, and releaseSlice bounds the rest of their durations by n*t too. So, besides the slices that are open at its
// request or at its grant, a slice waits for work of about 2*n*debt at most. Its debt is at most one duration for each slice that
// its address may have open.
type slotPool struct {
	mutex                  sync.Mutex
	freeCount, pausedCount int
	maxPausedCount         int
	// isSpareUsed concerns one further slot, which saves the only request of an address the wait for its first time slice.
	isSpareUsed bool
	// shareCount counts the addresses with an open slice.
	shareCount int
	// virtualTime is the startTime of an address without debt. It is at least each startTime that has got a slot.
	virtualTime  time.Duration
	arrivalCount uint64
	waiters      sliceQueue
	// arrivals holds the waiters too, the oldest first.
	arrivals list.List
}

// poolShare is the state of one address in a slotPool, whose mutex it requires.
type poolShare struct {
	// virtualTime grows by the duration of each timeSlice of the address.
	virtualTime time.Duration
	// openCount counts the slices that run or wait.
	openCount int
}

// timeSlice is one use of a slot.
type timeSlice struct {
	share *poolShare
	// startTime is a virtual time, and debt and then arrivalIndex break its ties.
	startTime    time.Duration
	arrivalIndex uint64
	// debt is the amount by which startTime exceeded the pool's virtualTime at the request.
	debt time.Duration
	// queueIndex is -1 once granted is closed.
	queueIndex int
	arrival    *list.Element
	granted    chan struct{}
	grantedAt  time.Time
	isSpare    bool
	// hasOvertaken means that an older slice was still waiting at grantedAt.
	hasOvertaken bool
}

func newSlotPool(slotCount int) *slotPool {
	return &slotPool{freeCount: slotCount, maxPausedCount: maxPausedPerSlot * slotCount}
}

// acquireSlice waits for a slot, or until ctx ends. It calls beforeWait unless one is free.
func (p *slotPool) acquireSlice(ctx context.Context, share *poolShare, mayUseSpare bool, beforeWait func()) (*timeSlice, error) {
	slice := p.requestSlice(share, mayUseSpare)
	if slice.granted == nil {
		return slice, nil
	}
	beforeWait()
	select {
	case <-slice.granted:
		return slice, nil
	case <-ctx.Done():
		p.releaseSlice(slice)
		return nil, ctx.Err()
	}
}

// requestSlice returns a slice that has a slot, or else a channel.
func (p *slotPool) requestSlice(share *poolShare, mayUseSpare bool) *timeSlice {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.arrivalCount++
	if share.openCount++; share.openCount == 1 {
		p.shareCount++
	}
	debt := max(share.virtualTime-p.virtualTime, 0)
	slice := &timeSlice{share: share, startTime: p.virtualTime + debt, debt: debt, arrivalIndex: p.arrivalCount, queueIndex: -1}
	switch {
	case p.freeCount > 0:
		p.grantSlot(slice)
	case mayUseSpare && share.openCount == 1 && !p.isSpareUsed:
		p.isSpareUsed, slice.isSpare, slice.grantedAt = true, true, time.Now()
	default:
		slice.granted, slice.arrival = make(chan struct{}), p.arrivals.PushBack(slice)
		heap.Push(&p.waiters, slice)
	}
	return slice
}

// grantSlot requires mutex.
func (p *slotPool) grantSlot(slice *timeSlice) {
	p.freeCount--
	p.virtualTime, slice.grantedAt = max(p.virtualTime, slice.startTime), time.Now()
}

// releaseSlice ends the wait of slice, or charges its duration and passes its slot on.
func (p *slotPool) releaseSlice(slice *timeSlice) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	share, shareCount := slice.share, p.shareCount
	if share.openCount--; share.openCount == 0 {
		p.shareCount--
	}
	if slice.queueIndex >= 0 {
		heap.Remove(&p.waiters, slice.queueIndex)
		p.arrivals.Remove(slice.arrival)
		return
	}
	duration := time.Since(slice.grantedAt)
	if slice.isSpare {
		// The spare slot does not advance p.virtualTime, so a sum of its slices would be a debt without a bound.
		p.isSpareUsed, share.virtualTime = false, max(share.virtualTime, slice.startTime-slice.debt+duration)
		return
	}
	share.virtualTime = max(share.virtualTime, slice.startTime) + duration
	if slice.hasOvertaken {
		// Grants alone do not advance p.virtualTime while new addresses keep arriving, because they have no debt.
		p.virtualTime += max(duration-slice.debt, 0) / time.Duration(shareCount)
	}
	if p.freeCount++; len(p.waiters) > 0 {
		next := heap.Pop(&p.waiters).(*timeSlice)
		next.hasOvertaken = next.arrival != p.arrivals.Front()
		p.arrivals.Remove(next.arrival)
		p.grantSlot(next)
		close(next.granted)
	}
}

// beginPause reports whether another work may pause. If so, the caller must call endPause.
func (p *slotPool) beginPause() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pausedCount == p.maxPausedCount {
		return false
	}
	p.pausedCount++
	return true
}

func (p *slotPool) endPause() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pausedCount--
}

// sliceQueue implements heap.Interface.
type sliceQueue []*timeSlice

func (q sliceQueue) Len() int { return len(q) }

func (q sliceQueue) Less(i, j int) bool {
	a, b := q[i], q[j]
	return cmp.Or(cmp.Compare(a.startTime, b.startTime), cmp.Compare(a.debt, b.debt), cmp.Compare(a.arrivalIndex, b.arrivalIndex)) < 0
}

func (q sliceQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = i, j
}

func (q *sliceQueue) Push(value any) {
	slice := value.(*timeSlice)
	slice.queueIndex, *q = len(*q), append(*q, slice)
}

func (q *sliceQueue) Pop() any {
	last := len(*q) - 1
	slice := (*q)[last]
	slice.queueIndex, (*q)[last], *q = -1, nil, (*q)[:last]
	return slice
}
