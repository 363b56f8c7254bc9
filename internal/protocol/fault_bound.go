package protocol

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/protocol/bitmap"
	"github.com/remint/remint/internal/protocol/peer"
)

// CheckMoves repeats the fault bounds of CheckMembers with the nodes that get a new address. Such a
// node is unreachable until its operator has moved it, so it counts against f.
func (c *Committee) CheckMoves(change *Change, chainState *ChainState) (err error) {
	for role := range peer.Gateway {
		members, next, movingCount := c.GetMembers(role), c.ListNextMembers(change, role), 0
		for _, member := range next {
			if index := findKey(members, member.NodeKey); index >= 0 && members[index].Address != member.Address {
				movingCount++
			}
		}
		err = errors.Join(err, c.checkFaultBound(role, next, chainState.GetConvicted(role), movingCount))
	}
	return err
}

// checkFaultBound checks that role works through the change to the members next, of which movingCount
// get a new address. A leaving node takes its data away and a joining one has none yet, so both count
// against f.
func (c *Committee) checkFaultBound(role peer.Role, next []Member, convicted bitmap.Bitmap, movingCount int) error {
	stayingCount, leavingCount := 0, 0
	for index, member := range c.GetMembers(role) {
		switch isStaying := findKey(next, member.NodeKey) >= 0; {
		case isStaying && convicted.Has(index):
			return fmt.Errorf("%s is convicted and must leave", peer.ID{Role: role, Index: index})
		case isStaying:
			stayingCount++
		case !convicted.Has(index):
			leavingCount++
		}
	}
	nextFaultBound := peer.ComputeFaultBound(len(next))
	requiredCount := nextFaultBound + 1
	if role == peer.Consensus {
		requiredCount = len(next) - nextFaultBound
	}
	switch faultBound := c.GetFaultBound(role); {
	case faultBound > 0 && nextFaultBound == 0:
		return fmt.Errorf("fault bound: %d %s nodes would tolerate no fault, expected at least 4", len(next), role)
	case leavingCount+movingCount > faultBound:
		return fmt.Errorf("fault bound: %d %s nodes leave without a conviction and %d move, expected at most f=%d in total", leavingCount, role, movingCount, faultBound)
	case stayingCount-movingCount < requiredCount:
		return fmt.Errorf("fault bound: %d of %d %s nodes are from epoch %d and keep their address, expected at least %d",
			stayingCount-movingCount, len(next), role, c.Epoch, requiredCount)
	}
	return nil
}
