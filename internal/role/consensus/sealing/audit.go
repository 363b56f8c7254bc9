package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/aggregation"
	"github.com/remint/remint/internal/runtime/node"
)

// accusationRepeatDelay gives peers time to decide the challenge that an accusation depends on.
const accusationRepeatDelay = 3 * time.Second

// tagAuditor convicts the verifiers that signed a wrong tag.
type tagAuditor struct {
	*localNode
	*chainPosition
	decisions *decisionPool
	// isChunkWrong reports whether a chunk has failed a challenge.
	isChunkWrong func(chunkKey) bool
	// accusationCounts holds the number of each sender's accusations that are being verified.
	accusationCounts map[peer.ID]int
}

func newTagAuditor(local *localNode, chain *chainPosition, decisions *decisionPool, isChunkWrong func(chunkKey) bool) *tagAuditor {
	a := &tagAuditor{localNode: local, chainPosition: chain, decisions: decisions, isChunkWrong: isChunkWrong, accusationCounts: map[peer.ID]int{}}
	node.Handle(a.env, a.handleTagAccusation, peer.Consensus)
	return a
}

// auditTags publishes the wrong tags among approvals. Only their signatures are verified.
func (a *tagAuditor) auditTags(ticket *protocol.ChunkTicket, workDigest protocol.Hash, approvals []aggregation.Approval) {
	resultID, accusation := ticket.Header.ComputeID(), &tagAccusation{Header: ticket.Header, Proof: ticket.Proof, WorkDigest: workDigest}
	for _, approval := range approvals {
		accusation.Tags = append(accusation.Tags, signedTag{Tag: approval.Tag, Signer: protocol.NodeSignature{Index: approval.Verifier, Signature: approval.TagSignature}})
	}
	wrong := a.selectWrongTags(resultID, accusation)
	if len(wrong) == 0 {
		return
	}
	a.env.Go(func() { accusation.Tags = selectSignedTags(a.committee, resultID, ticket.Proof.Path.Index, wrong) }, func() {
		for _, tag := range wrong {
			if !slices.Contains(accusation.Tags, tag) {
				a.faulty.addPeer(peer.ID{Role: peer.Verifier, Index: tag.Signer.Index}, "invalid tag signature")
			}
		}
		if len(accusation.Tags) > 0 {
			a.convictTagSigners(accusation.Tags)
			a.env.Send(accusation, a.peers...)
			a.env.After(accusationRepeatDelay, func() { a.env.Send(accusation, a.peers...) })
		}
	})
}

// selectSignedTags returns the tags with a valid signature. Their signers must be registered.
func selectSignedTags(committee *protocol.Committee, resultID protocol.Hash, chunkIndex int, tags []signedTag) []signedTag {
	var batch eddsa.Batch
	for _, tag := range tags {
		batch.Add(committee.Verifiers[tag.Signer.Index].NodeKey, committee.MakeTagStatement(resultID, chunkIndex, tag.Tag), tag.Signer.Signature)
	}
	allValid, valid := batch.Verify()
	if allValid {
		return tags
	}
	var selected []signedTag
	for index, tag := range tags {
		if valid[index] {
			selected = append(selected, tag)
		}
	}
	return selected
}

// selectWrongTags returns the tags of accusation that convict a new verifier if they are signed.
func (a *tagAuditor) selectWrongTags(resultID protocol.Hash, accusation *tagAccusation) []signedTag {
	isRefuted := a.isChunkWrong(chunkKey{resultID, accusation.Proof.Path.Index})
	if !isRefuted && protocol.HashWorkDigest(accusation.WorkDigest) != accusation.Proof.Chunk.WorkHash {
		return nil
	}
	var selected []signedTag
	for _, tag := range accusation.Tags {
		verifier := tag.Signer.Index
		if verifier < len(a.committee.Verifiers) && (isRefuted || tag.Tag != protocol.ComputeTag(accusation.WorkDigest, verifier)) &&
			!a.tip.ChainState.ConvictedVerifiers.Has(verifier) {
			selected = append(selected, tag)
		}
	}
	return selected
}

// handleTagAccusation needs no draw: an honest verifier signs a tag only for a correct chunk, whose
// WorkHash commits to the digest of that tag.
func (a *tagAuditor) handleTagAccusation(sender peer.ID, accusation *tagAccusation) {
	const maxSenderAccusations = 16
	if a.faulty.hasPeer(sender) || a.accusationCounts[sender] >= maxSenderAccusations || accusation.Proof.Check(&accusation.Header) != nil {
		return
	}
	resultID := accusation.Header.ComputeID()
	tags := slices.DeleteFunc(a.selectWrongTags(resultID, accusation), func(tag signedTag) bool {
		return a.decisions.hasVoted(protocol.Decision{Kind: protocol.ConvictWrongApproval, Index: tag.Signer.Index})
	})
	if len(tags) == 0 {
		return
	}
	a.accusationCounts[sender]++
	var signed []signedTag
	a.env.Go(func() { signed = selectSignedTags(a.committee, resultID, accusation.Proof.Path.Index, tags) }, func() {
		a.accusationCounts[sender]--
		if len(signed) < len(tags) {
			a.faulty.addPeer(sender, "invalid tag accusation")
		}
		a.convictTagSigners(signed)
	})
}

func (a *tagAuditor) convictTagSigners(tags []signedTag) {
	for _, tag := range tags {
		a.decisions.voteToConvict(protocol.ConvictWrongApproval, tag.Signer.Index)
	}
}
