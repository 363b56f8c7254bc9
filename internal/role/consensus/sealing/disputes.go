package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// disputeRules decides on voids, keeps and refutations. It returns the decisions for which the node must vote, after it
// has written what those votes commit the node to.
type disputeRules struct {
	*heightTable
	// ballots is only read.
	ballots *decisionPool
}

// findMissingBatch returns the header of the batch that executor reports missing. It returns nil if executor
// is convicted, or unless void names a finalized, unsealed batch that is not voided yet.
func (d *disputeRules) findMissingBatch(executor peer.ID, void protocol.Void) *protocol.BatchHeader {
	state := d.getHeight(void.Height)
	if state == nil || void.Height > d.tip.Height || d.tip.ChainState.ConvictedExecutors.Has(executor.Index) {
		return nil
	}
	block := d.loadBlock(state)
	if block == nil || void.BatchIndex >= len(block.Payload.Batches) || d.getVoided(state).Has(void.BatchIndex) {
		return nil
	}
	return &block.Payload.Batches[void.BatchIndex]
}

func (d *disputeRules) isRefuted(height uint64, resultID protocol.Hash) bool {
	state := d.heights[height]
	return state != nil && slices.Contains(state.refuted, resultID)
}

// attestVoid returns the attestation that a batch is missing, or nil if the rules do not allow it.
func (d *disputeRules) attestVoid(void protocol.Void) []protocol.Decision {
	decision := protocol.Decision{Kind: protocol.VoidBatch, Height: void.Height, Index: void.BatchIndex}
	state := d.getHeight(void.Height)
	if state == nil || !d.ballots.isUndecided(decision) {
		return nil
	}
	if d.mayBeSealed(void.Height) {
		d.env.Logger().Warn("a missing batch is not voided, because its height may be sealed: start every executor and collector",
			"height", void.Height, "index", void.BatchIndex)
		return nil
	}
	// The last entries of ChainState.Voids are reserved for the height whose seal frees entries.
	if void.Height > d.getSealedHeight()+1 && len(d.tip.ChainState.Voids) >= protocol.MaxVoids/2 {
		return nil
	}
	isSuperseded := func(resultID protocol.Hash) bool {
		r := state.findResult(resultID)
		return r != nil && r.isSuperseded()
	}
	isStored := d.commitments.GetAttested(void.Height).Has(void.BatchIndex)
	if !d.commitments.AttestVoid(d.getChain(), void, d.ballots.countVotes(decision), isSuperseded) {
		return nil
	}
	if !isStored {
		attested := d.commitments.GetAttested(void.Height)
		d.env.Persist(d.store, d.makeHeightBatch(state, kindAttestations, protocol.Hash{}, &attested), nil)
	}
	return []protocol.Decision{decision}
}

// listAttestations returns the stored attestations of state that the node may repeat.
func (d *disputeRules) listAttestations(state *heightState) (attestations []protocol.Decision) {
	for batchIndex := range d.commitments.GetAttested(state.height).All() {
		decision := protocol.Decision{Kind: protocol.VoidBatch, Height: state.height, Index: batchIndex}
		if d.ballots.canRepeatVote(decision) {
			attestations = append(attestations, decision)
		}
	}
	return attestations
}

// listKeeps returns the KeepHeight decisions from the lowest unsealed height through lastHeight, as far as all of
// those heights are approved.
func (d *disputeRules) listKeeps(lastHeight uint64) (keeps []protocol.Decision) {
	for height := d.getSealedHeight() + 1; height <= lastHeight && d.heights[height] != nil; height++ {
		r := d.heights[height].findApproved()
		if r == nil {
			break
		}
		keeps = append(keeps,
			protocol.Decision{Kind: protocol.KeepHeight, Height: height, Index: r.result.Header.Voided.Count()})
	}
	return keeps
}

// listRecoveryKeeps returns the keeps of the lowest heights at which more than f nodes abstain.
func (d *disputeRules) listRecoveryKeeps() []protocol.Decision {
	return d.listKeeps(min(d.commitments.GetRecoveryHeight(), d.getSealedHeight()+retriedHeights))
}

// listStallKeeps returns the keep of the lowest unsealed height, if attestations may have split the nodes there.
func (d *disputeRules) listStallKeeps() []protocol.Decision {
	if !d.ballots.isDisputed(d.getSealedHeight() + 1) {
		return nil
	}
	return d.listKeeps(d.getSealedHeight() + 1)
}

// refuteResult bars a result with a wrong chunk, and thereby its descendants, from being sealed. It returns the
// convictions of its signers, and false if nothing has changed.
func (d *disputeRules) refuteResult(height uint64, key chunkKey) (convictions []protocol.Decision, isNew bool) {
	state := d.getHeight(height)
	if state == nil || slices.Contains(state.refuted, key.resultID) {
		return nil, false
	}
	d.env.Logger().Info("challenge refuted a result",
		"height", height, "result", key.resultID.String(), "chunk", key.chunkIndex)
	state.refuted = append(state.refuted, key.resultID)
	d.env.Persist(d.store, d.makeHeightBatch(state, kindRefutation, key.resultID, &key.resultID), nil)
	r := state.findResult(key.resultID)
	if r != nil {
		convictions = r.listConvictions()
	}
	return convictions, true
}
