package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/aggregation"
)

// evidenceRepeatDelay gives peers time to decide the challenge that evidence depends on.
const evidenceRepeatDelay = 3 * time.Second

// AuditTags publishes the wrong tags among approvals. Only their signatures are verified.
func (s schedulerAccess) AuditTags(ticket *protocol.ChunkTicket, workDigest protocol.Hash, approvals []aggregation.Approval) {
	resultID, evidence := ticket.Header.ComputeID(), &tagEvidence{Header: ticket.Header, Proof: ticket.Proof, WorkDigest: workDigest}
	for _, approval := range approvals {
		evidence.Tags = append(evidence.Tags, signedTag{Tag: approval.Tag, Signer: protocol.NodeSignature{Index: approval.Verifier, Signature: approval.TagSignature}})
	}
	wrong := s.challenges.selectWrongTags(resultID, evidence)
	if len(wrong) == 0 {
		return
	}
	s.env.Go(func() { evidence.Tags = selectSignedTags(s.committee, resultID, ticket.Proof.Path.Index, wrong) }, func() {
		for _, tag := range wrong {
			if !slices.Contains(evidence.Tags, tag) {
				s.faulty.addPeer(peer.ID{Role: peer.Verifier, Index: tag.Signer.Index}, "invalid tag signature")
			}
		}
		if len(evidence.Tags) > 0 {
			s.challenges.convictTagSigners(evidence.Tags)
			s.env.Send(evidence, s.peers...)
			s.env.After(evidenceRepeatDelay, func() { s.env.Send(evidence, s.peers...) })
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

// selectWrongTags returns the tags of evidence that convict a new verifier if they are signed.
func (q *challengeQueue) selectWrongTags(resultID protocol.Hash, evidence *tagEvidence) []signedTag {
	isRefuted := q.verdicts[chunkKey{resultID, evidence.Proof.Path.Index}] == verdictWrong
	if !isRefuted && protocol.HashWorkDigest(evidence.WorkDigest) != evidence.Proof.Chunk.WorkHash {
		return nil
	}
	var selected []signedTag
	for _, tag := range evidence.Tags {
		verifier := tag.Signer.Index
		if verifier < len(q.sealer.committee.Verifiers) && (isRefuted || tag.Tag != protocol.ComputeTag(evidence.WorkDigest, verifier)) &&
			!q.sealer.tip.ChainState.ConvictedVerifiers.Has(verifier) {
			selected = append(selected, tag)
		}
	}
	return selected
}

// handleTagEvidence needs no draw: an honest verifier signs a tag only for a correct chunk, whose
// WorkHash commits to the digest of that tag.
func (q *challengeQueue) handleTagEvidence(sender peer.ID, evidence *tagEvidence) {
	const maxSenderEvidence = 16
	s := q.sealer
	if s.faulty.hasPeer(sender) || q.evidenceCounts[sender] >= maxSenderEvidence || evidence.Proof.Check(&evidence.Header) != nil {
		return
	}
	resultID := evidence.Header.ComputeID()
	tags := slices.DeleteFunc(q.selectWrongTags(resultID, evidence), func(tag signedTag) bool {
		return s.decisions.hasVoted(protocol.Decision{Kind: protocol.ConvictWrongApproval, Index: tag.Signer.Index})
	})
	if len(tags) == 0 {
		return
	}
	q.evidenceCounts[sender]++
	var signed []signedTag
	s.env.Go(func() { signed = selectSignedTags(s.committee, resultID, evidence.Proof.Path.Index, tags) }, func() {
		q.evidenceCounts[sender]--
		if len(signed) < len(tags) {
			s.faulty.addPeer(sender, "invalid tag evidence")
		}
		q.convictTagSigners(signed)
	})
}

func (q *challengeQueue) convictTagSigners(tags []signedTag) {
	for _, tag := range tags {
		q.sealer.decisions.voteToConvict(protocol.ConvictWrongApproval, tag.Signer.Index)
	}
}
