package outage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// PendingChange is an approved change of the members of Committee, for which a consensus node has not voted yet.
type PendingChange struct {
	Committee *protocol.Committee
	Change    *protocol.Change
	// Outdated holds the members that have no binary with the versions of the next epoch.
	Convicted, Outdated Absences
	// DeclaredAbsent holds the node keys of the members that the operator has declared absent.
	DeclaredAbsent []eddsa.PublicKey
}

// CheckChange returns an error while pending would leave too few running nodes in a role, or too few copies of the
// history (I15). It asks the members of each role in which a node leaves, joins, moves or is outdated.
func (m *Monitor) CheckChange(ctx context.Context, pending *PendingChange) error {
	p := prober{pending.Committee, m.config.Query, m.config.QueryServing}
	var errs [peer.Gateway]error
	var checks sync.WaitGroup
	for role := range peer.Gateway {
		c := roleChange{PendingChange: pending, role: role, members: p.committee.GetMembers(role)}
		c.next = p.committee.Changes().ListNextMembers(pending.Change, role)
		if !slices.EqualFunc(c.members, c.next, isSameNode) || pending.Outdated[role].Count() > 0 {
			checks.Go(func() {
				c.fetchStatuses(ctx, p)
				errs[role] = c.checkNextMembers()
			})
		}
	}
	checks.Wait()
	return errors.Join(errs[:]...)
}

func isSameNode(a, b protocol.Member) bool { return a.NodeKey == b.NodeKey && a.Address == b.Address }

// roleChange is the effect of a PendingChange on one role.
type roleChange struct {
	*PendingChange
	role          peer.Role
	members, next []protocol.Member
	// statuses holds the answers of members and of the joining nodes.
	statuses map[eddsa.PublicKey]*ServingStatus
}

func (c *roleChange) fetchStatuses(ctx context.Context, p prober) {
	joiners := slices.DeleteFunc(slices.Clone(c.next), func(m protocol.Member) bool { return protocol.FindKey(c.members, m.NodeKey) >= 0 })
	targets := slices.Concat(c.members, joiners)
	c.statuses = map[eddsa.PublicKey]*ServingStatus{}
	for offset, status := range fetchAll(ctx, targets, p.fetchMemberStatus) {
		c.statuses[targets[offset].NodeKey] = status
	}
}

// isAbandoned reports whether nothing may be expected of the member with index, even if it answers.
func (c *roleChange) isAbandoned(index int) bool {
	return index >= 0 && index < len(c.members) &&
		(c.Convicted[c.role].Has(index) || slices.Contains(c.DeclaredAbsent, c.members[index].NodeKey))
}

// isPresent reports whether the member with index can work from the start of the next epoch. A consensus node must vote
// for that, but needs no data. An executor need not have the blocks that only abandoned ones may have.
func (c *roleChange) isPresent(index int) bool {
	status := c.statuses[c.members[index].NodeKey]
	if status == nil || c.isAbandoned(index) || c.Outdated[c.role].Has(index) {
		return false
	}
	isAwaited := func(source int) bool { return !c.isAbandoned(source) }
	return status.IsServing || c.role == peer.Consensus && !status.IsAbstaining ||
		len(status.HistorySources) > 0 && !slices.ContainsFunc(status.HistorySources, isAwaited)
}

// countLostMembers returns the number of members that are unreachable, hung or abandoned, but not of those catching up.
func (c *roleChange) countLostMembers() (count int) {
	for index, member := range c.members {
		if c.statuses[member.NodeKey] == nil || c.isAbandoned(index) {
			count++
		}
	}
	return count
}

// checkNextMembers requires that at most f of the next members count against f. A role that is beyond its bound may
// still be repaired: the change must then not increase the excess, and its joining nodes must run.
func (c *roleChange) checkNextMembers() error {
	faultBound := peer.ComputeFaultBound(len(c.next))
	var unready, stoppedJoiners []string
	presentCount, inTransitCount := 0, 0
	for _, member := range c.next {
		index, isRunning := protocol.FindKey(c.members, member.NodeKey), c.statuses[member.NodeKey] != nil
		switch {
		case index < 0 && c.role == peer.Consensus:
			// The resharing has its confirmation.
		case index < 0 && !isRunning:
			stoppedJoiners, inTransitCount = append(stoppedJoiners, member.Address), inTransitCount+1
		case index < 0 && faultBound == 0:
			// Such a role could not grow otherwise.
		case index < 0 || !isSameNode(member, c.members[index]):
			inTransitCount++
		case c.isPresent(index):
			presentCount++
		default:
			unready = append(unready, peer.ID{Role: c.role, Index: index}.String())
		}
	}
	excess := len(unready) + inTransitCount - faultBound
	lacksCopies := c.role == peer.Executor && presentCount <= faultBound
	isRepair := excess <= c.countLostMembers()-c.Committee.GetFaultBound(c.role) && len(stoppedJoiners) == 0 && !lacksCopies
	if excess <= 0 || isRepair {
		return nil
	}
	names := slices.Concat(unready, stoppedJoiners)
	return fmt.Errorf("%d of the next %d %s nodes would count against f=%d, including %d that join or move: waiting for %v",
		excess+faultBound, len(c.next), c.role, faultBound, inTransitCount, names[:min(len(names), maxLoggedNodes)])
}
