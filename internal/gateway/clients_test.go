package gateway

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

func TestAnAddressDoesNotWaitForAnothersQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &service{gateway: &Gateway{}, slots: newWorkSlots()}
		slotCount, finish, hasRun := max(runtime.GOMAXPROCS(0)/2, 1), make(chan struct{}), false
		s.gateway.clients.generationSize = 8
		var group sync.WaitGroup
		for range 100 * slotCount {
			group.Go(func() { _ = s.runWork(t.Context(), "flood", stateWork, func() error { <-finish; return nil }) })
		}
		synctest.Wait()
		group.Go(func() { _ = s.runWork(t.Context(), "player", stateWork, func() error { hasRun = true; return nil }) })
		synctest.Wait()
		finish <- struct{}{}
		if synctest.Wait(); !hasRun {
			t.Error("the player did not get the first free slot")
		}
		close(finish)
		group.Wait()
	})
}

func TestCacheKeepsRecentValuesWithinItsBound(t *testing.T) {
	c, createCount := cache[int, int]{generationSize: 4}, 0
	for key := range 100 {
		c.getOrCreate(-1, func() int { createCount++; return 0 })
		c.getOrCreate(key, func() int { return key })
	}
	if size := len(c.current) + len(c.previous); createCount != 1 || size > 8 {
		t.Errorf("createCount=%d and size=%d, expected 1 and at most 8", createCount, size)
	}
}
