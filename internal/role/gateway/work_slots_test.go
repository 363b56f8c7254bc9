package gateway

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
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
