package verifier

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/cache"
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
	// A late reply lengthens the timeout of its source to at most maxPullTimeout, and for minEjection.
	maxPullTimeout, maxTimedPulls = 2 * time.Second, 256
	// The margin of a pull doubles with each of its timeouts, at most maxDoublings times.
	maxDoublings = 3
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
	// suspects ejects an executor at its first missing push or late reply, because a large result's suppliers take turns
	// and rarely miss three in a row. That only makes it the last of the equally near ones, and the last source of a pull.
	suspects  *selector.Selector[peer.ID]
	pullTimes *cache.FIFO[pullKey, time.Time]
	// links is indexed by executor. It is read again while watchCount is positive, which falls with each interval.
	links      []node.Link
	watchCount int
	// A reconnected executor is the last choice until its time in restoredUntil, because it probably catches up.
	restoredUntil []time.Time
	// routes is the current order. It is replaced and never modified.
	routes []protocol.ExecutorRoute
	// missScore is negative after an ejection, because the misses of the blocks in flight are not the successor's.
	missScore int

	changes prometheus.Counter
}

type pullKey struct {
	chunk  chunkKey
	source peer.ID
}

func makeExecutorID(index int) peer.ID { return peer.ID{Role: peer.Executor, Index: index} }

func newSupplierChoice(env node.Env, committee *protocol.Committee) *supplierChoice {
	c := &supplierChoice{
		env: env, interval: scheduling.GetReportInterval(committee),
		links: make([]node.Link, len(committee.Executors)), watchCount: watchIntervals,
		restoredUntil: make([]time.Time, len(committee.Executors)),
		pullTimes:     cache.NewFIFO[pullKey, time.Time](maxTimedPulls),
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
	c.selector = selector.New(config)
	config.LatencyLifetime, config.EstimateLatency = minEjection, func(executor peer.ID) time.Duration { return c.links[executor.Index].RoundTrip }
	c.suspects = selector.New(config)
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
		if hasFailed := link.Up || c.env.Now().Before(c.restoredUntil[index]); hasFailed && !c.links[index].Up {
			c.restoredUntil[index] = c.env.Now().Add(minEjection)
		}
	}
	c.updateRoutes()
}

func (c *supplierChoice) getDistance(executor peer.ID) time.Duration {
	link := c.links[executor.Index]
	if !link.Up {
		return time.Hour
	}
	distance := link.RoundTrip.Truncate(scheduling.DistanceStep)
	if c.env.Now().Before(c.restoredUntil[executor.Index]) {
		distance += time.Minute
	}
	return distance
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

func (c *supplierChoice) suspect(executor peer.ID) { c.suspects.Eject(c.env.Now(), executor) }

// recordPush is called for the first push of a planned chunk.
func (c *supplierChoice) recordPush() {
	c.missScore = max(c.missScore-1, 0)
}

// recordMissingPush is called for a planned chunk that was answered without a push. It returns the executors in
// namedSuppliers.
func (c *supplierChoice) recordMissingPush(namedSuppliers []int) (suspects []peer.ID) {
	c.watchLinks()
	for _, executor := range c.shuffled {
		if slices.Contains(namedSuppliers, executor.Index) {
			c.suspect(executor)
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
// chunk, so the nearest of them is first, unless it is suspected.
func (c *supplierChoice) listSources(requesters bitmap.Bitmap) []peer.ID {
	var likely, others, suspected []peer.ID
	for _, route := range c.routes {
		switch executor := makeExecutorID(route.Executor); {
		case c.getHealth(executor) != protocol.SupplierHealthy:
			suspected = append(suspected, executor)
		case requesters.Has(route.Executor):
			likely = append(likely, executor)
		default:
			others = append(others, executor)
		}
	}
	return slices.Concat(likely, others, suspected)
}

// startPull returns the timeout of a request. A source that replies late gets a longer one, so that it causes no further
// copy. A source that never replies costs only the short one.
func (c *supplierChoice) startPull(key pullKey, timeoutCount int) time.Duration {
	c.pullTimes.Add(key, c.env.Now(), 1)
	return min(c.suspects.GetTimeout(c.env.Now(), key.source, c.interval/2<<min(timeoutCount, maxDoublings)), maxPullTimeout)
}

func (c *supplierChoice) recordReply(key pullKey) {
	if sentAt := c.pullTimes.Get(key); !sentAt.IsZero() {
		c.suspects.RecordLatency(c.env.Now(), key.source, c.env.Now().Sub(sentAt))
	}
}
