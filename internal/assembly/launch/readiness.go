package launch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/replica"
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

// errHung marks a node that can do no work although its process runs. To its peers, it is down.
var errHung = errors.New("the node is hung")

// checkDisk returns an errHung while a write of the node hangs. It runs on the loop.
func (n *runningNode) checkDisk() error {
	if disk, hasDisk := n.env.(interface{ CheckDisk() error }); hasDisk {
		if err := disk.CheckDisk(); err != nil {
			return fmt.Errorf("%w: %w", errHung, err)
		}
	}
	return nil
}

// checkServing returns nil if the node does its own work, whatever the state of the other nodes of its role.
func (n *runningNode) checkServing(ctx context.Context) error {
	err := n.checkRole(ctx)
	if errors.Is(err, replica.ErrIndexPartial) || errors.Is(err, replica.ErrFewCopies) || errors.Is(err, replica.ErrTracing) {
		return nil
	}
	return err
}

// checkRole is checkServing, but also fails for a gateway whose index is partial, or whose blocks have too few copies,
// and for a node that is tracing old heights.
func (n *runningNode) checkRole(ctx context.Context) error {
	reason, isAnswered := callOnLoop(ctx, n.env, func() error {
		if err := n.checkDisk(); err != nil {
			return err
		}
		if n.role.CheckReady == nil {
			return nil
		}
		err := n.role.CheckReady()
		if err != nil || n.agent == nil {
			return err
		}
		return n.agent.CheckReady()
	})
	if !isAnswered {
		return fmt.Errorf("%w: the event loop does not respond", errHung)
	}
	return reason
}

// checkReady returns nil if it is safe to stop this node (I15), by the latest diagnosis.
func (n *runningNode) checkReady(ctx context.Context) error {
	if n.outages == nil {
		return n.checkRole(ctx)
	}
	return errors.Join(n.checkRole(ctx), n.outages.CheckReady())
}

// refreshAndCheckReady is checkReady for an operator, who may have stopped a node a moment ago.
func (n *runningNode) refreshAndCheckReady(ctx context.Context) error {
	if n.outages == nil {
		return n.checkRole(ctx)
	}
	peersErr := n.outages.ProbeReady(ctx)
	return errors.Join(n.checkRole(ctx), peersErr)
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
