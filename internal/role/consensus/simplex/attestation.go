package simplex

import "github.com/remint/remint/internal/protocol"

// findAttested returns the ID of the block in view that has this node's Notarize vote or f+1 of them, and so is
// valid: the first honest voter got it from its leader, and verified it with all of its batch certificates.
func (v *viewTable) findAttested(view protocol.View) (id protocol.Hash, found bool) {
	r := v.rounds[view]
	if r == nil {
		return id, false
	}
	if own := r.cast[Notarize]; own != nil {
		return own.BlockID, true
	}
	for _, t := range r.tallies {
		if t.ballot.Kind == Notarize && t.Count() > v.faultBound {
			return t.ballot.BlockID, true
		}
	}
	return id, false
}

// adoptAttestedBlocks lets the node vote for attested blocks whose proposal or batch certificates it lacks. A quorum
// may need it when a leader or an author has reached only some nodes. After a restart it restores
// the proposals that the node has voted for, so that it nullifies those views at once if their ancestor fails.
func (e *Engine) adoptAttestedBlocks() {
	for view := e.views.current; view <= e.views.current+lookahead; view++ {
		id, found := e.views.findAttested(view)
		proposal, block := e.views.getProposal(view), e.blocks.pending[id]
		switch {
		case !found || block == nil:
		case proposal == nil:
			e.adoptBlock(block.Block)
		case proposal.id == id && proposal.isWellFormed:
			proposal.valid = true
		}
	}
}

// adoptBlock treats a fetched block as the proposal of its view, once its ancestors are known.
func (e *Engine) adoptBlock(block *protocol.Block) {
	ancestors, _, complete := e.blocks.listBranch(block.Header.Parent)
	if !complete {
		return
	}
	proposal := &Proposal{Block: *block, ParentView: e.blocks.getHead(ancestors).View, Attachments: protocol.Attachments{IsAttested: true}}
	// A block does not say whether its leader waited for the notarization of the parent.
	proposal.IsOptimistic = e.views.getNotarization(proposal.ParentView) == nil
	for _, header := range block.Payload.Batches {
		proposal.BatchCertificates = append(proposal.BatchCertificates, protocol.Certificate{Header: header})
	}
	e.addProposal(e.elector.getLeader(block.Header.View), proposal)
}
