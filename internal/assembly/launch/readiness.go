package launch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/runtime/health"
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

// checkOnLoop returns the result of check on the event loop, or a health.Hung reason if the loop or the disk does not respond.
func (n *runningNode) checkOnLoop(ctx context.Context, check func() error) error {
	reason, isAnswered := callOnLoop(ctx, n.env, func() error {
		if err := n.checkDisk(); err != nil {
			return err
		}
		return check()
	})
	if !isAnswered {
		return makeHungError(errors.New("the event loop does not respond"))
	}
	return reason
}

// checkDisk returns a health.Hung reason while a write of the node hangs. It runs on the loop.
func (n *runningNode) checkDisk() error {
	if disk, hasDisk := n.env.(interface{ CheckDisk() error }); hasDisk {
		if err := disk.CheckDisk(); err != nil {
			return makeHungError(err)
		}
	}
	return nil
}

func makeHungError(cause error) error {
	return health.MarkError(health.Hung, fmt.Errorf("the node is hung: %w", cause))
}

// checkHealth returns nil if the node is health.Ready, whatever the state of the other nodes of its role, or else the reason.
func (n *runningNode) checkHealth(ctx context.Context) error {
	if n.isStopping.Load() {
		return errors.New("the gateway is stopping")
	}
	return n.checkOnLoop(ctx, func() error {
		if n.role.CheckReady == nil {
			return nil
		}
		if err := n.role.CheckReady(); err != nil || n.agent == nil {
			return err
		}
		return n.agent.CheckReady()
	})
}

// checkServing is checkHealth for the level health.Serving.
func (n *runningNode) checkServing(ctx context.Context) error {
	if reason := n.checkHealth(ctx); health.GetLevel(reason) < health.Serving {
		return reason
	}
	return nil
}

// checkReady returns nil if it is safe to stop this node (I15), by the latest diagnosis.
func (n *runningNode) checkReady(ctx context.Context) error {
	if n.outages == nil {
		return n.checkHealth(ctx)
	}
	return errors.Join(n.checkHealth(ctx), n.outages.CheckReady())
}

// refreshAndCheckReady is checkReady for an operator, who may have stopped a node a moment ago.
func (n *runningNode) refreshAndCheckReady(ctx context.Context) error {
	if n.outages == nil {
		return n.checkHealth(ctx)
	}
	peersErr := n.outages.ProbeReady(ctx)
	return errors.Join(n.checkHealth(ctx), peersErr)
}

// nodeCheck is one of the checks above.
type nodeCheck func(*runningNode, context.Context) error

// newCheckHandler answers 200 if check passes, and otherwise 503 with failureLabel and the reason.
func newCheckHandler(running *atomic.Pointer[runningNode], failureLabel string, check nodeCheck) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		err := errors.New("loading the stored state")
		current := running.Load()
		if current != nil {
			err = check(current, request.Context())
		}
		if err != nil {
			http.Error(writer, failureLabel+": "+err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// newCheckGauge returns a metric that is 1 while check passes, and exists before the role has started.
func newCheckGauge(running *atomic.Pointer[runningNode], name, help string, check nodeCheck) prometheus.Collector {
	options := prometheus.GaugeOpts{Name: name, Help: help}
	return prometheus.NewGaugeFunc(options, func() float64 {
		ctx, cancel := context.WithTimeout(context.Background(), readinessScrapeTimeout)
		defer cancel()
		current := running.Load()
		if current != nil && check(current, ctx) == nil {
			return 1
		}
		return 0
	})
}

// listReadinessCollectors returns the metrics remint_serving and remint_ready.
func listReadinessCollectors(running *atomic.Pointer[runningNode]) []prometheus.Collector {
	return []prometheus.Collector{
		newCheckGauge(running, "remint_serving", "1 while /servingz answers 200, and otherwise 0.", (*runningNode).checkServing),
		newCheckGauge(running, "remint_ready", "1 while the node is ready by the last periodic diagnosis, and otherwise 0.",
			(*runningNode).checkReady),
	}
}
