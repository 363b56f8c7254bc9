package sealing

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// findMissingBatch returns the header of the batch that executor reports missing. It returns nil if executor
// is convicted, or unless void names a finalized, unsealed batch that is not voided yet.
func (s *Sealer) findMissingBatch(executor peer.ID, void protocol.Void) *protocol.BatchHeader {
	state := s.getHeight(void.Height)
	if state == nil || void.Height > s.tip.Height || s.tip.ChainState.ConvictedExecutors.Has(executor.Index) {
		return nil
	}
	block := s.loadBlock(state)
	if block == nil || void.BatchIndex >= len(block.Payload.Batches) || s.getVoided(state).Has(void.BatchIndex) {
		return nil
	}
	return &block.Payload.Batches[void.BatchIndex]
}

// attestVoid attests that a batch is missing, if the rules allow it.
func (s *Sealer) attestVoid(void protocol.Void) {
	decision := protocol.Decision{Kind: protocol.VoidBatch, Height: void.Height, Index: void.BatchIndex}
	state := s.getHeight(void.Height)
	if state == nil || void.Height <= s.provenHeight || !s.decisions.isUndecided(decision) {
		return
	}
	// The last entries of ChainState.Voids are reserved for the height whose seal frees entries.
	if void.Height > s.getSealedHeight()+1 && len(s.tip.ChainState.Voids) >= protocol.MaxVoids/2 {
		return
	}
	isStored := s.commitments.GetAttested(void.Height).Has(void.BatchIndex)
	if !s.commitments.AttestVoid(s.getChain(), void, s.decisions.countVotes(decision), func(resultID protocol.Hash) bool {
		r := state.findResult(resultID)
		return r != nil && r.isSuperseded()
	}) {
		return
	}
	if attested := s.commitments.GetAttested(void.Height); !isStored {
		s.env.Persist(s.store, s.makeHeightBatch(state, kindAttestations, protocol.Hash{}, &attested), nil)
	}
	s.decisions.castVote(decision)
}
