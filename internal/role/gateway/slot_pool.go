package gateway

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

// maxPausedPerSlot bounds the unfinished responses of paused work. Further work keeps its slot until it ends.
const maxPausedPerSlot = 64

// slotPool divides the time of its slots equally among the addresses that wait, by start-time fair queuing. It is safe for
// concurrent use.
type slotPool struct {
	mutex                  sync.Mutex
	freeCount, pausedCount int
	maxPausedCount         int
	// isSpareUsed concerns one further slot, which saves the only request of an address the wait for its first time slice.
	isSpareUsed bool
	// virtualTime is the latest startTime that has got a regular slot.
	virtualTime  time.Duration
	arrivalCount uint64
	waiters      sliceQueue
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
	// startTime is a virtual time, and arrivalIndex breaks its ties.
	startTime    time.Duration
	arrivalIndex uint64
	// queueIndex is -1 once granted is closed.
	queueIndex int
	granted    chan struct{}
	grantedAt  time.Time
	isSpare    bool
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
	share.openCount++
	slice := &timeSlice{share: share, startTime: max(share.virtualTime, p.virtualTime), arrivalIndex: p.arrivalCount, queueIndex: -1}
	switch {
	case p.freeCount > 0:
		p.grantSlot(slice)
	case mayUseSpare && share.openCount == 1 && !p.isSpareUsed:
		p.isSpareUsed, slice.isSpare, slice.grantedAt = true, true, time.Now()
	default:
		slice.granted = make(chan struct{})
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
	slice.share.openCount--
	if slice.queueIndex >= 0 {
		heap.Remove(&p.waiters, slice.queueIndex)
		return
	}
	slice.share.virtualTime = max(slice.share.virtualTime, slice.startTime) + time.Since(slice.grantedAt)
	if slice.isSpare {
		p.isSpareUsed = false
	} else if p.freeCount++; len(p.waiters) > 0 {
		next := heap.Pop(&p.waiters).(*timeSlice)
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
	return q[i].startTime < q[j].startTime || q[i].startTime == q[j].startTime && q[i].arrivalIndex < q[j].arrivalIndex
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
