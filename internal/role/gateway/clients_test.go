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
		s.gateway.clients = newClientTable()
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
