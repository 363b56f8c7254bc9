package replica

import (
	"time"

	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/protocol/peer"
)

// The cost model that chooses between replay and a snapshot. journal/snapshot.md has its sources.
const (
	replayTransactionCost = 6 * time.Microsecond
	replayHeightCost      = 500 * time.Microsecond
	snapshotEntryCost     = time.Microsecond
	// defaultSnapshotOverhead covers the ramp-up, and favours replay, which needs no backfill.
	defaultSnapshotOverhead = 10 * time.Second
	// snapshotRetryDelay is the time for which replay continues after an abandoned snapshot.
	snapshotRetryDelay = 30 * time.Second
	// historyStallTimeout is the time without a commit after which replay counts as stalled.
	historyStallTimeout = 10 * time.Second
	// epochSealTimeout bounds the wait for a seal of the current epoch. It covers one replacement of the follower's sources.
	epochSealTimeout = 5 * time.Second
)

// isSnapshotCheaper compares a snapshot with the replay of heightCount heights. It assumes that
// each of their transactions added one entry.
func (c *core) isSnapshotCheaper(heightCount uint64) bool {
	tipCount := c.follower.GetTip().OrderedTransactions
	transactionCount := time.Duration(tipCount - min(tipCount, c.ledger.orderedTransactions))
	entryCount := time.Duration(c.ledger.state.GetStatistics().EntryCount) + transactionCount
	return transactionCount*replayTransactionCost+time.Duration(heightCount)*replayHeightCost >
		entryCount*snapshotEntryCost+defaultSnapshotOverhead
}

// isNextHeightPruned reports whether the node should give up the replay of its next height: if an honest executor no
// longer has it on its disk, unless a snapshot has just led to it. Another snapshot would take as long, and end behind
// the disks of the peers again, so the node replays from their archives instead.
//
// Once replay has stalled, one executor suffices if the node cannot execute its way to the seal, because all others
// may be down or behind as well.
func (c *core) isNextHeightPruned() bool {
	prunedCount := max(c.window.sources.countLacking(c.window.baseHeight+1), c.backfill.countPrunedHolders())
	isStalled := c.backfill.hasStalledFor(historyStallTimeout)
	if prunedCount > c.config.Committee.GetFaultBound(peer.Executor) {
		return isStalled || !c.isReplayingSnapshot
	}
	return prunedCount > 0 && isStalled && (c.isBeforeEpoch() || c.GetNetworkHeight() > c.ledger.getHeight()+fallbackHeights)
}

// isSnapshotDue reports whether a snapshot at baseHeight is cheaper than replay, or the next height is pruned.
func (c *core) isSnapshotDue(baseHeight uint64) bool {
	height := c.ledger.getHeight()
	if baseHeight <= height || c.env.Now().Before(c.snapshotAllowedAt) {
		return false
	}
	if c.isNextHeightPruned() {
		return true
	}
	return baseHeight > height+maxReadyLag && (c.ledger.state.IsComplete() || c.ledger.checkpointer.HasPartialSnapshot()) &&
		(c.config.History.PrefersSnapshot && height == c.startHeight || c.isSnapshotCheaper(baseHeight-height))
}

// pullParts requests no parts unless isNeeded, nor during a snapshot, which replaces their heights and needs the bandwidth.
func (c *core) pullParts(isNeeded bool) {
	if c.window.isPulling = isNeeded && c.update != syncingSnapshot; c.window.isPulling {
		c.window.pullParts()
	}
}

// awaitEpochSeal reports whether a snapshot must wait for a later base than baseHeight. A follower begins with the last seal of
// the previous epoch, from which the node would replay the whole current one. The wait is bounded, because the first seal of the
// epoch may need this node.
func (c *core) awaitEpochSeal(baseHeight uint64) bool {
	if baseHeight > c.config.Committee.GetBaseHeight() || c.hasSealWaitEnded {
		return false
	}
	if !c.hasSealWaitStarted {
		c.hasSealWaitStarted = true
		c.env.After(epochSealTimeout, func() {
			c.hasSealWaitEnded = true
			c.advance()
		})
	}
	return true
}

// startSnapshot reports whether a snapshot is due, in place of a commit, and starts its sync unless
// it awaits a seal. The state must have no unsealed writes.
func (c *core) startSnapshot() bool {
	base := statesync.Base{Seal: c.follower.GetLatestSeal(), OrderedTransactions: c.follower.GetTip().OrderedTransactions}
	if !c.isSnapshotDue(base.Seal.Header.Height) {
		return false
	}
	if c.awaitEpochSeal(base.Seal.Header.Height) {
		return true
	}
	c.update, c.records.snapshotHeight = syncingSnapshot, base.Seal.Header.Height+1
	c.records.updateSealRange()
	previousHeight := c.ledger.getHeight()
	c.snapshots.StartSync(base, func(isInstalled bool) {
		if isInstalled {
			c.isReplayingSnapshot = true
			c.updateUnlinkedHeights()
		} else {
			c.snapshotAllowedAt = c.env.Now().Add(snapshotRetryDelay)
		}
		c.reportSkipped(previousHeight, c.ledger.getHeight())
		c.tracer.Advance()
		c.window.advanceBase(c.ledger.getHeight())
		c.update = noUpdate
		c.records.endSnapshot()
		c.advance()
	})
	return true
}

// reportSkipped calls OnSkipped for a snapshot from previousHeight to baseHeight, in a time that does not grow with their distance.
func (c *core) reportSkipped(previousHeight, baseHeight uint64) {
	if c.config.OnSkipped == nil || baseHeight <= previousHeight {
		return
	}
	for height := previousHeight + 1; height < baseHeight && height <= previousHeight+MaxTrackedLead; height++ {
		c.config.OnSkipped(height)
	}
	c.config.OnSkipped(baseHeight)
}
