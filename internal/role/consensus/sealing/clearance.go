package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/storage"
)

// A node that has lost its disk shares no draw until it has a clearance, whose rule is in package safety. Each sealStatus carries
// the sender's report.

// recordDiskLoss takes the arguments of Sealer.Start. Every start in the epoch reports the same loss again, and once the chain has
// deleted the block at throughHeight, it reports the lowest height instead. Only lossView therefore shows that a loss is new.
func (t *heightTable) recordDiskLoss(throughHeight uint64, lossView protocol.View) {
	switch {
	case t.lossView != nil && *t.lossView == lossView:
		return
	case t.lossView == nil && t.commitments.GetAbstentionHeight() > 0 && throughHeight <= t.lowestHeight:
		// A release without tableLossView has recorded this loss a retention period ago, and may have counted it again after each deletion.
		t.commitments.WaiveClearance()
	case t.commitments.AbstainThrough(throughHeight):
		t.commitments.RequireClearance()
	}
	t.lossView = &lossView
	t.saveAbstention()
}

// reportClearHeight returns the fields of sealStatus with those names.
func (t *heightTable) reportClearHeight() (clearHeight, convictionHeight uint64) {
	convictionHeight, isClear := t.commitments.ReportClear(t.getChain(), t.tip.Height)
	if !isClear {
		return 0, 0
	}
	clearHeight = t.getSealedHeight()
	for height := range t.missedAttempts {
		clearHeight = min(clearHeight, height-1)
	}
	return clearHeight, convictionHeight
}

// requestClearance asks each peer whose report is missing, once the heights of the abstention are sealed. The request also repeats
// the node's claim to abstain, so more than f nodes without a clearance learn of each other.
func (s *Sealer) requestClearance() {
	commitments := s.table.commitments
	s.grantClearance()
	if !commitments.NeedsClearance() || !commitments.IsStarted() || s.table.getSealedHeight() < commitments.GetAbstentionHeight() {
		return
	}
	request := s.makeSealStatus(false)
	request.NeedsReport = true
	s.env.Send(request, slices.DeleteFunc(slices.Clone(s.peers), func(id peer.ID) bool { return commitments.HasClearReport(id.Index) })...)
}

// grantClearance stores a new clearance, and shares the draws that have waited for it. It needs no callback, because each share waits for a later sync.
func (s *Sealer) grantClearance() {
	if s.table.commitments.GrantClearance(s.table.getChain()) {
		var batch storage.Batch
		batch.Delete(storage.MakeKey(tableUncleared))
		s.env.Persist(s.store, &batch, nil)
		s.advanceHeights()
	}
}
