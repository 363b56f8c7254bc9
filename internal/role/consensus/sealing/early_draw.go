package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// HandleFinalizeVote reports that the node's Finalize vote for block is synced. The Sealer retains
// block read-only.
func (s *Sealer) HandleFinalizeVote(block *protocol.Block) {
	if state := s.getHeight(block.Header.Height); state != nil && state.height > s.tip.Height {
		state.votedBlock = block
		s.shareEarlyDraws()
	}
}

// shareEarlyDraws shares the draws of the tip's child, if that has this node's Finalize vote. A draw
// needs the shares of q-f honest nodes, whose votes leave too few to nullify the block's view, so no
// draw exists for a block that can be abandoned (I9). A vote for a descendant does not suffice,
// because the nodes' votes could then be in different views.
//
// A block with decisions waits for its finalization, because they can void an ancestor's batch or
// convict a signer. For any other block, the tip's ChainState gives the same answers as its own.
func (s *Sealer) shareEarlyDraws() {
	state := s.heights[s.tip.Height+1]
	if state == nil || state.votedBlock == nil || len(state.votedBlock.Payload.Decisions) > 0 {
		return
	}
	block := state.votedBlock
	blockID := block.Header.ComputeID()
	for _, r := range state.results {
		header, parentHeader := &r.result.Header, s.findLiveParent(r)
		if header.BlockID != blockID || header.Voided.Count() > 0 || parentHeader == nil || parentHeader.BlockID != block.Header.Parent ||
			len(r.signatures) < s.committee.GetResultQuorum() || slices.Contains(state.refuted, r.id) {
			continue
		}
		if r.validity == resultUnchecked {
			r.checkValidity(s.committee, parentHeader, block)
		}
		if r.validity == resultValid {
			s.shareDraw(state, r)
		}
	}
}
