package aggregation

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

func (a *Aggregator) handleWorkReveal(_ peer.ID, reveal *protocol.WorkReveal) {
	// The order of iteration has no effect, because each aggregation is matched by itself.
	for _, target := range a.aggregations {
		if target.intake.height == reveal.Height && target.workDigests == nil &&
			slices.EqualFunc(target.drawn.Result.Chunks, reveal.WorkDigests, func(chunk protocol.Chunk, digest protocol.Hash) bool {
				return chunk.WorkHash == protocol.HashWorkDigest(digest)
			}) {
			target.workDigests = reveal.WorkDigests
		}
	}
}

// ScheduleAudit ends the aggregation, if any, of a result that is refuted or whose height is sealed. Its
// tags go to the Sealer once late approvals and the work digests have had time to arrive.
func (a *Aggregator) ScheduleAudit(resultID protocol.Hash) {
	target := a.aggregations[resultID]
	if target == nil || target.isAuditDue {
		return
	}
	target.isAuditDue = true
	target.scoreDeclines()
	a.env.After(a.getMaxTimeout(), func() {
		delete(a.aggregations, resultID)
		workDigests := make([]protocol.Hash, len(target.chunks))
		copy(workDigests, target.workDigests)
		var planned, answered bitmap.Bitmap
		for chunkIndex, chunk := range target.chunks {
			a.sealer.AuditTags(&target.tickets[chunkIndex], workDigests[chunkIndex], chunk.received)
			planned, answered = planned.Union(chunk.planned), answered.Union(chunk.listAnswering())
		}
		if target.hasPromptMedian() {
			a.tracker.RecordAbsences(planned, answered)
		}
	})
}
