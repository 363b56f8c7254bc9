package epoch

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// queryTarget is a member of the current epoch at one of its addresses.
type queryTarget struct {
	id      peer.ID
	address string
}

// getMember takes the ID that a member of the current epoch has in the process.
func (s *Supervisor) getMember(id peer.ID) protocol.Member {
	return s.Committee.GetMembers(id.Role)[s.scope.indexes[id]]
}

// queryMember requests the transition without a link, so that it reaches any address, and a verifier from a gateway.
func (s *Supervisor) queryMember(id peer.ID, member protocol.Member) {
	c, target, epoch := s.confirmation, queryTarget{id, member.Address}, s.Committee.Epoch
	if c.isQueried[target] || id == s.env.Self() {
		return
	}
	c.isQueried[target] = true
	s.Host.QueryTransition(member, epoch, func(transition *protocol.Transition) {
		if delete(c.isQueried, target); transition != nil {
			s.SubmitTransition(id, epoch, transition)
		}
	})
}

// searchHolders asks the silent members that no link can reach. A gateway has no link to a verifier, and a member may have moved.
func (s *Supervisor) searchHolders(c *confirmation) {
	if s.env.Self().Role == peer.Gateway {
		for _, id := range s.sampleMembers(peer.Verifier, c.hasClaimed) {
			s.queryMember(id, s.getMember(id))
		}
	}
	for _, offered := range c.candidates {
		if offered.next != nil {
			s.queryMovedMembers(c, offered.next)
		}
	}
	holders := slices.DeleteFunc(slices.Concat(s.scope.processIDs[:]...), func(id peer.ID) bool {
		offered := c.findCandidate(c.claims[id])
		return offered == nil || offered.next == nil || c.isFollowed[id]
	})
	if len(holders) > 0 {
		id := holders[s.env.Random().IntN(len(holders))]
		s.followHolder(c, id, s.getMember(id), c.findCandidate(c.claims[id]).next)
	}
}

// followHolder fetches from holder the epochs after later, only for their addresses. They may be a clone's, which is harmless because
// the node key authenticates each answer.
func (s *Supervisor) followHolder(c *confirmation, id peer.ID, holder protocol.Member, later *protocol.Committee) {
	c.isFollowed[id] = true
	s.Host.QueryTransition(holder, later.Epoch, func(transition *protocol.Transition) {
		if transition == nil || c != s.confirmation {
			delete(c.isFollowed, id)
			return
		}
		var next *protocol.Committee
		var err error
		s.env.Go(func() { next, err = later.Changes().ApplyTransition(transition) }, func() {
			if delete(c.isFollowed, id); err == nil && c == s.confirmation {
				s.queryMovedMembers(c, next)
				s.followHolder(c, id, holder, next)
			}
		})
	})
}

// queryMovedMembers asks the silent members that have moved at the start of the unconfirmed epoch later.
func (s *Supervisor) queryMovedMembers(c *confirmation, later *protocol.Committee) {
	for _, entry := range listMovedMembers(later) {
		if member, isMember := s.Committee.FindMember(entry.NodeKey); isMember {
			if id := s.scope.getProcessID(member); !c.hasClaimed(id) {
				s.queryMember(id, entry)
			}
		}
	}
}

// listMovedMembers returns the members of committee that had another address in the epoch before.
func listMovedMembers(committee *protocol.Committee) (moved []protocol.Member) {
	for role := range peer.Gateway {
		previous := committee.Previous.GetMembers(role)
		for _, member := range committee.GetMembers(role) {
			if index := protocol.FindKey(previous, member.NodeKey); index >= 0 && previous[index].Address != member.Address {
				moved = append(moved, member)
			}
		}
	}
	return moved
}
