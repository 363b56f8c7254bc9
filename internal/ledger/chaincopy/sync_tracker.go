package chaincopy

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// SyncTracker collects the SyncNotice messages at a consensus node.
type SyncTracker struct {
	// heights holds the latest claim of each executor, which falls if that executor loses its disk.
	heights []uint64
	// heardAt holds the time of that claim.
	heardAt []time.Time
	// firstHeight is that of the epoch's first block, which needs no copy.
	firstHeight, copiedHeight uint64
}

// StartSyncTracker calls onCopied whenever GetCopiedHeight has risen.
func StartSyncTracker(env node.Env, committee *protocol.Committee, onCopied func()) *SyncTracker {
	t := &SyncTracker{
		heights: make([]uint64, len(committee.Executors)), heardAt: make([]time.Time, len(committee.Executors)),
	}
	t.firstHeight = committee.MakeFirstBlock().Header.Height
	node.Handle(env, func(sender peer.ID, notice *SyncNotice) {
		t.heights[sender.Index], t.heardAt[sender.Index] = notice.Height, env.Now()
		sorted := slices.Sorted(slices.Values(t.heights))
		height := sorted[len(sorted)-committee.GetResultQuorum()]
		if height > t.copiedHeight {
			t.copiedHeight = height
			onCopied()
		}
	}, peer.Executor)
	return t
}

// GetCopiedHeight returns the height through which f+1 executors have reported the finalized chain as synced.
func (t *SyncTracker) GetCopiedHeight() uint64 { return max(t.copiedHeight, t.firstHeight) }

// IsFollowing reports whether the executor with index has claimed minHeight or more since minTime.
func (t *SyncTracker) IsFollowing(index int, minHeight uint64, minTime time.Time) bool {
	return t.heights[index] >= minHeight && !t.heardAt[index].Before(minTime)
}
