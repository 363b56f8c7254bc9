package verifier

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A missing push adds missCost to the miss score, and each push removes 1. At maxMissScore its supplier
	// is ejected. That takes three misses in a row, and lost packets rarely cause it.
	missCost, maxMissScore = 8, 3 * 8
	// The first ejection lasts minEjection, and each further one ejectionFactor times as long.
	minEjection, maxEjection, ejectionFactor = 8 * time.Second, 10 * time.Minute, 4
	// Each read of an idle link costs a ping. So the links are read once in idleIntervals report intervals, and in each of
	// the watchIntervals after the start or a sign of a failure.
	idleIntervals, watchIntervals = 25, 10
)

// supplierChoice orders the executors, nearest first. The executors themselves replace one that is slow or down,
// so the verifier ejects one only if its pushes are missing or invalid.
type supplierChoice struct {
	env      node.Env
	interval time.Duration
	// shuffled orders equally near executors.
	shuffled []peer.ID
	selector *selector.Selector[peer.ID]
	// suspects ejects a supplier at its first missing push, because a large result's suppliers take turns and rarely
	// miss three in a row. That only makes it the last of the equally near ones.
	suspects *selector.Selector[peer.ID]
	// links is indexed by executor. It is read again while watchCount is positive, which falls with each interval.
	links      []node.Link
	watchCount int
	// routes is the current order. It is replaced and never modified.
	routes []protocol.ExecutorRoute
	// missScore is negative after an ejection, because the misses of the blocks in flight are not the successor's.
	missScore  int
	lastPusher peer.ID

	changes prometheus.Counter
}

func makeExecutorID(index int) peer.ID { return peer.ID{Role: peer.Executor, Index: index} }

func newSupplierChoice(env node.Env, committee *protocol.Committee) *supplierChoice {
	c := &supplierChoice{
		env: env, interval: scheduling.GetReportInterval(committee),
		links: make([]node.Link, len(committee.Executors)), watchCount: watchIntervals,
		changes: node.NewCounter(env, "remint_verifier_supplier_changes_total",
			"Suppliers ejected after missing or invalid pushes."),
	}
	for _, executor := range scheduling.ShuffleExecutors(env.Self().Index, len(committee.Executors)) {
		c.shuffled = append(c.shuffled, makeExecutorID(executor))
	}
	config := selector.Config[peer.ID]{
		MinEjection: minEjection, MaxEjection: maxEjection, EjectionFactor: ejectionFactor,
		EstimateLatency: c.getDistance,
	}
	c.selector, c.suspects = selector.New(config), selector.New(config)
	c.handleInterval()
	node.Repeat(env, c.interval, c.handleInterval)
	return c
}

// watchLinks is called at a sign that an executor has failed.
func (c *supplierChoice) watchLinks() { c.watchCount = watchIntervals }

func (c *supplierChoice) handleInterval() {
	c.watchCount--
	for index, link := range c.links {
		if c.watchCount >= 0 || c.watchCount%idleIntervals == 0 || !link.Up {
			c.links[index] = c.env.GetLink(makeExecutorID(index))
		}
	}
	c.updateRoutes()
}

func (c *supplierChoice) getDistance(executor peer.ID) time.Duration {
	link := c.links[executor.Index]
	if !link.Up {
		return time.Hour
	}
	return link.RoundTrip.Truncate(scheduling.DistanceStep)
}

func (c *supplierChoice) updateRoutes() {
	executors := slices.Clone(c.shuffled)
	c.selector.Rank(c.env.Now(), executors)
	c.routes = make([]protocol.ExecutorRoute, len(executors))
	for index, executor := range executors {
		roundTripMs := min(c.links[executor.Index].RoundTrip.Milliseconds(), math.MaxUint16)
		c.routes[index] = protocol.ExecutorRoute{Executor: executor.Index, RoundTripMs: uint16(roundTripMs), Health: c.getHealth(executor)}
	}
}

func (c *supplierChoice) getHealth(executor peer.ID) protocol.SupplierHealth {
	switch now := c.env.Now(); {
	case !c.links[executor.Index].Up || c.selector.IsEjected(now, executor):
		return protocol.SupplierFailed
	case c.suspects.IsEjected(now, executor):
		return protocol.SupplierSuspected
	}
	return protocol.SupplierHealthy
}

func (c *supplierChoice) eject(executor peer.ID) {
	c.selector.Eject(c.env.Now(), executor)
	c.changes.Inc()
	c.updateRoutes()
}

// recordPush is called for the first push of a planned chunk.
func (c *supplierChoice) recordPush(sender peer.ID) {
	c.lastPusher = sender
	c.missScore = max(c.missScore-1, 0)
}

// recordMissingPush is called for a planned chunk that was answered without a push. It returns the executors in
// namedSuppliers.
func (c *supplierChoice) recordMissingPush(namedSuppliers []int) (suspects []peer.ID) {
	c.watchLinks()
	for _, executor := range c.shuffled {
		if slices.Contains(namedSuppliers, executor.Index) {
			c.suspects.Eject(c.env.Now(), executor)
			suspects = append(suspects, executor)
		}
	}
	c.missScore += missCost
	if c.missScore >= maxMissScore {
		c.missScore = -maxMissScore
		c.eject(makeExecutorID(c.findSupplier(namedSuppliers)))
	}
	c.updateRoutes()
	return suspects
}

// findSupplier returns the executor that occurs f+1 times in namedSuppliers, or else the first choice.
func (c *supplierChoice) findSupplier(namedSuppliers []int) int {
	counts := map[int]int{}
	for _, executor := range namedSuppliers {
		counts[executor]++
		if executor < len(c.routes) && counts[executor] > peer.ComputeFaultBound(len(c.routes)) {
			return executor
		}
	}
	return c.routes[0].Executor
}

// listSources returns all executors in the order in which a pull asks them. The requesters are alive and have the
// chunk, so the nearest of them is first. The last pusher counts as one, unless its push is missing.
func (c *supplierChoice) listSources(requesters bitmap.Bitmap, isPushMissing bool) []peer.ID {
	var likely, others []peer.ID
	for _, route := range c.routes {
		executor := makeExecutorID(route.Executor)
		if requesters.Has(route.Executor) || executor == c.lastPusher && !isPushMissing {
			likely = append(likely, executor)
		} else {
			others = append(others, executor)
		}
	}
	return append(likely, others...)
}
