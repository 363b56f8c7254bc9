package gateway

import (
	"cmp"
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// The bandwidth of executors belongs to the verifiers.
const fetchesPerSecond, maxFetches = 50, 32

// fetchQueue lets addresses take turns in the requests to executors. It is safe for concurrent use.
type fetchQueue struct {
	slots  *semaphore.Weighted
	budget *rate.Limiter
}

func newFetchQueue() fetchQueue {
	return fetchQueue{semaphore.NewWeighted(maxFetches), rate.NewLimiter(fetchesPerSecond, fetchesPerSecond)}
}

// waitForTurn admits one fetch of the address with limits. Only one request of an address waits for the shared limits, so
// another address waits for at most one round. prepare runs in the address's turn and without a shared slot, because the
// address decides how long it takes.
func (q fetchQueue) waitForTurn(ctx context.Context, limits *clientLimits, prepare func() error) (release func(), err error) {
	if err := limits.fetchTurn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer limits.fetchTurn.Release(1)
	if err := prepare(); err != nil {
		return nil, err
	}
	if err := q.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release = func() { q.slots.Release(1) }
	if q.budget.Wait(ctx) != nil {
		release()
		return nil, cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
	return release, nil
}

// waitForFetch runs startFetch on the loop, and returns what it delivers. It calls release when the fetch ends, which may
// be after ctx has.
func (g *Gateway) waitForFetch(ctx context.Context, release func(), startFetch func(deliver func([]byte, error))) ([]byte, error) {
	type fetched struct {
		data []byte
		err  error
	}
	result, err := callOnLoop(ctx, g, func(deliver func(fetched)) {
		startFetch(func(data []byte, err error) {
			release()
			deliver(fetched{data, err})
		})
	})
	return result.data, cmp.Or(err, result.err)
}
