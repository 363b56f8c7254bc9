package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// remoteSlotLease is the time after which remoteWork continues without its slot. It then waits for the external archive,
// while most requests of its class, such as those for new receipts, need only the disk.
const remoteSlotLease = time.Second

// workClass selects a pool of slots for the CPU work of requests.
type workClass int

const (
	stateWork workClass = iota
	archiveWork
	// remoteWork may wait for the external archive, so its outage leaves the other classes alone.
	remoteWork
	workClassCount
)

// selectWorkClass returns the class of work that reads blocks from firstHeight on.
func (s *service) selectWorkClass(firstHeight uint64) workClass {
	if s.gateway.replica.IsRemote(firstHeight) {
		return remoteWork
	}
	return archiveWork
}

// workSlots lets each class of work use half of the cores.
type workSlots [workClassCount]*semaphore.Weighted

func newWorkSlots() (slots workSlots) {
	for class := range slots {
		slots[class] = semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))
	}
	return slots
}

// runWork runs work for client when a slot of class is free. One address can use every slot, but its
// further requests wait in its own queue, so another address waits for at most one round.
func (s *service) runWork(ctx context.Context, client string, class workClass, work func() error) error {
	var held []*semaphore.Weighted
	release := sync.OnceFunc(func() {
		for _, slots := range held {
			slots.Release(1)
		}
	})
	defer release()
	for _, slots := range [...]*semaphore.Weighted{s.gateway.clients.getClientLimits(client).slots[class], s.slots[class]} {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		held = append(held, slots)
	}
	if class == remoteWork {
		defer time.AfterFunc(remoteSlotLease, release).Stop()
	}
	return work()
}
