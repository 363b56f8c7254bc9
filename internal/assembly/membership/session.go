package membership

import (
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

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
	// digests are those of the last tick.
	digests []protocol.Hash

	complete    completeChange
	memberCheck memberCheck
	// hasStoredVote is true if the directory has a vote for any outcome of the proposal, also one from before a restart.
	hasStoredVote bool
}

// completeChange is a change with all its fields, or the zero value. A resharing replaces it when its outcome changes, and
// the first that gets a quorum of votes ends the epoch.
type completeChange struct {
	changeData []byte
	changeID   protocol.Hash
	hasVote    bool
	// hasStoredShares is true once the encrypted shares of a resharing are synced.
	hasStoredShares bool
	// delivery is nil until the node would vote but for the executors' copies.
	delivery *copyDelivery
}

func openSession(b *board, proposalID protocol.Hash) *session {
	s := &session{board: b, proposalID: proposalID}
	if err := s.loadProposal(); err != nil {
		b.env.Logger().Warn("ignoring an invalid proposal", "proposal", proposalID.String(), "error", err)
		return &session{board: b, proposalID: proposalID}
	}
	s.hasStoredVote = slices.ContainsFunc(b.directory.ListChanges(), func(data []byte) bool { return isChangeOf(data, proposalID) })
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
		s.setCompleteChange(nil)
		return nil
	}
	config := dkg.ResharingConfig{ID: s.proposalID, Dealers: b.committee.Consensus, Holders: b.committee.Changes().ListNextMembers(s.change, peer.Consensus)}
	for _, holder := range config.Holders {
		s.holders = append(s.holders, b.getParticipant(holder))
	}
	s.resharing, err = dkg.NewResharing(config, b.directory.Identity.NodeKey)
	return err
}

func (s *session) setCompleteChange(shareKeys []*bls.PublicKey) {
	changeData := EncodeChange(*s.change, shareKeys)
	s.complete = completeChange{changeData: changeData, changeID: protocol.MakeEndDecision(changeData).ChangeID}
}

// advance deals and votes only while the operator and a quorum approve, and enough nodes have the binary. The vote also
// waits for the executors' copies, and for enough running members unless the change is decided already.
func (s *session) advance(report *Report) error {
	if s.change == nil {
		return nil
	}
	b := s.board
	isApproved := b.self.state.approvedID == s.proposalID && b.countApprovals(s.proposalID).IsEnough() && report.CheckReadiness(s.change) == nil
	if s.resharing != nil {
		if isApproved {
			s.dealShare()
		}
		if isCurrent, err := s.updateCompleteChange(); err != nil || !isCurrent || !s.countConfirmations().IsEnough() {
			return err
		}
		if err := s.storeConfirmedShares(); err != nil {
			return err
		}
	}
	if !isApproved || s.complete.hasVote {
		return nil
	}
	if s.complete.delivery == nil {
		s.complete.delivery = newCopyDelivery(s.change.Epoch, s.complete.changeData, s.outcome)
	}
	if !b.copies.deliver(s.complete.delivery) || b.copies.decidedID != s.complete.changeID && !s.checkMembers(report) {
		return nil
	}
	s.complete.hasVote, s.hasStoredVote = true, true
	b.env.Logger().Info("the approved proposal is complete", "proposal", s.proposalID.String(), "change", s.complete.changeID.String())
	return b.directory.AddChange(s.change.Epoch, s.complete.changeData)
}

func (s *session) dealShare() {
	if shareKey := s.board.shares.ownShare; shareKey != nil && !s.hasDealt {
		s.hasDealt = true
		if err := s.resharing.DealShare(shareKey); err != nil {
			s.board.env.Logger().Warn("cannot deal the key share", "proposal", s.proposalID.String(), "error", err)
		}
	}
}

// updateCompleteChange syncs the node's share of a new outcome. It waits for a tick without new records, because each may
// replace the outcome, which is costly. A dealer causes at most two.
func (s *session) updateCompleteChange() (isCurrent bool, err error) {
	if digests := s.resharing.ListDigests(); !slices.Equal(digests, s.digests) {
		s.digests = digests
		return false, nil
	}
	outcome, err := s.resharing.ComputeOutcome()
	if err != nil || outcome == s.outcome {
		return true, err
	}
	if s.outcome, s.complete = outcome, (completeChange{}); outcome == nil {
		return true, nil
	}
	s.setCompleteChange(outcome.ShareKeys)
	if outcome.OwnShare == nil {
		return true, nil
	}
	return true, s.board.directory.AddShare(s.change.Epoch, outcome.OwnShare)
}

// storeConfirmedShares syncs the encrypted shares, which only their holders' confirmations show to be valid. A node that
// misses those gets the shares from the holders in the next epoch.
func (s *session) storeConfirmedShares() error {
	if s.complete.hasStoredShares {
		return nil
	}
	s.complete.hasStoredShares = true
	return s.board.directory.AddEncryptedShares(s.change.Epoch, s.complete.changeData, wire.Encode((*encryptedShares)(&s.outcome.Shares)))
}

func (s *session) countDeals() Count {
	return countParticipants(s.board.members, s.resharing.IsQualified)
}

// countConfirmations requires every holder but at most f that the operator has declared absent. Only a holder can check
// its own values, and a seal needs the shares of all correct ones, so no timeout may declare a holder faulty (I2).
// A confirmation expires with the holder's state, so a joining node that does not run delays the change.
func (s *session) countConfirmations() Count {
	hasConfirmed := func(index int) bool {
		// changeID covers only the commitments. Equal digests show that the holder has checked the ciphertexts that
		// this node keeps as the copy of its share.
		state := s.holders[index].state.getResharing(s.proposalID)
		return s.outcome != nil && state.changeID == s.complete.changeID && slices.Equal(state.digests, s.digests)
	}
	confirmations, requiredCount := countParticipants(s.holders, hasConfirmed), len(s.holders)
	b := s.board
	if b.self.state.approvedID == s.proposalID {
		for index, holder := range s.holders {
			if !hasConfirmed(index) && slices.Contains(b.approved.Absent, holder.NodeKey) {
				requiredCount--
			}
		}
	}
	confirmations.Required = max(confirmations.Required, requiredCount)
	return confirmations
}
