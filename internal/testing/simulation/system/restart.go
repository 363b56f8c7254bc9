package system

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
)

// checkRestart cuts the power of every node, starts all but f of each role, and waits for the answers to new
// transactions. A record that stops a start, or a bound that needs every node, thus fails the run that caused it.
func (r *run) checkRestart() error {
	r.logger.Info("restarting all but f nodes of each role")
	crashMembers(r.members)
	var absent []*member
	for role := range peer.Gateway {
		absent = append(absent, r.drawAbsentMembers(role)...)
	}
	for _, m := range r.members {
		if !slices.Contains(absent, m) {
			m.Restart()
		}
	}
	r.client.submitUnusedNonce()
	isAnswered, err := r.runUntil(func() bool { return r.client.pendingCount == 0 }, livenessTimeout)
	if err == nil && !isAnswered {
		err = fmt.Errorf("liveness: %d transactions have no answer after the restart: %s", r.client.pendingCount, r.describeMembers())
	}
	return err
}

// drawAbsentMembers returns f current members of role, which include the faulty ones. Twins count as one.
func (r *run) drawAbsentMembers(role peer.Role) (absent []*member) {
	var others []*member
	faultyIDs := map[peer.ID]bool{}
	for _, m := range r.members {
		switch {
		case m.ID().Role != role || !r.isCurrent(m):
		case m.isFaulty:
			absent, faultyIDs[m.ID()] = append(absent, m), true
		default:
			others = append(others, m)
		}
	}
	r.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(absent, others[:max(r.checker.committee.GetFaultBound(role)-len(faultyIDs), 0)]...)
}
