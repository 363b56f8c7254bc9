package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/replica"
)

func TestOneAddressDoesNotTakeAllFetches(t *testing.T) {
	for _, fetchDuration := range []time.Duration{0, fetchReplyTimeout} {
		synctest.Test(t, func(t *testing.T) {
			g, queue := &Gateway{clients: newClientTable()}, newFetchQueue()
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			for range 1000 {
				group.Go(func() {
					if release, err := queue.waitForTurn(ctx, g.clients.getClientLimits("flood"), prepareNothing); err == nil {
						time.Sleep(fetchDuration)
						release()
					}
				})
			}
			for range 5 {
				synctest.Wait()
				startTime := time.Now()
				release, err := queue.waitForTurn(ctx, g.clients.getClientLimits("auditor"), prepareNothing)
				require.NoError(t, err)
				require.LessOrEqual(t, time.Since(startTime), fetchDuration+3*time.Second/fetchesPerSecond)
				release()
			}
			cancel()
			group.Wait()
		})
	}
}

func prepareNothing() error { return nil }

func TestChunkRequestsThatWaitForTheirOwnWorkHoldNoFetchSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{clients: newClientTable()}
		s, flood := &service{gateway: g, slots: newWorkSlots(), fetches: newFetchQueue()}, identifyClient("")
		g.replica = new(replica.Replica)
		for _, slots := range g.clients.getClientLimits(flood).slots {
			for slots.TryAcquire(1) {
				continue
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		for range 2 * maxFetches {
			group.Go(func() { _, _ = s.GetChunkData(ctx, connect.NewRequest(&remintv1.GetChunkDataRequest{})) })
		}
		synctest.Wait()
		require.True(t, s.fetches.slots.TryAcquire(maxFetches))
		cancel()
		group.Wait()
	})
}
