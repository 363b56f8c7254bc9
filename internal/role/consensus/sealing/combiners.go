package sealing

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// receivedSeal is an unverified sealNotice.
type receivedSeal struct {
	*sealNotice
	sender peer.ID
}

// listCombiners returns the few nodes of each site that get the first seal votes of height. Votes to all
// nodes would cost five times the messages, so only the repeats of a stalled height go to all.
func (s *Sealer) listCombiners(height uint64) []peer.ID {
	return scheduling.ListCandidateAggregators(s.committee, height)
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
	seal := &sealNotice{Height: state.height, ResultID: resultID}
	var isCombined bool
	var invalid []int
	s.env.Go(func() {
		statement := s.committee.MakeSealStatement(resultID)
		seal.Signature, isCombined, invalid = bls.CombineValid(s.committee.SealKey, s.committee.ShareKeys, quorum, statement, shares)
	}, func() {
		state.combining = false
		for _, index := range invalid {
			s.markFaulty(peer.ID{Role: peer.Consensus, Index: index}, "invalid seal vote")
		}
		if isCombined {
			state.seal = seal
			s.publishSeal(seal)
			s.advanceHeights()
		} else if len(invalid) > 0 {
			s.combineVotes(state, resultID)
		}
	})
}

// publishSeal sends a combiner's seal to its neighbors. Those of round 0 also cover the other sites.
func (s *Sealer) publishSeal(seal *sealNotice) {
	combiners, recipients := s.listCombiners(seal.Height), s.committee.ListNeighbors(s.env.Self())
	if !slices.Contains(combiners, s.env.Self()) {
		return
	}
	if slices.Contains(s.committee.ListAggregators(seal.Height, 0), s.env.Self()) {
		recipients = slices.Clone(s.peers)
	}
	s.env.Send(seal, slices.DeleteFunc(recipients, func(id peer.ID) bool { return slices.Contains(combiners, id) })...)
}

func (s *Sealer) handleSealNotice(sender peer.ID, notice *sealNotice) {
	state := s.getHeight(notice.Height)
	if state == nil || state.seal != nil || s.faulty[sender] ||
		slices.ContainsFunc(state.receivedSeals, func(received receivedSeal) bool { return received.sender == sender }) {
		return
	}
	if state.receivedSeals = append(state.receivedSeals, receivedSeal{notice, sender}); len(state.receivedSeals) == 1 {
		s.verifyReceivedSeal(state)
	}
}

// verifyReceivedSeal verifies the received seals of state in turn, until one is valid.
func (s *Sealer) verifyReceivedSeal(state *heightState) {
	received, isValid := state.receivedSeals[0], false
	s.env.Go(func() {
		isValid = bls.Verify(s.committee.SealKey, s.committee.MakeSealStatement(received.ResultID), received.Signature)
	}, func() {
		if isValid {
			state.seal = received.sealNotice
			s.advanceHeights()
			return
		}
		s.markFaulty(received.sender, "invalid seal")
		if state.receivedSeals = state.receivedSeals[1:]; len(state.receivedSeals) > 0 {
			s.verifyReceivedSeal(state)
		}
	})
}
