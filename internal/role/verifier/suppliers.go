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

const (
	// preferenceIntervals is the period, in report intervals, at which verifiers that prefer a supplier in
	// another site than their first return to that site. They do so together, so that executors which withhold
	// pushes delay only a few blocks.
	preferenceIntervals = 100
	// The preferred supplier gains 1 in score per push, up to maxScore, and a missing push costs missCost.
	// That push may have been due from a backup.
	maxScore, missCost = 32, 6
	// earlyFailurePenalty is the penalty of a supplier that loses the preference before it reaches maxScore.
	// That of any other is 1.
	earlyFailurePenalty = 8
)

// supplierChoice is the verifier's preference among its suppliers. The executors themselves replace
// one that is slow or down, so the preference changes only when pushes are missing or invalid.
type supplierChoice struct {
	env                node.Env
	interval           time.Duration
	suppliers          scheduling.Suppliers
	executors          []protocol.Member
	rank               int
	changedAt          time.Time
	score              int
	hasReachedMaxScore bool
	// penalties is indexed by executor.
	penalties []int
	// lastSource is the index of the executor that sent the latest valid data, in a push if isLastSourcePusher.
	lastSource         int
	isLastSourcePusher bool

	changes prometheus.Counter
}

func makeExecutorID(index int) peer.ID { return peer.ID{Role: peer.Executor, Index: index} }

func newSupplierChoice(env node.Env, committee *protocol.Committee) *supplierChoice {
	suppliers := scheduling.AssignSuppliers(committee)[env.Self().Index]
	return &supplierChoice{
		env: env, interval: scheduling.GetReportInterval(committee), suppliers: suppliers, executors: committee.Executors,
		penalties: make([]int, len(suppliers)), lastSource: suppliers[0], isLastSourcePusher: true,
		changes: node.NewCounter(env, "remint_verifier_supplier_changes_total", "Changes of the preferred supplier after a missing or invalid push."),
	}
}

func (c *supplierChoice) isNear(rank int) bool {
	return c.executors[c.suppliers[rank]].Site == c.executors[c.suppliers[0]].Site
}

func (c *supplierChoice) getRank() int {
	if period := preferenceIntervals * c.interval; !c.isNear(c.rank) && !c.env.Now().Truncate(period).Equal(c.changedAt.Truncate(period)) {
		c.changePreference(c.isNear)
	}
	return c.rank
}

func (c *supplierChoice) getPreferred() peer.ID { return makeExecutorID(c.suppliers[c.getRank()]) }

// changePreference prefers the allowed one of the other eligible suppliers with the lowest penalty. Equal
// ones follow in rotation.
func (c *supplierChoice) changePreference(isAllowed func(rank int) bool) {
	eligible, best := c.suppliers.ListEligible(), c.rank
	for offset := 1; offset < len(eligible); offset++ {
		rank := (c.rank + offset) % len(eligible)
		if isAllowed(rank) && (best == c.rank || c.penalties[eligible[rank]] < c.penalties[eligible[best]]) {
			best = rank
		}
	}
	c.rank, c.changedAt, c.score, c.hasReachedMaxScore = best, c.env.Now(), 0, false
}

func (c *supplierChoice) preferNext() {
	if failed := c.getPreferred().Index; c.hasReachedMaxScore {
		c.penalties[failed]++
	} else {
		c.penalties[failed] += earlyFailurePenalty
	}
	c.changePreference(func(int) bool { return true })
	c.changes.Inc()
}

func (c *supplierChoice) recordPush(sender peer.ID) {
	if c.lastSource, c.isLastSourcePusher = sender.Index, true; sender == c.getPreferred() {
		c.score = min(c.score+1, maxScore)
		c.hasReachedMaxScore = c.hasReachedMaxScore || c.score == maxScore
	}
}

func (c *supplierChoice) recordReply(sender peer.ID) {
	c.lastSource, c.isLastSourcePusher = sender.Index, false
}

// recordMissingPush ignores a block with a time before the last change, which did not apply to it.
func (c *supplierChoice) recordMissingPush(blockTimeMs uint64) {
	if time.UnixMilli(int64(blockTimeMs)).Sub(c.changedAt) > c.interval {
		if c.score -= missCost; c.score < 0 {
			c.preferNext()
		}
	}
}

func (c *supplierChoice) recordInvalidMessage(sender peer.ID) {
	if sender == c.getPreferred() {
		c.preferNext()
	}
}

// listSources returns all executors in the order in which a pull asks them. lastSource is known
// to work, so it is first, unless it is a pusher and the pull replaces a missing push.
func (c *supplierChoice) listSources(isPushMissing bool) []peer.ID {
	var sources []peer.ID
	for _, executor := range c.suppliers {
		if executor != c.lastSource {
			sources = append(sources, makeExecutorID(executor))
		}
	}
	index := 0
	if isPushMissing && c.isLastSourcePusher {
		index = min(1, len(sources))
	}
	return slices.Insert(sources, index, makeExecutorID(c.lastSource))
}
