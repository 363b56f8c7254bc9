package gateway

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// sliceDuration is the time after which YieldWorkSlot passes a slot on.
	sliceDuration = 2 * time.Millisecond
	// remoteSlotLease is the time after which remoteWork continues without its slot, until it next yields. It then waits for the
	// external archive, while most requests of its class, such as those for new receipts, need only the disk.
	remoteSlotLease = time.Second
)

// workClass selects a pool of slots for the CPU work of requests.
type workClass int

const (
	stateWork workClass = iota
	archiveWork
	// remoteWork may wait for the external archive, so its outage leaves the other classes alone.
	remoteWork
	// jsonWork is that of a jsonSlot.
	jsonWork
	workClassCount
)

// selectWorkClass returns the class of work that reads blocks from firstHeight on.
func (s *service) selectWorkClass(firstHeight uint64) workClass {
	if s.gateway.replica.IsRemote(firstHeight) {
		return remoteWork
	}
	return archiveWork
}

// countClassSlots lets each class of work use half of the cores.
func countClassSlots() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

// workSlots holds the pools that all addresses share.
type workSlots [workClassCount]*slotPool

func newWorkSlots() (slots workSlots) {
	for class := range slots {
		slots[class] = newSlotPool(countClassSlots())
	}
	return slots
}

// clientSlots bounds the work that one address has begun in each class.
type clientSlots [workClassCount]*semaphore.Weighted

func newClientSlots() (slots clientSlots) {
	for class := range slots {
		slots[class] = semaphore.NewWeighted(int64(countClassSlots()))
	}
	return slots
}

// runningWork is one call of runWork, or the work of a jsonSlot.
type runningWork struct {
	pool  *slotPool
	class workClass
	share *poolShare
	// clientSlots bounds the work that the address has begun.
	clientSlots *semaphore.Weighted
	// isCharged means that a quota covers the memory that the work holds during a pause, so maxPausedPerSlot does not apply.
	isCharged bool
	// isPauseRefused means that the work has used its time slice, but maxPausedPerSlot has made it continue.
	isPauseRefused bool
	// lease is nil outside remoteWork.
	lease *time.Timer

	// mutex guards the remaining fields against lease.
	mutex         sync.Mutex
	hasClientSlot bool
	slice         *timeSlice
}

func (s *service) newRunningWork(client string, class workClass) *runningWork {
	limits := s.gateway.clients.getClientLimits(client)
	return &runningWork{pool: s.slots[class], class: class, share: &limits.shares[class], clientSlots: limits.slots[class]}
}

// currentWorkKey is the context key of an atomic.Pointer to the request's runningWork.
type currentWorkKey struct{}

// allowYielding returns the context of a request whose work may call YieldWorkSlot.
func allowYielding(ctx context.Context) context.Context {
	return context.WithValue(ctx, currentWorkKey{}, new(atomic.Pointer[runningWork]))
}

// runWork runs work for client when a slot of class is free. One address can use every slot, but addresses that wait get
// equal time. Work of many steps must call YieldWorkSlot between them.
func (s *service) runWork(ctx context.Context, client string, class workClass, work func() error) error {
	return s.newRunningWork(client, class).runWork(ctx, work)
}

func (w *runningWork) runWork(ctx context.Context, work func() error) error {
	defer w.releaseSlots()
	if err := w.waitForSlots(ctx, true, func() {}); err != nil {
		return err
	}
	if w.class == remoteWork {
		w.lease = time.AfterFunc(remoteSlotLease, w.releaseSlots)
		defer w.lease.Stop()
	}
	if current, isRequest := ctx.Value(currentWorkKey{}).(*atomic.Pointer[runningWork]); isRequest {
		current.Store(w)
		defer current.Store(nil)
	}
	return work()
}

// YieldWorkSlot lets other addresses run if the work of the request with ctx has used its time slice. After an error, which
// is that of ctx, the work must end. The caller must hold no lock, and load no value for which other requests wait.
func YieldWorkSlot(ctx context.Context) error {
	return yieldWorkSlot(ctx, func() {})
}

// yieldWorkSlot is YieldWorkSlot for work with a cache. It calls releaseMemory before a pause.
func yieldWorkSlot(ctx context.Context, releaseMemory func()) error {
	if w := getCurrentWork(ctx); w != nil && ctx.Err() == nil {
		return w.yieldSlot(ctx, releaseMemory)
	}
	return ctx.Err()
}

// IsPauseRefused reports whether the latest YieldWorkSlot of the request with ctx had to keep a slot that others wait for, because
// too much work is paused. Work that can end early with a partial result must then do so.
func IsPauseRefused(ctx context.Context) bool {
	w := getCurrentWork(ctx)
	return w != nil && w.isPauseRefused
}

// getCurrentWork returns nil outside runWork or outside a request.
func getCurrentWork(ctx context.Context) *runningWork {
	if current, isRequest := ctx.Value(currentWorkKey{}).(*atomic.Pointer[runningWork]); isRequest {
		return current.Load()
	}
	return nil
}

func (w *runningWork) yieldSlot(ctx context.Context, releaseMemory func()) error {
	w.mutex.Lock()
	isDue := w.slice == nil || time.Since(w.slice.grantedAt) >= sliceDuration
	w.mutex.Unlock()
	if !isDue {
		return nil
	}
	if w.lease != nil {
		w.lease.Stop()
		defer w.lease.Reset(remoteSlotLease)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.slice != nil && !w.isCharged {
		if w.isPauseRefused = !w.pool.beginPause(); w.isPauseRefused {
			return nil
		}
		defer w.pool.endPause()
	}
	if w.slice != nil {
		w.pool.releaseSlice(w.slice)
		w.slice = nil
	}
	return w.waitForSlots(ctx, false, releaseMemory)
}

// waitForSlots takes the slots that w lacks. It calls beforeWait unless they are free.
func (w *runningWork) waitForSlots(ctx context.Context, mayUseSpare bool, beforeWait func()) (err error) {
	if !w.hasClientSlot && !w.clientSlots.TryAcquire(1) {
		beforeWait()
		if err := w.clientSlots.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	w.hasClientSlot = true
	w.slice, err = w.pool.acquireSlice(ctx, w.share, mayUseSpare, beforeWait)
	return cmp.Or(err, ctx.Err())
}

func (w *runningWork) releaseSlots() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.slice != nil {
		w.pool.releaseSlice(w.slice)
	}
	if w.hasClientSlot {
		w.clientSlots.Release(1)
	}
	w.slice, w.hasClientSlot = nil, false
}
