package replica

import (
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// maxPruneStep is the most heights that may wait to be pruned together.
const maxPruneStep = 256

// HistoryConfig holds an operator's choices about sealed blocks. The zero value keeps all of them.
type HistoryConfig struct {
	// RetainedHeights is the least number of recent heights that the node keeps. 0 keeps all.
	RetainedHeights uint64
	// PrefersSnapshot makes a node that starts more than maxReadyLag behind take a snapshot without
	// comparing costs. It then has the latest state before it fetches any old block. It is off because
	// replay is usually faster in total; turn it on for a slow link. See journal/backfill.md.
	PrefersSnapshot bool
	// Archive, if not nil, receives every block before the node deletes it.
	Archive *segments.Archive
	// WorkEnv, if not nil, outlives the epoch and runs the calls of Archive.
	WorkEnv node.Env
}

// listMissingHeights returns the sealed heights that the node should hold and lacks: those from the
// retention floor on, and those in unarchived, which the external archive lacks.
func (l *ledger) listMissingHeights(unarchived heights.Set) heights.Set {
	return unarchived.AddRange(heights.Range{First: l.getRetentionFloor(), Last: unknownHeight}).RemoveRanges(l.extent.held...)
}

// getRetentionFloor returns the lowest height that the archive should hold.
func (l *ledger) getRetentionFloor() uint64 {
	if l.history.RetainedHeights == 0 {
		return 1
	}
	return l.getHeight() - min(l.getHeight(), l.history.RetainedHeights) + 1
}

// getPruneHeight returns the highest height below the retention floor that a restart does not replay.
func (l *ledger) getPruneHeight() uint64 {
	return min(l.getRetentionFloor()-1, l.checkpointer.latest.BaseHeight)
}

// pruneArchive deletes the heights up to the prune height, unless an archiver does that. A gateway stops at the first
// that no honest executor is known to have (I17).
func (c *core) pruneArchive() {
	l := c.ledger
	lastHeight, minHeight := l.getPruneHeight(), l.extent.held[0].First+min(l.history.RetainedHeights, maxPruneStep)-1
	if l.history.Archive != nil || lastHeight == 0 || lastHeight < minHeight {
		return
	}
	if c.env.Self().Role == peer.Gateway {
		if uncopied := c.backfill.holders.listUncopiedHeights(lastHeight); len(uncopied) > 0 {
			lastHeight = uncopied[0].First - 1
		}
	}
	if lastHeight >= minHeight {
		l.deleteHeights(heights.Range{First: 1, Last: lastHeight})
	}
}

func (l *ledger) deleteHeights(span heights.Range) {
	var batch storage.Batch
	batch.DeleteRange(makeHeadKey(span.First), makeHeadKey(span.Last+1))
	l.storeExtent(l.extent.stored.RemoveRanges(span), &batch, nil)
}
