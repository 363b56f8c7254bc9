package aggregation

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/demotion"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// maxEarlyAnswers bounds the answers of one verifier that wait for their draw or result.
	maxEarlyAnswers = 256
	// activeHeights is the number of lowest unsealed heights at which timeouts act. Under overload the
	// backlog above them causes no requests.
	activeHeights = 32
	// The bounds of getRepeatInterval, in report intervals.
	minTimeoutIntervals, maxTimeoutIntervals = 2, 10
)

// Sealer is the part of the node that holds results and audits tags.
type Sealer interface {
	GetSealedHeight() uint64
	// IsPending reports whether height is unsealed and near enough to keep messages for.
	IsPending(height uint64) bool
	// FindAwaited returns a result that approvals could still lead to a seal, with the signatures of an
	// executor quorum, or nil. Both are read-only, and the signatures are valid only during the event.
	FindAwaited(height uint64, resultID protocol.Hash) (*protocol.Result, []protocol.NodeSignature)
	// PublishApprovals receives a result whose approvals are verified.
	PublishApprovals(approved *protocol.ApprovedResult)
	// AuditTags receives the unverified tags of a sealed or refuted chunk. workDigest is zero if unknown.
	AuditTags(ticket *protocol.ChunkTicket, workDigest protocol.Hash, approvals []Approval)
	IsFaulty(id peer.ID) bool
	MarkFaulty(id peer.ID, reason string)
}

// Approval is an unverified approval with its authenticated sender.
type Approval struct {
	Verifier int
	*protocol.Approval
}

// answer is a verifier's Approval, or its Decline if approval is nil.
type answer struct {
	verifier int
	protocol.ChunkReference
	approval     *protocol.Approval
	isOverloaded bool
}

// Aggregator starts the aggregations of a node and routes approvals to them. Its methods run on the event loop.
type Aggregator struct {
	env       node.Env
	committee *protocol.Committee
	sealer    Sealer
	tracker   *demotion.Tracker
	interval  time.Duration

	heights map[uint64]*intake
	// aggregations holds each aggregation by result ID, from its start until its audit.
	aggregations map[protocol.Hash]*aggregation
	earlyCounts  map[int]int
	// latestSilent holds the Silent set of the latest plan of each executor, and silent the verifiers in f+1 of them.
	latestSilent []bitmap.Bitmap
	silent       bitmap.Bitmap

	drawToApproved                             node.StageTimer
	laterRounds, verifyRequests, widenedChunks prometheus.Counter
}

// intake holds what the aggregations of one unsealed height start from.
type intake struct {
	height uint64
	// draws holds the latest unverified draw of each executor, in order of arrival.
	draws       []receivedDraw
	isVerifying bool
	early       []answer
	// isFirst means that verifiers answer this node unasked, and hasJoined that its later round has started.
	isFirst, hasJoined bool
	// waitingSince is the time since which a later round has seen the height lack approvals.
	waitingSince time.Time
	aggregations []*aggregation
}

type receivedDraw struct {
	*protocol.DrawNotice
	sender     peer.ID
	receivedAt time.Time
}

// New returns an idle Aggregator and registers its message handlers.
func New(env node.Env, committee *protocol.Committee, sealer Sealer, tracker *demotion.Tracker) *Aggregator {
	a := &Aggregator{
		env: env, committee: committee, sealer: sealer, tracker: tracker, interval: scheduling.GetReportInterval(committee),
		heights: map[uint64]*intake{}, aggregations: map[protocol.Hash]*aggregation{}, earlyCounts: map[int]int{},
		latestSilent:   make([]bitmap.Bitmap, len(committee.Executors)),
		drawToApproved: node.NewStageTimer(env, "draw_to_approved"),
		laterRounds:    node.NewCounter(env, "remint_sealing_later_rounds_total", "Aggregations joined after a timeout."),
		verifyRequests: node.NewCounter(env, "remint_sealing_verify_requests_total", "Requests for an approval that no push produced."),
		widenedChunks:  node.NewCounter(env, "remint_sealing_widened_chunks_total", "Replacements of a chunk's verifiers that declined or are overdue."),
	}
	node.Handle(env, a.handleDrawNotice, peer.Executor)
	node.Handle(env, a.handleApproval, peer.Verifier)
	node.Handle(env, a.handleDecline, peer.Verifier)
	node.Handle(env, a.handleWorkReveal, peer.Executor)
	return a
}

// mergePlans returns the plan of most executors whose notices have arrived.
func (in *intake) mergePlans() protocol.VerificationPlan {
	plans := make([]*protocol.VerificationPlan, len(in.draws))
	for index, draw := range in.draws {
		plans[index] = &draw.Plan
	}
	return scheduling.MergePlans(plans)
}

// getRepeatInterval returns the time between repeated requests, which grows with the reported load.
func (a *Aggregator) getRepeatInterval(in *intake) time.Duration {
	return min(minTimeoutIntervals*a.interval+3*time.Duration(in.mergePlans().DelayMs)*time.Millisecond, a.getMaxTimeout())
}

func (a *Aggregator) getMaxTimeout() time.Duration { return maxTimeoutIntervals * a.interval }

// CountRetained returns the number of heights and results for which the Aggregator holds state.
func (a *Aggregator) CountRetained() int { return len(a.heights) + len(a.aggregations) }

// getIntake returns nil unless height is pending.
func (a *Aggregator) getIntake(height uint64) *intake {
	if a.heights[height] == nil && a.sealer.IsPending(height) {
		a.heights[height] = &intake{height: height}
	}
	return a.heights[height]
}

func (a *Aggregator) handleDrawNotice(sender peer.ID, notice *protocol.DrawNotice) {
	in := a.getIntake(notice.Height)
	if in == nil || a.sealer.IsFaulty(sender) {
		return
	}
	in.draws = slices.DeleteFunc(in.draws, func(draw receivedDraw) bool { return draw.sender == sender })
	in.draws = append(in.draws, receivedDraw{notice, sender, a.env.Now()})
	in.isFirst = in.isFirst || slices.Contains(scheduling.ListFirstAggregators(a.committee, in.height, notice.Substitutes), a.env.Self())
	if !a.latestSilent[sender.Index].Equal(notice.Plan.Silent) {
		a.latestSilent[sender.Index] = notice.Plan.Silent
		a.silent = scheduling.SelectNamed(a.latestSilent, a.committee.GetResultQuorum())
	}
	a.StartAggregations(in.height)
}

// StartAggregations is called when a result at height may have become awaited. If this node aggregates
// the height, it verifies the draws of such results, one at a time.
func (a *Aggregator) StartAggregations(height uint64) {
	in := a.heights[height]
	if in == nil || in.isVerifying || !in.isFirst && !in.hasJoined {
		return
	}
	for _, draw := range in.draws {
		if a.sealer.IsFaulty(draw.sender) || a.aggregations[draw.ResultID] != nil {
			continue
		}
		if result, executors := a.sealer.FindAwaited(height, draw.ResultID); result != nil {
			a.verifyDraw(in, draw, &protocol.ApprovedResult{Result: *result, Executors: slices.Clone(executors), Draw: draw.Draw})
			return
		}
	}
}

func (a *Aggregator) verifyDraw(in *intake, draw receivedDraw, drawn *protocol.ApprovedResult) {
	in.isVerifying = true
	var started *aggregation
	a.env.Go(func() {
		if a.committee.VerifyDraw(draw.ResultID, draw.Draw) == nil {
			started = newAggregation(a, in, drawn)
		}
	}, func() {
		if in.isVerifying = false; started == nil {
			a.sealer.MarkFaulty(draw.sender, "invalid draw")
		} else if a.heights[in.height] == in {
			a.aggregations[started.resultID] = started
			in.aggregations = append(in.aggregations, started)
			started.start(draw.receivedAt, a.takeEarlyAnswers(in, started.resultID))
		}
		a.StartAggregations(in.height)
	})
}

func (a *Aggregator) handleApproval(sender peer.ID, approval *protocol.Approval) {
	reference := protocol.ChunkReference{ResultID: approval.ResultID, ChunkIndex: approval.ChunkIndex}
	a.routeAnswer(approval.Height, answer{verifier: sender.Index, ChunkReference: reference, approval: approval})
}

func (a *Aggregator) handleDecline(sender peer.ID, decline *protocol.Decline) {
	a.routeAnswer(decline.Height, answer{verifier: sender.Index, ChunkReference: decline.ChunkReference, isOverloaded: decline.IsOverloaded})
}

func (a *Aggregator) routeAnswer(height uint64, received answer) {
	if a.sealer.IsFaulty(peer.ID{Role: peer.Verifier, Index: received.verifier}) {
		return
	}
	if target := a.aggregations[received.ResultID]; target != nil {
		target.addAnswer(received)
	} else if in := a.getIntake(height); in != nil && a.earlyCounts[received.verifier] < maxEarlyAnswers {
		a.earlyCounts[received.verifier]++
		in.early = append(in.early, received)
	}
}

func (a *Aggregator) takeEarlyAnswers(in *intake, resultID protocol.Hash) (taken []answer) {
	in.early = slices.DeleteFunc(in.early, func(early answer) bool {
		if early.ResultID != resultID {
			return false
		}
		a.earlyCounts[early.verifier]--
		taken = append(taken, early)
		return true
	})
	return taken
}

// HandleSealed releases what is kept for height, and schedules the audits of its aggregations.
func (a *Aggregator) HandleSealed(height uint64) {
	in := a.heights[height]
	if in == nil {
		return
	}
	delete(a.heights, height)
	for _, early := range in.early {
		a.earlyCounts[early.verifier]--
	}
	for _, finished := range in.aggregations {
		a.ScheduleAudit(finished.resultID)
	}
}
