package protocol

import (
	"fmt"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// checkFaultBound checks that role works through the change to the members next. A leaving node takes its data
// away, a joining one has none yet, and one with a new address is unreachable until its operator has moved it.
// So all three count against f. Consensus nodes begin each epoch without data, so there only a move does.
func (r ChangeRules) checkFaultBound(role peer.Role, next []Member, convicted bitmap.Bitmap) error {
	stayingCount, leavingCount, movingCount := 0, 0, 0
	for index, member := range r.committee.GetMembers(role) {
		switch nextIndex := FindKey(next, member.NodeKey); {
		case nextIndex >= 0 && convicted.Has(index):
			return fmt.Errorf("%s is convicted and must leave", peer.ID{Role: role, Index: index})
		case nextIndex >= 0:
			if stayingCount++; next[nextIndex].Address != member.Address {
				movingCount++
			}
		case !convicted.Has(index):
			leavingCount++
		}
	}
	faultBound, nextFaultBound := r.committee.GetFaultBound(role), peer.ComputeFaultBound(len(next))
	// The successor of a convicted node adds no fault. A role that tolerates none grows by one node at a time.
	joiningCount, maxJoiningCount := len(next)-stayingCount-convicted.Count(), max(nextFaultBound, 1)
	requiredCount := nextFaultBound + 1
	if role == peer.Consensus {
		// A node that misses the change must still reach an honest member that it knows.
		requiredCount = faultBound + 1
	}
	switch {
	case faultBound > 0 && nextFaultBound == 0:
		return fmt.Errorf("fault bound: %d %s nodes would tolerate no fault, expected at least 4", len(next), role)
	case role == peer.Consensus && movingCount > nextFaultBound:
		return fmt.Errorf("fault bound: of %d %s nodes, %d move, expected at most f=%d",
			len(next), role, movingCount, nextFaultBound)
	case role != peer.Consensus && leavingCount+movingCount > faultBound:
		return fmt.Errorf("fault bound: %d %s nodes leave without a conviction and %d move, expected at most f=%d in total", leavingCount, role, movingCount, faultBound)
	case stayingCount-movingCount < requiredCount:
		return fmt.Errorf("fault bound: %d of %d %s nodes are from epoch %d and keep their address, expected at least %d",
			stayingCount-movingCount, len(next), role, r.committee.Epoch, requiredCount)
	case role != peer.Consensus && joiningCount+movingCount > maxJoiningCount:
		return fmt.Errorf("fault bound: of %d %s nodes, %d join without replacing a convicted one and %d move, expected at most %d in total",
			len(next), role, joiningCount, movingCount, maxJoiningCount)
	}
	return nil
}
