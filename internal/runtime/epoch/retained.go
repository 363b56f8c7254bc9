package epoch

import (
	"fmt"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
)

// RetainedEpochs are saved epochs that have outlived the node's data. They may be a clone's, or have been given up, and their
// numbers do not tell. The methods run off the loop.
type RetainedEpochs interface {
	// ConfirmEpochs durably records that the saved epochs are this ledger's.
	ConfirmEpochs() error
	// DiscardEpochsAfter durably deletes the saved epochs that follow epoch.
	DiscardEpochsAfter(epoch uint64) error
}

// retainedCheck compares the transitions up to that into epoch with the members'. No role starts while it exists.
type retainedCheck struct {
	RetainedEpochs
	epoch uint64
	// confirmedEpoch is that up to which each transition has an honest holder. A later transition of the members can verify in a
	// given-up epoch, so one does not confirm those before it.
	confirmedEpoch uint64
	// holders and conflicts map an epoch to the members that have the same transition from it, or another one.
	holders, conflicts map[uint64]map[peer.ID]bool
	// earlierNodes holds the consensus nodes that have not reached epoch, and is true for those that have continued theirs beyond its end.
	earlierNodes map[peer.ID]bool
	// queryCount counts the queries since confirmedEpoch has risen, and roleQueryCount is its highest value.
	queryCount, roleQueryCount int
}

func (s *Supervisor) startRetainedCheck(epoch uint64, epochs RetainedEpochs) {
	if s.retained = nil; epoch > 0 {
		s.retained = &retainedCheck{
			RetainedEpochs: epochs, epoch: epoch,
			holders: map[uint64]map[peer.ID]bool{}, conflicts: map[uint64]map[peer.ID]bool{}, earlierNodes: map[peer.ID]bool{},
		}
		s.addStatusRoute()
		s.queryRetained(s.retained)
	}
}

// checkRetained returns nil if the node has no retained epochs that the members have yet to confirm.
func (s *Supervisor) checkRetained() error {
	if s.retained == nil {
		return nil
	}
	return fmt.Errorf("epoch %d is older than the data directory, and at most f members of each role confirm it: start them, or, "+
		"if that epoch was given up or is a clone's, stop this node and delete its directory epochs", s.retained.epoch)
}

// queryRetained requests the first unconfirmed transitions. It also reveals the node's epoch, to which a node in an earlier one
// answers with a request.
func (s *Supervisor) queryRetained(r *retainedCheck) {
	if r != s.retained || s.suspensionErr != nil {
		return
	}
	r.roleQueryCount = max(r.roleQueryCount, r.queryCount)
	// The last transition is requested until the confirmation is saved, which another write can prevent.
	firstEpoch := min(r.confirmedEpoch, r.epoch-1)
	for _, role := range s.listQueriedRoles(r.roleQueryCount + 1) {
		members := s.sampleMembers(role, func(id peer.ID) bool { return r.holders[r.confirmedEpoch][id] })
		for epoch := firstEpoch; epoch < min(firstEpoch+maxPeerSends-1, r.epoch); epoch++ {
			s.sendLimited(&transitionRequest{Epoch: epoch}, epoch, members...)
		}
		s.sendLimited(&transitionRequest{Epoch: s.Committee.Epoch}, s.Committee.Epoch, members...)
	}
	s.env.After(backoff.ComputeDelay(repeatInterval, r.queryCount, pollInterval), func() { s.queryRetained(r) })
	r.queryCount++
}

// compareRetained handles a notice of an epoch that the node has left. It needs no verification, because a decision includes an honest member.
func (s *Supervisor) compareRetained(sender peer.ID, notice *transitionNotice) {
	r := s.retained
	if _, isMember := s.scope.indexes[sender]; !isMember || notice.Epoch >= r.epoch {
		return
	}
	if !notice.Transition.IsSameAs(s.Committee.FindByEpoch(notice.Epoch + 1).Transition) {
		if addMember(r.conflicts, notice.Epoch, sender); s.hasHonestMember(r.conflicts[notice.Epoch]) {
			s.discardEpochsAfter(notice.Epoch)
		}
		return
	}
	addMember(r.holders, notice.Epoch, sender)
	for s.hasHonestMember(r.holders[r.confirmedEpoch]) {
		r.confirmedEpoch, r.queryCount = r.confirmedEpoch+1, 0
	}
	if r.confirmedEpoch == r.epoch {
		s.updateRetained(r.ConfirmEpochs, func() { s.retained = nil })
	}
}

func addMember(membersByEpoch map[uint64]map[peer.ID]bool, epoch uint64, id peer.ID) {
	if membersByEpoch[epoch] == nil {
		membersByEpoch[epoch] = map[peer.ID]bool{}
	}
	membersByEpoch[epoch][id] = true
}

// recordPeerEpoch makes a gateway ask a consensus node that lacks a retained epoch for its tip. A member keeps that epoch,
// as evidence of a later seal (I18).
func (s *Supervisor) recordPeerEpoch(sender peer.ID, epoch uint64) {
	if r := s.retained; r != nil && s.env.Self().Role == peer.Gateway && sender.Role == peer.Consensus && epoch < r.epoch {
		if _, isRecorded := r.earlierNodes[sender]; !isRecorded {
			r.earlierNodes[sender] = false
		}
		s.requestStatus(sender, epoch)
	}
}

// compareRetainedEnd drops the last retained epoch once more than f of earlierNodes have a block of an earlier epoch with a timeMs
// after its end. A node that only lags has none.
func (s *Supervisor) compareRetainedEnd(sender peer.ID, epoch, timeMs uint64) {
	r := s.retained
	if r == nil || epoch >= r.epoch || !s.hasEndedBefore(epoch, timeMs) {
		return
	}
	if _, isRecorded := r.earlierNodes[sender]; isRecorded {
		if r.earlierNodes[sender] = true; s.hasHonestMember(r.earlierNodes) {
			s.discardEpochsAfter(r.epoch - 1)
		}
	}
}

// discardEpochsAfter returns to epoch, which no role has left in this process or on this disk.
func (s *Supervisor) discardEpochsAfter(epoch uint64) {
	epochs := s.retained.RetainedEpochs
	s.updateRetained(func() error { return epochs.DiscardEpochsAfter(epoch) }, func() {
		s.env.Logger().Warn("discarded the epochs of another ledger with this genesis", "first_epoch", epoch+1, "last_epoch", s.Committee.Epoch)
		s.Committee, s.confirmation = s.Committee.FindByEpoch(epoch), newConfirmation()
		s.replaceScope()
		s.startRetainedCheck(epoch, epochs)
	})
}

// updateRetained runs write, then done, and tries to start the role. During another write it does nothing, and the next answer repeats the call.
func (s *Supervisor) updateRetained(write func() error, done func()) {
	if !s.awaitsEndOf(s.Committee.Epoch) {
		return
	}
	s.isSaving = true
	var err error
	s.env.Go(func() { err = write() }, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("update the saved epochs: %w", err))
			return
		}
		s.isSaving = false
		done()
		s.retryStart(0)
	})
}
