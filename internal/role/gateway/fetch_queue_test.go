package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/cache"
)

func TestOneAddressDoesNotTakeAllFetches(t *testing.T) {
	for _, fetchDuration := range []time.Duration{0, fetchReplyTimeout} {
		synctest.Test(t, func(t *testing.T) {
			g, queue := &Gateway{clients: cache.NewGenerational[string, *clientLimits](8)}, newFetchQueue()
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			for range 1000 {
				group.Go(func() {
					if release, err := queue.waitForTurn(ctx, g.getClientLimits("flood")); err == nil {
						time.Sleep(fetchDuration)
						release()
					}
				})
			}
			for range 5 {
				synctest.Wait()
				startTime := time.Now()
				release, err := queue.waitForTurn(ctx, g.getClientLimits("auditor"))
				require.NoError(t, err)
				require.LessOrEqual(t, time.Since(startTime), fetchDuration+3*time.Second/fetchesPerSecond)
				release()
			}
			cancel()
			group.Wait()
		})
	}
}
