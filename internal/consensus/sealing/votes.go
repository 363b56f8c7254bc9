package sealing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

// recentSealCount is the number of sealed heights at which a late, wrong result still convicts.
const recentSealCount = 64

// voteForSeal votes for the live candidate c if it is approved and its input has no other vote.
// The approved result is stored as the vote, so that it survives a restart of every node.
func (s *Sealer) voteForSeal(state *heightState, c *candidate) {
	if c.approved == nil || c.voteSigning || slices.ContainsFunc(state.candidates, func(other *candidate) bool {
		return other != c && other.voted && other.result.Header.HasSameInput(&c.result.Header)
	}) {
		return
	}
	c.voted, c.voteSigning = true, true
	batch := s.makeHeightBatch(state, kindVote, c.id, c.approved)
	s.signDurably(batch, s.config.Identity.ShareKey, s.committee.MakeSealStatement(c.id), func(share bls.Signature) {
		c.vote = &sealVote{Height: state.height, ResultID: c.id, Share: share, Hint: share.ComputeHint()}
		s.env.Send(c.vote, s.peers...)
		s.handleSealVote(s.env.Self(), c.vote)
	})
}

func (s *Sealer) handleSealVote(sender peer.ID, vote *sealVote) {
	state := s.getHeight(vote.Height)
	if state == nil || s.faulty[sender] {
		return
	}
	state.votes[sender.Index] = vote
	s.combineVotes(state, vote.ResultID)
}

// combineVotes computes the seal of resultID if a quorum voted for it.
func (s *Sealer) combineVotes(state *heightState, resultID protocol.Hash) {
	quorum := s.committee.GetQuorum()
	if state.seal != nil || state.combining || len(state.votes) < quorum {
		return
	}
	shares := make([]bls.Share, 0, len(state.votes))
	for index, vote := range state.votes {
		if vote.ResultID == resultID && !s.faulty[peer.ID{Role: peer.Consensus, Index: index}] {
			shares = append(shares, bls.Share{Index: index, Signature: vote.Share, Hint: vote.Hint})
		}
	}
	if len(shares) < quorum {
		return
	}
	slices.SortFunc(shares, func(a, b bls.Share) int { return cmp.Compare(a.Index, b.Index) })
	state.combining = true
	var signature bls.Signature
	var isCombined bool
	var invalid []int
	s.env.Go(func() {
		statement := s.committee.MakeSealStatement(resultID)
		signature, isCombined, invalid = bls.CombineValid(s.committee.SealKey, s.committee.ShareKeys, quorum, statement, shares)
	}, func() {
		state.combining = false
		for _, index := range invalid {
			s.markFaulty(peer.ID{Role: peer.Consensus, Index: index}, "invalid seal vote")
		}
		if isCombined {
			state.seal = &thresholdSeal{resultID: resultID, signature: signature}
			s.advanceHeights()
		} else if len(invalid) > 0 {
			s.combineVotes(state, resultID)
		}
	})
}

// commitSeals appends the consecutive heights whose block, seal and evidence are known.
func (s *Sealer) commitSeals() {
	for s.getSealedHeight() < s.tip.Height {
		state := s.heights[s.getSealedHeight()+1]
		if state == nil || state.seal == nil {
			return
		}
		c := state.findCandidate(state.seal.resultID)
		if c == nil || c.approved == nil || !s.appendSeal(&protocol.SealRecord{Approved: *c.approved, Signature: state.seal.signature}) {
			return
		}
	}
}

// appendSeal stores and publishes the verified record of the lowest unsealed height. It stops the
// node and returns false if the record forks the sealed chain, which takes over f faulty nodes.
func (s *Sealer) appendSeal(record *protocol.SealRecord) bool {
	header := &record.Approved.Result.Header
	if header.Parent != s.sealedID {
		s.env.Fail(fmt.Errorf("seal at height %d has parent %s, expected the sealed result %s", header.Height, header.Parent, s.sealedID))
		return false
	}
	state := s.getHeight(header.Height)
	s.saveSeal(record, state)
	s.setSeal(record.GetSeal())
	s.record = record
	s.refundSealedAttempts(state)
	delete(s.heights, state.height)
	now := s.env.Now()
	observeSince(s.metrics.finalizedToSealed, state.finalizedAt, now)
	for _, c := range state.candidates {
		if c.id == s.sealedID {
			observeSince(s.metrics.approvedToSealed, c.approvedAt, now)
		} else if c.result.Header.HasSameInput(header) {
			s.convictSigners(c)
		}
	}
	s.aggregator.HandleSealed(state.height)
	if s.config.OnSeal != nil {
		s.config.OnSeal(record)
	}
	return true
}

func (s *Sealer) setSeal(seal protocol.Seal) {
	s.seal, s.sealedID = seal, seal.Header.ComputeID()
	s.recentSealed = append(s.recentSealed[max(len(s.recentSealed)+1-recentSealCount, 0):], seal.Header)
	s.restartStallTimers()
	s.metrics.sealedHeight.Set(float64(seal.Header.Height))
}
