package launch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/runtime/node"
)

// readinessScrapeTimeout bounds the time for which a blocked event loop delays a scrape.
const readinessScrapeTimeout = time.Second

// callOnLoop returns the result of callback on the event loop of env, unless ctx ends first.
func callOnLoop[T any](ctx context.Context, env node.Env, callback func() T) (value T, isAnswered bool) {
	answer := make(chan T, 1)
	env.Post(func() { answer <- callback() })
	select {
	case value = <-answer:
		return value, true
	case <-ctx.Done():
		return value, false
	}
}

func (n *runningNode) checkReady(ctx context.Context) error {
	reason, isAnswered := callOnLoop(ctx, n.env, func() error {
		if n.role.CheckReady == nil {
			return nil
		}
		return n.role.CheckReady()
	})
	switch {
	case !isAnswered:
		return errors.New("the event loop does not respond")
	case n.outages != nil:
		return errors.Join(reason, n.outages.CheckReady())
	}
	return reason
}

// newReadinessCollector returns the metric remint_ready, which exists before the role has started.
func newReadinessCollector(running *atomic.Pointer[runningNode]) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "remint_ready", Help: "1 while /readyz answers 200, and otherwise 0."}, func() float64 {
		ctx, cancel := context.WithTimeout(context.Background(), readinessScrapeTimeout)
		defer cancel()
		if current := running.Load(); current != nil && current.checkReady(ctx) == nil {
			return 1
		}
		return 0
	})
}
