package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/aggregation"
)

// accusationRepeatDelay gives peers time to decide the challenge that an accusation depends on.
const accusationRepeatDelay = 3 * time.Second

// AuditTags publishes the wrong tags among approvals. Only their signatures are verified.
func (s schedulerAccess) AuditTags(ticket *protocol.ChunkTicket, workDigest protocol.Hash, approvals []aggregation.Approval) {
	resultID, accusation := ticket.Header.ComputeID(), &tagAccusation{Header: ticket.Header, Proof: ticket.Proof, WorkDigest: workDigest}
	for _, approval := range approvals {
		accusation.Tags = append(accusation.Tags, signedTag{Tag: approval.Tag, Signer: protocol.NodeSignature{Index: approval.Verifier, Signature: approval.TagSignature}})
	}
	wrong := s.challenges.selectWrongTags(resultID, accusation)
	if len(wrong) == 0 {
		return
	}
	s.env.Go(func() { accusation.Tags = selectSignedTags(s.committee, resultID, ticket.Proof.Path.Index, wrong) }, func() {
		for _, tag := range wrong {
			if !slices.Contains(accusation.Tags, tag) {
				s.faulty.addPeer(peer.ID{Role: peer.Verifier, Index: tag.Signer.Index}, "invalid tag signature")
			}
		}
		if len(accusation.Tags) > 0 {
			s.challenges.convictTagSigners(accusation.Tags)
			s.env.Send(accusation, s.peers...)
			s.env.After(accusationRepeatDelay, func() { s.env.Send(accusation, s.peers...) })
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
func (q *challengeQueue) selectWrongTags(resultID protocol.Hash, accusation *tagAccusation) []signedTag {
	isRefuted := q.verdicts[chunkKey{resultID, accusation.Proof.Path.Index}] == verdictWrong
	if !isRefuted && protocol.HashWorkDigest(accusation.WorkDigest) != accusation.Proof.Chunk.WorkHash {
		return nil
	}
	var selected []signedTag
	for _, tag := range accusation.Tags {
		verifier := tag.Signer.Index
		if verifier < len(q.sealer.committee.Verifiers) && (isRefuted || tag.Tag != protocol.ComputeTag(accusation.WorkDigest, verifier)) &&
			!q.sealer.tip.ChainState.ConvictedVerifiers.Has(verifier) {
			selected = append(selected, tag)
		}
	}
	return selected
}

// handleTagAccusation needs no draw: an honest verifier signs a tag only for a correct chunk, whose
// WorkHash commits to the digest of that tag.
func (q *challengeQueue) handleTagAccusation(sender peer.ID, accusation *tagAccusation) {
	const maxSenderAccusations = 16
	s := q.sealer
	if s.faulty.hasPeer(sender) || q.accusationCounts[sender] >= maxSenderAccusations || accusation.Proof.Check(&accusation.Header) != nil {
		return
	}
	resultID := accusation.Header.ComputeID()
	tags := slices.DeleteFunc(q.selectWrongTags(resultID, accusation), func(tag signedTag) bool {
		return s.decisions.hasVoted(protocol.Decision{Kind: protocol.ConvictWrongApproval, Index: tag.Signer.Index})
	})
	if len(tags) == 0 {
		return
	}
	q.accusationCounts[sender]++
	var signed []signedTag
	s.env.Go(func() { signed = selectSignedTags(s.committee, resultID, accusation.Proof.Path.Index, tags) }, func() {
		q.accusationCounts[sender]--
		if len(signed) < len(tags) {
			s.faulty.addPeer(sender, "invalid tag accusation")
		}
		q.convictTagSigners(signed)
	})
}

func (q *challengeQueue) convictTagSigners(tags []signedTag) {
	for _, tag := range tags {
		q.sealer.decisions.voteToConvict(protocol.ConvictWrongApproval, tag.Signer.Index)
	}
}
