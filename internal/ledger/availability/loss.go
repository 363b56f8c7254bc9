package availability

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	lossReviewInterval = 200 * time.Millisecond
	// A leader orders a backlog in one block if it has at most maxShallowChunks, and leaves half of the window to new
	// batches. In a deeper one, later batches overtake earlier ones, so the number of ordered transactions proves nothing.
	maxShallowChunks = 16
)

// Feed is what a holder learns from the consensus nodes beyond its Chain.
type Feed interface {
	// IsCurrent reports whether the Chain's tip is recent.
	IsCurrent() bool
	// GetBacklog returns the number of certified, unsealed transactions.
	GetBacklog() uint64
}

// LossTracker follows the batches that a holder may have signed before its store lost writes (I5). It
// cannot name them, so it waits for the seal of the whole backlog that existed at the holder's return.
type LossTracker struct {
	holder *Holder
	feed   Feed
	isLost bool
	// The backlog is ordered once the tip has orderedTransactions, and at the latest at lastHeight. Both
	// are 0 until the feed is current, and orderedTransactions also while the backlog is deep.
	orderedTransactions, lastHeight uint64
}

// TrackLoss starts the LossTracker of the holder's store.
func (h *Holder) TrackLoss(feed Feed) (*LossTracker, error) {
	isLost, err := node.HasLostWrites(h.store.store)
	t := &LossTracker{holder: h, feed: feed, isLost: isLost}
	if isLost {
		t.reviewLoss()
	}
	return t, err
}

// CheckReady returns an error while a certificate may rely on a batch that the holder has lost (I15).
func (t *LossTracker) CheckReady() error {
	if t.isLost {
		return fmt.Errorf("the batch store is new or old: waiting for the seal of the batches certified before the start, at sealed height %d",
			t.holder.getSealedHeight())
	}
	return nil
}

func (t *LossTracker) reviewLoss() {
	h := t.holder
	if t.feed.IsCurrent() {
		tip, backlog := h.config.Chain.GetTip(), t.feed.GetBacklog()
		if t.lastHeight == 0 {
			t.lastHeight = tip.Height + protocol.MaxBatchLifetime
		}
		parameters := &h.config.Committee.Parameters
		windowTransactions := min(parameters.WindowTransactions, parameters.WindowBytes/protocol.MaxTransactionBytes)
		if backlog > min(uint64(maxShallowChunks*parameters.ChunkTransactions), windowTransactions/2) {
			t.orderedTransactions = 0
		} else if t.orderedTransactions == 0 {
			t.orderedTransactions = tip.OrderedTransactions + backlog
		}
		if backlog == 0 || t.orderedTransactions > 0 && tip.OrderedTransactions >= t.orderedTransactions {
			t.lastHeight = min(t.lastHeight, tip.Height)
		}
		t.isLost = h.getSealedHeight() < t.lastHeight
	}
	if t.isLost {
		h.env.After(lossReviewInterval, t.reviewLoss)
		return
	}
	var batch storage.Batch
	node.ClearLostWrites(&batch)
	h.env.Persist(h.store.store, &batch, nil)
}
