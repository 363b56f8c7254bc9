package epoch

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// A role compares its chain only with that of its own epoch. A gateway in an epoch that was given up hears no such chain, and would
// keep proving its heights. It therefore asks the consensus nodes for their epochs, and those of an earlier one for their tips.

// isStaleGateway reports whether the node is a gateway that runs after a change of epoch, and has verified no recent block.
func (s *Supervisor) isStaleGateway() bool {
	return s.env.Self().Role == peer.Gateway && s.isRunning && s.Committee.Epoch > 0 && s.IsCurrent != nil && !s.IsCurrent()
}

// queryConsensusEpochs sends a request that a consensus node in an earlier epoch answers with its own.
func (s *Supervisor) queryConsensusEpochs() {
	if s.isStaleGateway() {
		members := s.sampleMembers(peer.Consensus, func(id peer.ID) bool { return s.confirmation.divergedNodes[id] })
		s.sendLimited(&transitionRequest{Epoch: s.Committee.Epoch}, s.Committee.Epoch, members...)
	}
}

// requestEarlierStatus asks sender, which is in epoch, for one ChainStatus.
func (s *Supervisor) requestEarlierStatus(sender peer.ID, epoch uint64) {
	if sender.Role == peer.Consensus && epoch < s.Committee.Epoch && s.isStaleGateway() {
		s.sendLimited(&Envelope{Message: &protocol.Subscribe{}, Epoch: epoch}, epoch, sender)
	}
}

// checkEarlierStatus fails the node once more than f consensus nodes have continued an earlier epoch beyond its end in the node's
// ledger. A late or restored node has no such tip. The status needs no verification, because one of those nodes is honest.
func (s *Supervisor) checkEarlierStatus(sender peer.ID, envelope *Envelope) {
	status, isStatus := envelope.Message.(*protocol.ChainStatus)
	if !isStatus || sender.Role != peer.Consensus || envelope.Epoch >= s.Committee.Epoch || !s.isStaleGateway() {
		return
	}
	last := getLastResult(s.Committee.FindByEpoch(envelope.Epoch + 1).Transition)
	if status.Tip.GetOpenTimeMs() <= last.TimeMs {
		return
	}
	if s.confirmation.divergedNodes[sender] = true; s.hasHonestMember(s.confirmation.divergedNodes) {
		s.env.Fail(fmt.Errorf("the node's epoch %d is of another ledger with this genesis: empty its data directory: "+
			"more than f consensus nodes have continued an epoch that the node has left", s.Committee.Epoch))
	}
}
