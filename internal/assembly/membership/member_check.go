package membership

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/outage"
)

// A failed check is repeated after minMemberCheckDelay, plus memberCheckDelayPerNode for each node that it may query.
const (
	minMemberCheckDelay     = time.Second
	memberCheckDelayPerNode = 10 * time.Millisecond
)

// memberCheck delays the vote for a change while that would leave too few running nodes or copies of the history.
type memberCheck struct {
	// err is the reason for the delay, or nil.
	err     error
	retryAt time.Time
}

// checkMembers reports whether the members have confirmed, during this call, that the change of s is safe.
func (s *session) checkMembers(report *Report) bool {
	b, check := s.board, &s.memberCheck
	if b.env.Now().Before(check.retryAt) {
		return false
	}
	pending := &outage.PendingChange{
		Committee: b.committee, Change: s.change, DeclaredAbsent: b.approved.Absent, Outdated: report.listOutdated(s.change),
		Convicted: outage.Absences{peer.Executor: report.ConvictedExecutors, peer.Verifier: report.ConvictedVerifiers},
	}
	err, delay := b.checkChange(pending), minMemberCheckDelay
	if err != nil && (check.err == nil || check.err.Error() != err.Error()) {
		b.env.Logger().Warn("delaying the vote for a membership change", "proposal", s.proposalID.String(), "reason", err)
	}
	for role := range peer.Gateway {
		delay += time.Duration(len(b.committee.GetMembers(role))) * memberCheckDelayPerNode
	}
	check.err, check.retryAt = err, b.env.Now().Add(delay)
	return err == nil
}

// listOutdated returns the members that have offered no binary with the versions that change activates.
func (r *Report) listOutdated(change *protocol.Change) (outdated outage.Absences) {
	target := r.getTargetVersions(change)
	for role, offers := range r.Offers {
		for index, offered := range offers {
			if target != r.Versions && !canRunTarget(offered, target) {
				outdated[role].Set(index)
			}
		}
	}
	return outdated
}

// getConfirmedID returns the ID of the complete change, or zero on a joining node that has no binary for its epoch.
// Such a node sends no offer, and the members would otherwise count it as running.
func (s *session) getConfirmedID(report *Report) protocol.Hash {
	b, target := s.board, report.getTargetVersions(s.change)
	if slices.Contains(b.members, b.self) || canRunTarget([]protocol.Versions{protocol.Implemented, b.stagedVersions}, target) {
		return s.complete.changeID
	}
	b.versionLog.Do(func() {
		b.env.Logger().Warn("the change waits until this joining node has a staged binary", "versions", target.String())
	})
	return protocol.Hash{}
}
