package replica

import (
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/follower"
	"github.com/remint/remint/internal/protocol"
)

// recordCursor is the position in the sequence of seal records. A historyFetcher supplies those up to the
// committee's base height, and the follower all later ones.
type recordCursor struct {
	committee *protocol.Committee
	ledger    *ledger
	follower  *follower.Follower
	// nextHeight is the height of the next record.
	nextHeight uint64
	// snapshotHeight is 0, or the height of the next record for the snapshot in progress, which takes all of the follower's.
	snapshotHeight uint64
}

// skipCommittedHeights moves the cursor past the heights that the ledger has.
func (r *recordCursor) skipCommittedHeights() {
	r.nextHeight = max(r.nextHeight, r.ledger.getHeight()+1)
}

// updateSealRange asks the follower for the records that fit the window, once the cursor is in the epoch, or else for
// those above the base of a snapshot.
func (r *recordCursor) updateSealRange() {
	if r.snapshotHeight > 0 {
		r.follower.SetSealRange(r.snapshotHeight, blockstore.MaxHeight)
	} else if r.nextHeight > r.committee.GetBaseHeight() {
		r.follower.SetSealRange(r.nextHeight, r.ledger.getHeight()+windowHeights)
	}
}

// endSnapshot returns the follower's records to the window.
func (r *recordCursor) endSnapshot() {
	r.snapshotHeight = 0
	// While the cursor is before the epoch, the follower must deliver nothing.
	r.follower.SetSealRange(0, 0)
	r.skipCommittedHeights()
	r.updateSealRange()
}

// getNetworkHeight returns the highest height that is known to be sealed.
func (r *recordCursor) getNetworkHeight() uint64 {
	return max(r.follower.GetLatestSeal().Header.Height, r.follower.GetTip().ChainState.SealedHeight, r.nextHeight-1)
}
