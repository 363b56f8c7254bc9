package replica

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/runtime/health"
)

// ErrFewCopies reports that emptying a gateway could lose sealed blocks. The gateway still serves.
var ErrFewCopies = health.MarkError(health.Serving, errors.New("this gateway may have the last copy of some blocks"))

// CheckCopies returns an ErrFewCopies while the disk has blocks that neither the node's external archive nor an
// honest executor is known to have (I15). It ignores the heights of the last holdingsLease, which no claim need name yet.
func (r *Replica) CheckCopies() error {
	h := r.backfill.holders
	uncopied := h.listUncopiedHeights(h.recentHeights[0]).RemoveRanges(r.archiver.GetStored()...)
	if len(uncopied) > 0 {
		return fmt.Errorf("%w: at most f=%d executors have confirmed the heights %s", ErrFewCopies, h.faultBound, uncopied)
	}
	return nil
}

// recordHeight is called once per holdingsInterval.
func (h *holders) recordHeight() {
	h.recentHeights = append(h.recentHeights[max(0, len(h.recentHeights)-int(holdingsLease/holdingsInterval)):], h.ledger.getHeight())
}

// listUncopiedHeights returns the stored heights up to lastHeight that at most f executors have claimed within holdingsLease.
func (h *holders) listUncopiedHeights(lastHeight uint64) heights.Set {
	var claims []heights.Set
	for _, executor := range h.executors {
		if executor.reportedAt.After(h.env.Now().Add(-holdingsLease)) {
			claims = append(claims, executor.served)
		}
	}
	return h.ledger.store.GetStored().IntersectSet(heights.MakeSet(1, lastHeight)).RemoveRanges(heights.FindCommon(claims, h.faultBound+1)...)
}
