package aggregation

import (
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire/bitmap"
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

	// plan is merged from the notices of planCount executors, and asks for plannedCount approvals. This
	// node has asked for addedCount more.
	plan                                protocol.VerificationPlan
	planCount, plannedCount, addedCount int
	// suspected holds the verifiers that failed in earlier results, and invalid those that sent an invalid approval.
	suspected, invalid bitmap.Bitmap
	// overloaded holds those that sent a Decline with IsOverloaded.
	overloaded bitmap.Bitmap

	drawnAt time.Time
	// isLowestAtDraw means that the height was the lowest unsealed one when the aggregation started.
	isLowestAtDraw bool
	// tickAge is the time since the draw without the delays of ticks, so that a pause of this node makes no
	// verifier overdue. repeatAge is its value at the last repeated requests.
	tickAge, repeatAge time.Duration
	// pushes is the wave of the planned verifiers, and waves holds all that are not scored yet.
	pushes *wave
	waves  []*wave
	// medianTime is the time in which half of the planned approvals arrived, or an estimate, or 0.
	medianTime                           time.Duration
	approvalCount                        int
	hasMedian, isReminded, isWideningDue bool

	isCombining bool
	isAuditDue  bool
	workDigests []protocol.Hash // Nil until revealed.
}

// chunkApprovals holds the unverified approvals of one chunk.
type chunkApprovals struct {
	received  []Approval
	approvers bitmap.Bitmap
	hasPassed bool
	// planned holds the verifiers that executors asked, and added those that this node asked.
	planned, added bitmap.Bitmap
	// A verifier moves from declined to required if this node does not accept its Decline.
	declined, required, overdue bitmap.Bitmap
}

// listMissing returns the verifiers that were asked for the chunk and have not approved it.
func (c *chunkApprovals) listMissing() bitmap.Bitmap {
	return c.planned.Union(c.added).Without(c.approvers)
}

// listAnswering returns the verifiers that have approved or declined the chunk.
func (c *chunkApprovals) listAnswering() bitmap.Bitmap {
	return c.approvers.Union(c.declined).Union(c.required)
}

// listExpected returns the approvers, and the verifiers outside failed that will probably join them.
func (c *chunkApprovals) listExpected(failed bitmap.Bitmap) bitmap.Bitmap {
	return c.listMissing().Without(failed).Without(c.declined).Without(c.overdue).Union(c.approvers)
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

func (a *aggregation) start(drawnAt time.Time, early []answer) {
	a.drawnAt, a.pushes = drawnAt, &wave{timeoutPercent: 100}
	a.isLowestAtDraw = a.intake.height == a.sealer.GetSealedHeight()+1
	a.suspected = a.tracker.ListSuspected()
	a.tickAge, a.waves = a.getAge(), []*wave{a.pushes}
	if a.loadPlan(); a.intake.hasJoined {
		a.laterRounds.Inc()
		a.repeatRequests()
	}
	for _, received := range early {
		a.addAnswer(received)
	}
	a.scheduleTick()
}

func (a *aggregation) getAge() time.Duration { return a.env.Now().Sub(a.drawnAt) }

func (a *aggregation) countOpenChunks() (count int) {
	for index := range a.chunks {
		if !a.chunks[index].hasPassed {
			count++
		}
	}
	return count
}

func (a *aggregation) isActive() bool {
	return a.intake.height <= a.sealer.GetSealedHeight()+activeHeights && a.isOpen()
}

func (a *aggregation) isOpen() bool {
	result, _ := a.sealer.FindAwaited(a.intake.height, a.resultID)
	return result != nil
}

func (a *aggregation) addAnswer(received answer) {
	chunkIndex, verifier := received.ChunkIndex, received.verifier
	if chunkIndex >= len(a.chunks) || a.chunks[chunkIndex].approvers.Has(verifier) {
		return
	}
	switch chunk := &a.chunks[chunkIndex]; {
	case !chunk.planned.Has(verifier) && !chunk.added.Has(verifier) &&
		a.assignment.GetRank(chunkIndex, verifier) >= maxUnaskedFactor*a.assignment.GetBaseStage().SampleSize:
	case received.approval != nil:
		a.addApproval(Approval{verifier, received.approval})
	case a.plan.Slow.Has(verifier) && !chunk.added.Has(verifier):
	case !chunk.required.Has(verifier) && !chunk.declined.Has(verifier):
		if chunk.declined.Set(verifier); received.isOverloaded {
			a.overloaded.Set(verifier)
		}
		a.scheduleWidening()
	}
}

// scheduleWidening lets the declines of one site, which arrive together, share one widening.
func (a *aggregation) scheduleWidening() {
	if !a.isWideningDue {
		a.isWideningDue = true
		a.env.After(a.interval/(ticksPerInterval*ticksPerInterval), func() {
			a.isWideningDue = false
			a.widenChunks()
		})
	}
}

func (a *aggregation) addApproval(approval Approval) {
	chunkIndex, verifier := approval.ChunkIndex, approval.Verifier
	chunk := &a.chunks[chunkIndex]
	chunk.received = append(chunk.received, approval)
	if chunk.approvers.Set(verifier); chunk.planned.Has(verifier) {
		a.countApproval()
	}
	if !chunk.hasPassed && len(chunk.received) >= a.assignment.Stages()[0].ApprovalCount && a.assignment.IsApproved(chunkIndex, chunk.approvers) {
		chunk.hasPassed = true
		if trace.IsEnabled(a.env) && a.countOpenChunks() == 0 {
			trace.Record(a.env, trace.ChunksPassed, a.intake.height, "chunk", chunkIndex, "verifier", verifier)
		}
		a.combineApprovals()
	}
}

// loadPlan sets the planned verifiers of each chunk from the notices that have arrived, until the pushes are overdue.
func (a *aggregation) loadPlan() {
	if a.planCount == len(a.intake.draws) || a.pushes.isOverdue {
		return
	}
	a.plan, a.planCount, a.plannedCount, a.pushes.asked = a.intake.mergePlans(), len(a.intake.draws), 0, nil
	for chunkIndex := range a.chunks {
		planned := bitmap.New(scheduling.ListPlanned(a.assignment, chunkIndex, &a.plan)...).Without(a.plan.Slow)
		a.chunks[chunkIndex].planned, a.pushes.asked = planned, append(a.pushes.asked, planned)
		a.plannedCount += planned.Count()
	}
}
