package gateway

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestWorkThatWaitsForTheArchiveReleasesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &service{gateway: &Gateway{}, slots: newWorkSlots()}
		s.gateway.clients = newClientTable()
		var group sync.WaitGroup
		defer group.Wait()
		hung := make(chan struct{})
		defer close(hung)
		for range max(runtime.GOMAXPROCS(0)/2, 1) {
			group.Go(func() { _ = s.runWork(t.Context(), "player", remoteWork, func() error { <-hung; return nil }) })
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 2*remoteSlotLease)
		defer cancel()
		require.NoError(t, s.runWork(ctx, "player", remoteWork, func() error { return nil }))
	})
}

// slotLoad runs endless work of 1 ms steps, and counts them.
type slotLoad struct {
	service                                  *service
	group                                    sync.WaitGroup
	stepCount, runningCount, maxRunningCount atomic.Int64
}

func newSlotLoad() *slotLoad {
	return &slotLoad{service: &service{gateway: &Gateway{clients: newClientTable()}, slots: newWorkSlots()}}
}

func (l *slotLoad) startRequests(parent context.Context, client string, class workClass, requestCount int) {
	for range requestCount {
		l.group.Go(func() {
			ctx := allowYielding(parent)
			_ = l.service.runWork(ctx, client, class, func() (err error) {
				for ; err == nil; err = YieldWorkSlot(ctx) {
					if count := l.runningCount.Add(1); count > l.maxRunningCount.Load() {
						l.maxRunningCount.Store(count)
					}
					time.Sleep(time.Millisecond)
					l.runningCount.Add(-1)
					l.stepCount.Add(1)
				}
				return err
			})
		})
	}
}

func TestShortWorkWaitsForOneSliceOfLongWork(t *testing.T) {
	// The number of slots must not depend on the machine.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		load := newSlotLoad()
		defer load.group.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		// The request does not get the spare slot.
		load.service.slots[archiveWork].isSpareUsed = true
		for index := range 16 {
			load.startRequests(ctx, fmt.Sprint("flood", index), archiveWork, 2*countClassSlots())
		}
		for range 10 {
			time.Sleep(50 * time.Millisecond)
			requestCtx, cancelRequest := context.WithTimeout(ctx, 3*sliceDuration)
			require.NoError(t, load.service.runWork(requestCtx, "stream", archiveWork, func() error { return nil }))
			cancelRequest()
		}
	})
}

func TestAddressesGetEqualTimeWhateverTheLengthOfTheirWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &service{gateway: &Gateway{clients: newClientTable()}, slots: workSlots{stateWork: newSlotPool(1)}}
		s.slots[stateWork].isSpareUsed = true
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var group sync.WaitGroup
		var totals [2]atomic.Int64
		for index, duration := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
			limits := s.gateway.clients.getClientLimits(fmt.Sprint(index))
			limits.slots[stateWork] = semaphore.NewWeighted(2)
			for range 2 {
				group.Go(func() {
					for s.runWork(ctx, fmt.Sprint(index), stateWork, func() error { time.Sleep(duration); return nil }) == nil {
						totals[index].Add(int64(duration))
					}
				})
			}
		}
		group.Wait()
		require.InEpsilon(t, totals[1].Load(), totals[0].Load(), 0.1)
	})
}

func TestComputingRemoteWorkStaysWithinItsSlotsAndEndsWithItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := newSlotLoad()
		ctx, cancel := context.WithCancel(t.Context())
		load.startRequests(ctx, "flood", remoteWork, 10*countClassSlots())
		time.Sleep(3 * remoteSlotLease)
		cancel()
		stepCount := load.stepCount.Load()
		load.group.Wait()
		require.LessOrEqual(t, load.maxRunningCount.Load(), int64(countClassSlots()))
		require.LessOrEqual(t, load.stepCount.Load()-stepCount, int64(2*countClassSlots()))
		require.Equal(t, countClassSlots(), load.service.slots[remoteWork].freeCount)
	})
}

func TestWorkLearnsThatItsPauseIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx := newSlotLoad().service, allowYielding(t.Context())
		require.NoError(t, s.runWork(ctx, "player", archiveWork, func() error {
			for _, maxPausedCount := range []int{1, 0, 1} {
				s.slots[archiveWork].maxPausedCount = maxPausedCount
				time.Sleep(sliceDuration)
				require.NoError(t, YieldWorkSlot(ctx))
				require.Equal(t, maxPausedCount == 0, IsPauseRefused(ctx))
			}
			return nil
		}))
	})
}
