package membership

import (
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/dkg"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/wire"
)

// absenceTimeout is how long a resharing that a quorum has confirmed waits for the other holders. A faulty
// dealer can leave a holder that is silent for longer without a share, so that holder counts against f.
const absenceTimeout = 20 * time.Second

// session completes the change of one proposal, and decides when the node votes for it.
type session struct {
	board      *board
	proposalID protocol.Hash
	// change has no ShareKeys. It is nil if the proposal is invalid.
	change *protocol.Change

	// resharing is nil if the proposal has none.
	resharing *dkg.Resharing
	holders   []*participant
	hasDealt  bool
	outcome   *dkg.Outcome

	candidate candidate
}

// candidate is a complete change, or the zero value. A resharing replaces it when its outcome changes, and
// the first that gets a quorum of votes ends the epoch.
type candidate struct {
	changeData []byte
	changeID   protocol.Hash
	// confirmedAt is when a quorum of holders had confirmed it, or zero.
	confirmedAt time.Time
	hasVote     bool
}

func openSession(b *board, proposalID protocol.Hash) *session {
	s := &session{board: b, proposalID: proposalID}
	if err := s.loadProposal(); err != nil {
		b.env.Logger().Warn("ignoring an invalid proposal", "proposal", proposalID.String(), "error", err)
		return &session{board: b, proposalID: proposalID}
	}
	return s
}

func (s *session) loadProposal() (err error) {
	b := s.board
	var proposal Proposal
	if err := wire.Decode(b.proposals[s.proposalID], &proposal); err != nil {
		return err
	}
	if s.change, err = proposal.ParseChange(b.committee); err != nil {
		return err
	} else if !proposal.Reshares {
		s.setCandidate(nil)
		return nil
	}
	config := dkg.ResharingConfig{ID: s.proposalID, Dealers: b.committee.Consensus, Holders: b.committee.ListNextMembers(s.change, peer.Consensus)}
	for _, holder := range config.Holders {
		s.holders = append(s.holders, b.getParticipant(holder))
	}
	s.resharing, err = dkg.NewResharing(config, b.directory.Identity.NodeKey)
	return err
}

func (s *session) setCandidate(shareKeys []*bls.PublicKey) {
	changeData := EncodeChange(*s.change, shareKeys)
	s.candidate = candidate{changeData: changeData, changeID: protocol.MakeEndDecision(changeData).ChangeID}
}

// advance deals and votes only while the operator and a quorum approve, and enough nodes have the binary.
func (s *session) advance(report *Report) error {
	if s.change == nil {
		return nil
	}
	b := s.board
	isApproved := b.self.state.approvedID == s.proposalID && b.countApprovals(s.proposalID).IsEnough() && report.CheckReadiness(s.change) == nil
	if s.resharing != nil {
		if err := s.advanceResharing(isApproved); err != nil || !s.isConfirmed() {
			return err
		}
	}
	if !isApproved || s.candidate.hasVote {
		return nil
	}
	s.candidate.hasVote = true
	b.env.Logger().Info("the approved proposal is complete", "proposal", s.proposalID.String(), "change", s.candidate.changeID.String())
	return b.directory.AddChange(s.change.Epoch, s.candidate.changeData)
}

// advanceResharing adds the resharing to the node's state, after it has synced a new outcome.
func (s *session) advanceResharing(isApproved bool) error {
	b := s.board
	if isApproved && !s.hasDealt && b.shares.ownShare != nil {
		s.hasDealt = true
		if err := s.resharing.DealShare(b.shares.ownShare); err != nil {
			b.env.Logger().Warn("cannot deal the key share", "proposal", s.proposalID.String(), "error", err)
		}
	}
	outcome, err := s.resharing.ComputeOutcome()
	if err == nil && outcome != s.outcome {
		err = s.adoptOutcome(outcome)
	}
	b.self.state.resharings = append(b.self.state.resharings, resharingState{s.proposalID, s.resharing.ListDigests(), s.candidate.changeID})
	if !s.countConfirmations().IsEnough() {
		s.candidate.confirmedAt = time.Time{}
	} else if s.candidate.confirmedAt.IsZero() {
		s.candidate.confirmedAt = b.env.Now()
	}
	return err
}

func (s *session) adoptOutcome(outcome *dkg.Outcome) error {
	if s.outcome, s.candidate = outcome, (candidate{}); outcome == nil {
		return nil
	}
	s.setCandidate(outcome.ShareKeys)
	return s.board.shares.saveOutcome(s.candidate.changeData, outcome)
}

func (s *session) isConfirmed() bool {
	confirmedAt := s.candidate.confirmedAt
	return !confirmedAt.IsZero() && (len(s.countConfirmations().Missing) == 0 || s.board.env.Now().Sub(confirmedAt) >= absenceTimeout)
}

func (s *session) countDeals() Count {
	return countParticipants(s.board.members, s.resharing.IsQualified)
}

func (s *session) countConfirmations() Count {
	return countParticipants(s.holders, func(index int) bool {
		return s.outcome != nil && s.holders[index].state.getResharing(s.proposalID).changeID == s.candidate.changeID
	})
}
