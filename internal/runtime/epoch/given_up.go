package epoch

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// followUpCount is the number of consensus nodes that are asked after each one that diverges. Faulty nodes diverge once each.
const followUpCount = 3

// givenUpCheck fails a node that has data of an epoch that was given up. A role compares its chain only with that of its own epoch,
// and takes the first block for granted, so it would keep proving the given-up heights.
//
// Heights are given up before others replace them. A consensus node therefore diverges if its ledger has an epoch open at a later time than
// that epoch's end in this node's ledger. Its transition shows that, or its tip if it is still in that epoch. No late or restored node
// diverges, nor one that has itself kept a given-up epoch. Nothing is verified, because one of more than f diverged nodes is honest.
type givenUpCheck struct {
	// epoch descends to 0 from that in which the node started, or found itself stale. A later transition of the network can verify
	// in a given-up epoch, so the latest one would not tell.
	epoch uint64
	// holders have the same transition into epoch. One may have kept the same given-up epoch, so it takes several.
	holders map[peer.ID]bool
	// isAsked holds the nodes of the latest round, whose answers alone count.
	isAsked, hasDiverged map[peer.ID]bool
}

// startGivenUpCheck begins the check once the node has no retained epochs. It needs no role, because the given-up change may have
// removed the node. Later calls have no effect.
func (s *Supervisor) startGivenUpCheck() {
	if s.givenUp.isAsked == nil && s.retained == nil {
		s.givenUp = givenUpCheck{epoch: s.Committee.Epoch, holders: map[peer.ID]bool{}, isAsked: map[peer.ID]bool{}, hasDiverged: map[peer.ID]bool{}}
		s.addStatusRoute()
		s.startGivenUpRound()
		node.Repeat(s.env, silenceTimeout, s.startGivenUpRound)
	}
}

// addStatusRoute lets requestStatus get an answer, whatever the role accepts.
func (s *Supervisor) addStatusRoute() {
	s.addRoute(node.Route{
		Spec: new(protocol.ChainStatus).Spec(), Senders: []peer.Role{peer.Consensus}, New: func() node.Message { return &protocol.ChainStatus{} },
	})
}

// isStale reports whether the node has no role that knows a recent block.
func (s *Supervisor) isStale() bool {
	if !s.isRunning {
		return true
	}
	if s.env.Self().Role == peer.Gateway || s.GetOpenTimeMs == nil {
		return s.IsCurrent != nil && !s.IsCurrent()
	}
	return s.GetOpenTimeMs() < uint64(s.env.Now().Add(-silenceTimeout).UnixMilli())
}

// startGivenUpRound asks few nodes, because a halt makes all nodes stale, and a transition can be large.
func (s *Supervisor) startGivenUpRound() {
	c := &s.givenUp
	if clear(c.isAsked); len(c.holders) > min(s.Committee.GetFaultBound(peer.Consensus), followUpCount) {
		c.epoch--
		clear(c.holders)
	}
	if c.epoch == 0 && s.isStale() {
		c.epoch = s.Committee.Epoch
	}
	switch {
	case c.epoch == 0 || s.suspensionErr != nil:
	case s.env.Self().Role.HasState():
		s.queryConsensusNodes(1 + followUpCount)
	default:
		s.queryConsensusNodes(1)
	}
}

// queryConsensusNodes requests the transitions into givenUp.epoch and the node's epoch from nodeCount further nodes. It also reveals
// the latter, which a node in an earlier one answers with its own.
func (s *Supervisor) queryConsensusNodes(nodeCount int) {
	c := &s.givenUp
	members := s.sampleMembers(peer.Consensus, func(id peer.ID) bool {
		return c.isAsked[id] || c.holders[id] || c.hasDiverged[id] || id == s.env.Self()
	})
	members = members[:min(len(members), nodeCount)]
	for _, id := range members {
		c.isAsked[id] = true
	}
	for _, epoch := range []uint64{c.epoch - 1, s.Committee.Epoch - 1, s.Committee.Epoch} {
		s.sendLimited(&transitionRequest{Epoch: epoch}, epoch, members...)
	}
}

// requestStatus asks recipient, which is in epoch, for one ChainStatus.
func (s *Supervisor) requestStatus(recipient peer.ID, epoch uint64) {
	s.sendLimited(&Envelope{Message: &protocol.Subscribe{}, Epoch: epoch}, epoch, recipient)
}

func (s *Supervisor) requestEarlierStatus(sender peer.ID, epoch uint64) {
	if s.givenUp.isAsked[sender] && epoch < s.Committee.Epoch {
		s.requestStatus(sender, epoch)
	}
}

func (s *Supervisor) checkEarlierStatus(sender peer.ID, envelope *Envelope) {
	if status, isStatus := envelope.Message.(*protocol.ChainStatus); isStatus {
		s.checkOpenTime(sender, envelope.Epoch, status.Tip.GetOpenTimeMs())
		s.compareRetainedEnd(sender, envelope.Epoch, status.Tip.GetOpenTimeMs())
	}
}

func (s *Supervisor) checkEarlierTransition(sender peer.ID, notice *transitionNotice) {
	if c := &s.givenUp; c.isAsked[sender] && notice.Epoch == c.epoch-1 && notice.Transition.IsSameAs(s.Committee.FindByEpoch(c.epoch).Transition) {
		c.holders[sender] = true
	}
	s.checkOpenTime(sender, notice.Epoch, getLastResult(&notice.Transition).TimeMs)
}

// hasEndedBefore reports whether the node has left epoch with a block that is earlier than timeMs.
func (s *Supervisor) hasEndedBefore(epoch, timeMs uint64) bool {
	return epoch < s.Committee.Epoch && getLastResult(s.Committee.FindByEpoch(epoch+1).Transition).TimeMs < timeMs
}

// checkOpenTime handles the claim that the ledger of sender has a block of epoch with timeMs.
func (s *Supervisor) checkOpenTime(sender peer.ID, epoch, timeMs uint64) {
	c := &s.givenUp
	if !c.isAsked[sender] || c.hasDiverged[sender] || !s.hasEndedBefore(epoch, timeMs) {
		return
	}
	if c.hasDiverged[sender] = true; !s.hasHonestMember(c.hasDiverged) {
		s.queryConsensusNodes(followUpCount)
		return
	}
	s.env.Fail(fmt.Errorf("the node's epoch %d is of another ledger with this genesis: empty its data directory: "+
		"more than f consensus nodes have continued an epoch that the node has left", epoch+1))
}
