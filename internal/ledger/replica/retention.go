package replica

import (
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// maxPruneStep is the most heights that may wait to be pruned together.
const maxPruneStep = 256

// HistoryConfig holds an operator's choices about sealed blocks. The zero value keeps all of them.
type HistoryConfig struct {
	// RetainedHeights is the least number of recent heights that the node keeps. 0 keeps all.
	RetainedHeights uint64
	// RetainedChainHeights is the RetainedHeights of an executor's chaincopy.BlockCopyConfig.
	RetainedChainHeights uint64
	// PrefersSnapshot makes a node that starts more than maxReadyLag behind take a snapshot without
	// comparing costs. It then has the latest state before it fetches any old block. It is off because
	// replay is usually faster in total; turn it on for a slow link. See journal/backfill.md.
	PrefersSnapshot bool
	// Archive, if not nil, receives every block before the node deletes it.
	Archive *segments.Archive
	// WorkEnv, if not nil, outlives the epoch and runs the calls of Archive.
	WorkEnv node.Env
}

// getPruneHeight returns the highest height below the retention floor that a restart does not replay.
func (l *ledger) getPruneHeight() uint64 {
	return min(l.store.GetRetentionFloor()-1, l.checkpointer.GetManifest().BaseHeight)
}

// pruneStore deletes the heights up to the prune height, unless an archiver does that. A gateway stops at the first
// that no honest executor is known to have (I17).
func (c *core) pruneStore() {
	l := c.ledger
	lastHeight, minHeight := l.getPruneHeight(), l.store.GetHeld()[0].First+min(l.history.RetainedHeights, maxPruneStep)-1
	if l.history.Archive != nil || lastHeight == 0 || lastHeight < minHeight {
		return
	}
	if c.env.Self().Role == peer.Gateway {
		if uncopied := c.backfill.holders.listUncopiedHeights(lastHeight); len(uncopied) > 0 {
			lastHeight = uncopied[0].First - 1
		}
	}
	if lastHeight >= minHeight {
		l.store.DeleteHeights(heights.Range{First: 1, Last: lastHeight})
	}
}
