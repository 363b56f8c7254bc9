package verifier

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// preferenceIntervals is the period, in report intervals, at which verifiers that prefer a supplier in
// another site than their first return to that. They do so together, so that executors which withhold
// pushes delay only a few blocks.
const preferenceIntervals = 100

// supplierChoice is the verifier's preference among its suppliers. The executors themselves replace
// one that is slow or down, so the preference changes only when a promised push is missing or invalid.
type supplierChoice struct {
	env       node.Env
	interval  time.Duration
	suppliers scheduling.Suppliers
	executors []protocol.Member
	rank      int
	changedAt time.Time
	// lastPusher is the index of the executor that sent the latest valid push.
	lastPusher int

	changes prometheus.Counter
}

func makeExecutorID(index int) peer.ID { return peer.ID{Role: peer.Executor, Index: index} }

func newSupplierChoice(env node.Env, committee *protocol.Committee) *supplierChoice {
	suppliers := scheduling.AssignSuppliers(committee)[env.Self().Index]
	return &supplierChoice{
		env: env, interval: scheduling.GetReportInterval(committee), suppliers: suppliers, executors: committee.Executors, lastPusher: suppliers[0],
		changes: node.NewCounter(env, "remint_verifier_supplier_changes_total", "Changes of the preferred supplier after a missing or invalid push."),
	}
}

func (c *supplierChoice) getRank() int {
	isDistant := c.executors[c.suppliers[c.rank]].Site != c.executors[c.suppliers[0]].Site
	if period := preferenceIntervals * c.interval; isDistant && !c.env.Now().Truncate(period).Equal(c.changedAt.Truncate(period)) {
		return 0
	}
	return c.rank
}

func (c *supplierChoice) getPreferred() peer.ID { return makeExecutorID(c.suppliers[c.getRank()]) }

func (c *supplierChoice) preferNext() {
	c.rank, c.changedAt = (c.getRank()+1)%len(c.suppliers.ListEligible()), c.env.Now()
	c.changes.Inc()
}

// recordMissingPush ignores a block with a time before the last change, which did not apply to it.
func (c *supplierChoice) recordMissingPush(blockTimeMs uint64) {
	if time.UnixMilli(int64(blockTimeMs)).Sub(c.changedAt) > c.interval {
		c.preferNext()
	}
}

func (c *supplierChoice) recordInvalidMessage(sender peer.ID) {
	if sender == c.getPreferred() {
		c.preferNext()
	}
}

// listSources returns all executors in the order in which a pull asks them. The last pusher is known
// to work, so it is first, unless the pull replaces a missing push.
func (c *supplierChoice) listSources(isPushMissing bool) []peer.ID {
	var sources []peer.ID
	for _, executor := range c.suppliers {
		if executor != c.lastPusher {
			sources = append(sources, makeExecutorID(executor))
		}
	}
	index := 0
	if isPushMissing {
		index = min(1, len(sources))
	}
	return slices.Insert(sources, index, makeExecutorID(c.lastPusher))
}
