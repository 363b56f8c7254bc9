package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// tagAuditor convicts the verifiers that signed a wrong tag, or any tag of a wrong chunk.
type tagAuditor struct {
	*localNode
	*chainPosition
	decisions *decisionPool
	// isChunkWrong reports whether a chunk has failed a challenge.
	isChunkWrong func(chunkKey) bool
	// auditing holds the executors of which an accusation is being verified.
	auditing map[peer.ID]bool
}

func startTagAuditor(
	local *localNode, chain *chainPosition, decisions *decisionPool, isChunkWrong func(chunkKey) bool,
) {
	a := &tagAuditor{
		localNode: local, chainPosition: chain, decisions: decisions, isChunkWrong: isChunkWrong,
		auditing: map[peer.ID]bool{},
	}
	node.Handle(a.env, a.handleAccusation, peer.Executor)
}

// handleAccusation needs no draw: an honest verifier signs a tag only for a correct chunk, whose
// WorkHash commits to the digest of that tag.
func (a *tagAuditor) handleAccusation(sender peer.ID, accusation *protocol.TagAccusation) {
	if a.faulty.hasPeer(sender) || a.auditing[sender] {
		return
	}
	tags := slices.DeleteFunc(slices.Clone(accusation.Tags), func(tag protocol.AccusedTag) bool {
		return !a.isOpen(&tag)
	})
	if len(tags) == 0 {
		return
	}
	a.auditing[sender] = true
	var areValid bool
	a.env.Go(func() {
		areValid = !slices.ContainsFunc(tags, func(tag protocol.AccusedTag) bool {
			return tag.Work != nil && !tag.ContradictsWork() || !a.committee.Signatures().VerifyTag(&tag)
		})
	}, func() {
		delete(a.auditing, sender)
		if !areValid {
			a.faulty.addPeer(sender, "invalid tag accusation")
			return
		}
		for _, tag := range tags {
			a.decisions.voteToConvict(protocol.ConvictWrongApproval, tag.Signer.Index)
		}
	})
}

// isOpen reports whether tag, if it is valid, convicts a verifier that this node has not voted to convict.
func (a *tagAuditor) isOpen(tag *protocol.AccusedTag) bool {
	verifier := tag.Signer.Index
	conviction := protocol.Decision{Kind: protocol.ConvictWrongApproval, Index: verifier}
	if a.tip.ChainState.ConvictedVerifiers.Has(verifier) || a.decisions.hasVoted(conviction) {
		return false
	}
	return tag.Work != nil || a.isChunkWrong(chunkKey{tag.ResultID, tag.ChunkIndex})
}
