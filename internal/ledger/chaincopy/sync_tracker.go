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
	// heights and verifierHeights hold the latest claims of each executor, which can fall if that executor restarts.
	heights, verifierHeights []uint64
	// heardAt holds the time of those claims.
	heardAt []time.Time
	// copied holds the highest heights that f+1 executors have claimed.
	copied SyncNotice
}

// StartSyncTracker calls onCopied whenever GetCopiedHeight or GetVerifierHeight has risen.
func StartSyncTracker(env node.Env, committee *protocol.Committee, onCopied func()) *SyncTracker {
	// Every node can construct the epoch's first block, which therefore needs no copy.
	count, firstHeight := len(committee.Executors), committee.MakeFirstBlock().Header.Height
	t := &SyncTracker{
		heights: make([]uint64, count), verifierHeights: make([]uint64, count), heardAt: make([]time.Time, count),
		copied: SyncNotice{Height: firstHeight, VerifierHeight: firstHeight},
	}
	findQuorumHeight := func(heights []uint64) uint64 {
		return slices.Sorted(slices.Values(heights))[count-committee.GetResultQuorum()]
	}
	handleNotice := func(sender peer.ID, notice *SyncNotice) {
		t.heights[sender.Index], t.verifierHeights[sender.Index], t.heardAt[sender.Index] = notice.Height, notice.VerifierHeight, env.Now()
		previous := t.copied
		t.copied.Height = max(previous.Height, findQuorumHeight(t.heights))
		t.copied.VerifierHeight = max(previous.VerifierHeight, findQuorumHeight(t.verifierHeights))
		if t.copied != previous {
			onCopied()
		}
	}
	node.Handle(env, handleNotice, peer.Executor)
	node.Handle(env, func(sender peer.ID, result *protocol.SignedResult) {
		if result.Synced != nil {
			handleNotice(sender, (*SyncNotice)(result.Synced))
		}
	}, peer.Executor)
	return t
}

// GetCopiedHeight returns the height through which f+1 executors have reported the finalized chain as synced.
func (t *SyncTracker) GetCopiedHeight() uint64 { return t.copied.Height }

// GetVerifierHeight returns a height at or above which, according to f+1 executors, f+1 verifiers have synced a finalization.
func (t *SyncTracker) GetVerifierHeight() uint64 { return t.copied.VerifierHeight }

// IsFollowing reports whether the executor with index has claimed minHeight or more since minTime.
func (t *SyncTracker) IsFollowing(index int, minHeight uint64, minTime time.Time) bool {
	return t.heights[index] >= minHeight && !t.heardAt[index].Before(minTime)
}
