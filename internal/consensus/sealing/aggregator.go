package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// maxEarlyApprovals bounds the approvals of one verifier that wait for their draw or result.
	maxEarlyApprovals = 256
	// laterRoundHeights is the number of lowest unsealed heights at which later rounds join.
	laterRoundHeights = 16
	// minRoundTimeout is the least time for which the next round waits for a connected aggregator.
	minRoundTimeout = 600 * time.Millisecond
)

// aggregator starts the aggregations of this node and routes approvals to them.
type aggregator struct {
	sealer *Sealer
	// aggregations holds each aggregation by result ID, from its start until its audit.
	aggregations map[protocol.Hash]*aggregation
	earlyCounts  map[int]int
	latencies    latencyWindow
}

// aggregationIntake holds what the aggregations of one unsealed height start from.
type aggregationIntake struct {
	// draws holds the latest unverified draw of each executor, in order of arrival.
	draws     []receivedDraw
	verifying bool
	early     []receivedApproval
	// waitingSince is the time since which a later round has seen the height lack approvals.
	waitingSince time.Time
	joined       bool
	aggregations []*aggregation
}

type receivedDraw struct {
	sender     peer.ID
	notice     *protocol.DrawNotice
	receivedAt time.Time
}

type receivedApproval struct {
	verifier int
	approval *protocol.Approval
}

func newAggregator(s *Sealer) *aggregator {
	a := &aggregator{sealer: s, aggregations: map[protocol.Hash]*aggregation{}, earlyCounts: map[int]int{}}
	node.Handle(s.env, a.handleDrawNotice, peer.Executor)
	node.Handle(s.env, a.handleApproval, peer.Verifier)
	node.Handle(s.env, a.handleAcknowledgement, peer.Verifier)
	node.Handle(s.env, a.handleWorkReveal, peer.Executor)
	return a
}

func (a *aggregator) isFirstRound(height uint64) bool {
	return slices.Contains(a.sealer.committee.ListAggregators(height, 0), a.sealer.env.Self())
}

func (a *aggregator) handleDrawNotice(sender peer.ID, notice *protocol.DrawNotice) {
	s := a.sealer
	state := s.getHeight(notice.Height)
	if state == nil || s.faulty[sender] || a.aggregations[notice.ResultID] != nil {
		return
	}
	intake := &state.intake
	intake.draws = slices.DeleteFunc(intake.draws, func(draw receivedDraw) bool { return draw.sender == sender })
	intake.draws = append(intake.draws, receivedDraw{sender: sender, notice: notice, receivedAt: s.env.Now()})
	a.startAggregations(state)
}

// startAggregations verifies one draw at a time, for each result of state that has an executor
// quorum and lacks approvals, if this node aggregates the height. It does not wait for the block.
func (a *aggregator) startAggregations(state *heightState) {
	s, intake := a.sealer, &state.intake
	if intake.verifying || len(intake.draws) == 0 || (!intake.joined && !a.isFirstRound(state.height)) {
		return
	}
	for _, draw := range intake.draws {
		c := state.findCandidate(draw.notice.ResultID)
		if c == nil || s.faulty[draw.sender] || a.aggregations[c.id] != nil || len(c.result.Chunks) == 0 ||
			len(c.signatures) < s.committee.GetResultQuorum() || !s.awaitsApprovals(c) {
			continue
		}
		intake.verifying = true
		a.verifyDraw(state, c, draw)
		return
	}
}

func (a *aggregator) verifyDraw(state *heightState, c *candidate, draw receivedDraw) {
	s, executors := a.sealer, slices.Clone(c.signatures)
	var started *aggregation
	s.env.Go(func() {
		if s.committee.VerifyDraw(c.id, draw.notice.Draw) == nil {
			started = newAggregation(s, c, executors, draw.notice.Draw)
		}
	}, func() {
		state.intake.verifying = false
		if started == nil {
			s.markFaulty(draw.sender, "invalid draw")
		}
		if state.height <= s.getSealedHeight() {
			return
		}
		if started != nil {
			a.aggregations[c.id] = started
			state.intake.aggregations = append(state.intake.aggregations, started)
			started.start(a.isFirstRound(state.height), draw.receivedAt, a.takeEarlyApprovals(state, c.id))
		}
		a.startAggregations(state)
	})
}

// awaitsApprovals reports whether approvals could still lead c to a seal. It is false for the
// descendants of a refuted result.
func (s *Sealer) awaitsApprovals(c *candidate) bool {
	if c.approved != nil || c.superseded {
		return false
	}
	for ancestor := c; ancestor != nil; ancestor = s.findParent(ancestor) {
		state := s.heights[ancestor.result.Header.Height]
		if state == nil || slices.Contains(state.refuted, ancestor.id) {
			return false
		}
	}
	return true
}

func (a *aggregator) handleApproval(sender peer.ID, approval *protocol.Approval) {
	if a.sealer.faulty[sender] {
		return
	}
	if target := a.aggregations[approval.ResultID]; target != nil {
		target.addApproval(sender.Index, approval)
		return
	}
	if a.earlyCounts[sender.Index] >= maxEarlyApprovals || !a.isFirstRound(approval.Height) {
		return
	}
	if state := a.sealer.getHeight(approval.Height); state != nil {
		a.earlyCounts[sender.Index]++
		state.intake.early = append(state.intake.early, receivedApproval{verifier: sender.Index, approval: approval})
	}
}

func (a *aggregator) takeEarlyApprovals(state *heightState, resultID protocol.Hash) []receivedApproval {
	var taken []receivedApproval
	state.intake.early = slices.DeleteFunc(state.intake.early, func(early receivedApproval) bool {
		if early.approval.ResultID != resultID {
			return false
		}
		a.earlyCounts[early.verifier]--
		taken = append(taken, early)
		return true
	})
	return taken
}

// closeHeight releases the early approvals of a sealed height and schedules its audits.
func (a *aggregator) closeHeight(state *heightState) {
	for _, early := range state.intake.early {
		a.earlyCounts[early.verifier]--
	}
	for _, finished := range state.intake.aggregations {
		finished.scheduleAudit()
	}
}

// joinLaterRounds makes this node an aggregator of the low heights that its round has reached.
func (a *aggregator) joinLaterRounds() {
	s, now := a.sealer, a.sealer.env.Now()
	for _, state := range s.listLowestHeights(laterRoundHeights) {
		intake := &state.intake
		if intake.joined || !slices.ContainsFunc(state.candidates, func(c *candidate) bool { return c.live && c.approved == nil }) {
			continue
		}
		if intake.waitingSince.IsZero() {
			intake.waitingSince = now
		}
		if len(intake.draws) > 0 && a.hasRoundStarted(state.height, now.Sub(intake.waitingSince)) {
			intake.joined = true
			a.startAggregations(state)
		}
	}
}

// hasRoundStarted reports whether waitTime covers the growing timeouts of the rounds before this
// node's. A round whose aggregators are all disconnected has no timeout.
func (a *aggregator) hasRoundStarted(height uint64, waitTime time.Duration) bool {
	s := a.sealer
	timeout := max(minRoundTimeout, a.latencies.getTimeout()*3/2)
	for round := 0; waitTime >= 0; round++ {
		aggregators := s.committee.ListAggregators(height, round)
		if slices.Contains(aggregators, s.env.Self()) {
			return true
		}
		if slices.ContainsFunc(aggregators, func(id peer.ID) bool { return s.env.GetLink(id).Up && !s.faulty[id] }) {
			waitTime -= timeout
			timeout += timeout / 4
		}
	}
	return false
}
