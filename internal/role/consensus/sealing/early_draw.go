package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// votedBlock is an unfinalized block that this node's synced Finalize vote would make final. The zero value is none.
type votedBlock struct {
	block *protocol.Block
	id    protocol.Hash
	// hasOwnVote is false if the vote is only for a descendant.
	hasOwnVote bool
}

// recordFinalizeVote is Sealer.HandleFinalizeVote.
func (v *voter) recordFinalizeVote(branch []*protocol.Block) {
	for index, block := range branch {
		state := v.getHeight(block.Header.Height)
		if state == nil {
			continue
		}
		if state.votedBranch.block != block {
			state.votedBranch = votedBlock{block: block, id: block.Header.ComputeID()}
		}
		if index == len(branch)-1 {
			state.votedBranch.hasOwnVote = true
		}
	}
	v.shareEarlyDraws()
}

// shareEarlyDraws shares the draws of the unfinalized blocks that have this node's Finalize vote. A draw
// needs the shares of q-f honest nodes, whose votes leave too few to nullify the block's view, so no
// draw exists for a block that can be abandoned (I9). A vote for a descendant does not suffice,
// because the nodes' votes could then be in different views.
//
// It stops at a block with decisions, because they can void an ancestor's batch or convict a signer.
// Below that, the tip's ChainState gives the same answers as each block's own.
func (v *voter) shareEarlyDraws() {
	var parents []*resultState
	for height := v.tip.Height + 1; v.heights[height] != nil; height++ {
		state := v.heights[height]
		block := state.votedBranch.block
		if block == nil || len(block.Payload.Decisions) > 0 {
			return
		}
		parents = v.listEarlyResults(state, parents)
		for _, r := range parents {
			if state.votedBranch.hasOwnVote {
				v.shareDraw(state, r)
			}
		}
	}
}

// listEarlyResults returns the results at the height of state that will be live once its votedBranch is final.
// parents holds those of the previous height, unless that is the tip's.
func (v *voter) listEarlyResults(state *heightState, parents []*resultState) (results []*resultState) {
	block := state.votedBranch.block
	for _, r := range state.results {
		header := &r.result.Header
		if header.BlockID != state.votedBranch.id || header.Voided.Count() > 0 || slices.Contains(state.refuted, r.id) {
			continue
		}
		parentHeader := v.findLiveParent(r)
		parent := v.findParent(r)
		if slices.Contains(parents, parent) {
			parentHeader = &parent.result.Header
		}
		if parentHeader == nil || parentHeader.BlockID != block.Header.Parent {
			continue
		}
		if !r.shared &&
			len(v.commitments.ListUsableSigners(v.getChain(), header, r.signatures)) < v.committee.GetResultQuorum() {
			continue
		}
		if r.validity == resultUnchecked {
			r.checkValidity(v.committee, parentHeader, block)
		}
		if r.validity == resultValid {
			results = append(results, r)
		}
	}
	return results
}
