package aggregation

import (
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/bitmap"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/runtime/trace"
)

// maxUnaskedFactor times the base sample size bounds the rank of an approval that this node has not
// requested. A plan that skips a third of the verifiers stays below it.
const maxUnaskedFactor = 6

// aggregation collects the approvals of one drawn result.
type aggregation struct {
	*Aggregator
	intake   *intake
	resultID protocol.Hash
	// drawn lacks only Approvals.
	drawn      *protocol.ApprovedResult
	assignment *sampling.Assignment
	tickets    []protocol.ChunkTicket
	chunks     []chunkApprovals

	// wave is the latest one. It is firstWave until a chunk is widened.
	firstWave, wave *wave
	isCombining     bool
	isAuditDue      bool
	workDigests     []protocol.Hash // Nil until revealed.
}

// chunkApprovals holds the unverified approvals of one chunk.
type chunkApprovals struct {
	received  []Approval
	approvers bitmap.Bitmap
	hasPassed bool
	// planned holds the verifiers that executors asked, once loadPlan has run. added holds those that
	// this node asked, and latest those among them of the latest wave.
	planned, added, latest bitmap.Bitmap
}

// newAggregation runs off the event loop.
func newAggregation(aggregator *Aggregator, in *intake, drawn *protocol.ApprovedResult) *aggregation {
	result := &drawn.Result
	return &aggregation{
		Aggregator: aggregator, intake: in, resultID: result.Header.ComputeID(), drawn: drawn,
		assignment: aggregator.committee.AssignVerifiers(&result.Header, drawn.Draw),
		tickets:    result.MakeTickets(drawn.Draw), chunks: make([]chunkApprovals, len(result.Chunks)),
	}
}

func (a *aggregation) start(drawnAt time.Time, early []Approval) {
	if a.intake.hasJoined {
		a.laterRounds.Inc()
		a.repeatRequests(false)
	}
	// The plan is not known yet, because most executors' notices are still in flight.
	a.firstWave = &wave{startedAt: drawnAt, size: len(a.chunks) * a.assignment.GetBaseStage().SampleSize}
	a.wave = a.firstWave
	for _, approval := range early {
		a.addApproval(approval)
	}
	a.env.After(a.getTimeout(a.intake), a.handleTimeout)
}

func (a *aggregation) getAge() time.Duration { return a.env.Now().Sub(a.firstWave.startedAt) }

func (a *aggregation) isOpen() bool {
	result, _ := a.sealer.FindAwaited(a.intake.height, a.resultID)
	return result != nil
}

func (a *aggregation) addApproval(approval Approval) {
	chunkIndex, verifier := approval.ChunkIndex, approval.Verifier
	if chunkIndex >= len(a.chunks) || a.chunks[chunkIndex].approvers.Has(verifier) {
		return
	}
	chunk := &a.chunks[chunkIndex]
	if !chunk.planned.Has(verifier) && !chunk.added.Has(verifier) &&
		a.assignment.GetRank(chunkIndex, verifier) >= maxUnaskedFactor*a.assignment.GetBaseStage().SampleSize {
		return
	}
	chunk.received = append(chunk.received, approval)
	chunk.approvers.Set(verifier)
	if chunk.latest.Has(verifier) {
		a.countAnswer(a.wave)
	} else if !chunk.added.Has(verifier) {
		a.countAnswer(a.firstWave)
	}
	if !chunk.hasPassed && len(chunk.received) >= a.assignment.Stages()[0].ApprovalCount && a.assignment.IsApproved(chunkIndex, chunk.approvers) {
		chunk.hasPassed = true
		if trace.IsEnabled(a.env) && a.countOpenChunks() == 0 {
			trace.Record(a.env, trace.ChunksPassed, a.intake.height, "chunk", chunkIndex, "verifier", verifier)
		}
		a.combineApprovals()
	}
}

// loadPlan sets the planned verifiers of each chunk, from the notices that have arrived by its first call.
func (a *aggregation) loadPlan() {
	if a.chunks[0].planned != nil {
		return
	}
	plan := a.intake.mergePlans()
	for chunkIndex := range a.chunks {
		a.chunks[chunkIndex].planned = bitmap.New(scheduling.ListPlanned(a.assignment, chunkIndex, &plan)...)
	}
}
