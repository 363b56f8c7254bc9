package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// minAuditDelay is the least time for which late approvals and the work digests are awaited.
	minAuditDelay = 1500 * time.Millisecond
	// evidenceRepeatDelay gives peers time to decide the challenge that evidence depends on.
	evidenceRepeatDelay = 3 * time.Second
)

func (a *aggregator) handleWorkReveal(_ peer.ID, reveal *protocol.WorkReveal) {
	// The order of iteration has no effect, because each aggregation is matched by itself.
	for _, target := range a.aggregations {
		result := &target.candidate.result
		if result.Header.Height == reveal.Height && target.workDigests == nil &&
			slices.EqualFunc(result.Chunks, reveal.WorkDigests, func(chunk protocol.Chunk, digest protocol.Hash) bool {
				return chunk.WorkHash == protocol.HashWorkDigest(digest)
			}) {
			target.workDigests = reveal.WorkDigests
		}
	}
}

// scheduleAudit ends an aggregation whose height is sealed or whose result is refuted.
func (a *aggregation) scheduleAudit() {
	if !a.auditScheduled {
		a.auditScheduled = true
		a.sealer.env.After(max(minAuditDelay, 3*a.sealer.aggregator.latencies.getTimeout()), a.auditApprovals)
	}
}

// auditApprovals verifies the tag signatures, scores the verifiers and publishes any evidence.
func (a *aggregation) auditApprovals() {
	s := a.sealer
	delete(s.aggregator.aggregations, a.candidate.id)
	tags := make([][]signedTag, len(a.chunks))
	for chunkIndex, chunk := range a.chunks {
		for _, received := range chunk.received {
			signer := protocol.NodeSignature{Index: received.verifier, Signature: received.approval.TagSignature}
			tags[chunkIndex] = append(tags[chunkIndex], signedTag{Tag: received.approval.Tag, Signer: signer})
		}
	}
	s.env.Go(func() {
		for chunkIndex := range tags {
			tags[chunkIndex] = selectSignedTags(s.committee, a.candidate.id, chunkIndex, tags[chunkIndex])
		}
	}, func() {
		for chunkIndex := range a.chunks {
			a.scoreVerifiers(chunkIndex, tags[chunkIndex])
			a.publishEvidence(chunkIndex, tags[chunkIndex])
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

// scoreVerifiers scores the first sample and the probes of a chunk. The chunk must have passed here,
// or elsewhere with half of the first sample heard here. Otherwise the misses say nothing about the
// verifiers, because the data may have been wrong or withheld, or this node disconnected.
func (a *aggregation) scoreVerifiers(chunkIndex int, tags []signedTag) {
	if !a.chunks[chunkIndex].passed && (a.candidate.approved == nil || 2*len(tags) < a.assignment.Stages()[0].SampleSize) {
		return
	}
	var answered bitmap.Bitmap
	for _, tag := range tags {
		answered.Set(tag.Signer.Index)
	}
	verifiers := a.assignment.GetSample(chunkIndex, 0)
	for verifier := range a.probes.All() {
		if a.getProbeChunk(verifier) == chunkIndex {
			verifiers = append(verifiers, verifier)
		}
	}
	for _, verifier := range verifiers {
		if silence := a.sealer.silence; answered.Has(verifier) || a.chunks[chunkIndex].replaced.Has(verifier) || !silence.isExcusable(verifier) {
			silence.recordOutcome(verifier, answered.Has(verifier))
		}
	}
}

func (a *aggregation) publishEvidence(chunkIndex int, tags []signedTag) {
	s := a.sealer
	evidence := &tagEvidence{Header: a.candidate.result.Header, Proof: a.tickets[chunkIndex].Proof, Tags: tags}
	if a.workDigests != nil {
		evidence.WorkDigest = a.workDigests[chunkIndex]
	}
	if evidence.Tags = s.challenges.selectWrongTags(a.candidate.id, evidence); len(evidence.Tags) == 0 {
		return
	}
	s.challenges.convictTagSigners(evidence.Tags)
	s.env.Send(evidence, s.peers...)
	s.env.After(evidenceRepeatDelay, func() { s.env.Send(evidence, s.peers...) })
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
			!q.sealer.tip.Standing.ConvictedVerifiers.Has(verifier) {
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
	if s.faulty[sender] || q.evidenceCounts[sender] >= maxSenderEvidence || evidence.Proof.Check(&evidence.Header) != nil {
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
			s.markFaulty(sender, "invalid tag evidence")
		}
		q.convictTagSigners(signed)
	})
}

func (q *challengeQueue) convictTagSigners(tags []signedTag) {
	for _, tag := range tags {
		q.sealer.decisions.voteToConvict(protocol.ConvictWrongApproval, tag.Signer.Index)
	}
}
