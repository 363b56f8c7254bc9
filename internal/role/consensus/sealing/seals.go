package sealing

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/trace"
)

// recentSealCount is the number of sealed heights at which a late, wrong result still convicts.
const recentSealCount = 64

// findNextRecord returns the record of the lowest unsealed height if its block, seal and evidence are known, or nil.
func (t *heightTable) findNextRecord() *protocol.SealRecord {
	state := t.heights[t.getSealedHeight()+1]
	if t.getSealedHeight() >= t.tip.Height || state == nil || state.seal == nil {
		return nil
	}
	r := state.findResult(state.seal.ResultID)
	if r == nil || r.approved == nil {
		return nil
	}
	return &protocol.SealRecord{Approved: *r.approved, Signature: state.seal.Signature}
}

// appendRecord stores the verified record of the lowest unsealed height, and returns the convictions of the executors
// that signed another result of its input. record must have passed checkLineage.
func (t *heightTable) appendRecord(record *protocol.SealRecord) (convictions []protocol.Decision) {
	header := &record.Approved.Result.Header
	state := t.getHeight(header.Height)
	excluded := t.commitments.HandleSealed(header)
	t.saveSeal(record, state, excluded)
	t.setSeal(record.GetSeal())
	t.record = record
	for executor := range excluded.All() {
		convictions = append(convictions, protocol.Decision{Kind: protocol.ConvictWrongResult, Index: executor})
	}
	delete(t.heights, state.height)
	now := t.env.Now()
	trace.Record(t.env, trace.Sealed, state.height)
	observeSince(t.metrics.finalizedToSealed, state.finalizedAt, now)
	for _, r := range state.results {
		if r.id == t.sealedID {
			observeSince(t.metrics.approvedToSealed, r.approvedAt, now)
		} else if r.result.Header.HasSameInput(header) {
			convictions = append(convictions, r.listConvictions()...)
		}
	}
	return convictions
}

func (t *heightTable) setSeal(seal protocol.Seal) {
	t.seal, t.sealedID = seal, seal.Header.ComputeID()
	t.recentSealed = append(t.recentSealed[max(len(t.recentSealed)+1-recentSealCount, 0):], seal.Header)
	t.metrics.sealedHeight.Set(float64(seal.Header.Height))
}

// contradictsSeal reports whether header differs from a recently sealed result of the same input.
func (t *heightTable) contradictsSeal(header *protocol.ResultHeader, resultID protocol.Hash) bool {
	first := t.recentSealed[0].Height
	if header.Height < first || header.Height > t.getSealedHeight() {
		return false
	}
	sealed := &t.recentSealed[header.Height-first]
	return sealed.HasSameInput(header) && sealed.ComputeID() != resultID
}
