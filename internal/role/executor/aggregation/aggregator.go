package aggregation

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/forwarding"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/trace"
)

const (
	// ticksPerInterval sets the resolution of the deadlines.
	ticksPerInterval = 8
	// The least allowance of a check is 1/marginDivisor of a report interval.
	marginDivisor = 4
	// Only the first windowSize results that need approvals have deadlines and hedges. Seals are in order, so a
	// remedy for the others would only add to their backlog.
	windowSize = 16
)

// Config holds the dependencies of an Aggregator.
type Config struct {
	Committee *protocol.Committee
	NodeKey   *eddsa.PrivateKey
	// GetTip returns the highest finalized header, and GetSealedHeight the highest height with a known seal.
	GetTip          func() *protocol.BlockHeader
	GetSealedHeight func() uint64
}

// DrawnResult is one of the executor's own results, with its draw. It is read-only.
type DrawnResult struct {
	ID          protocol.Hash
	Assignment  *sampling.Assignment
	Tickets     []protocol.ChunkTicket
	WorkDigests []protocol.Hash
	// Suppliers holds the route from each verifier to the executor that pushes its chunks.
	Suppliers []protocol.ExecutorRoute
	// PushChunk sends a chunk to verifiers that this executor supplies.
	PushChunk func(chunkIndex int, verifiers []peer.ID)
}

func (r *DrawnResult) getHeight() uint64 { return r.Tickets[0].Header.Height }

// aggregation is the state of one DrawnResult.
type aggregation struct {
	*DrawnResult
	tally     *tally
	deadlines *deadlines
	budget    budget
	drawnAt   time.Time
	// sums is nil until the approvals are verified.
	sums        *protocol.ApprovalSums
	isCombining bool
	// isMeasured means that the load includes the median check.
	isMeasured bool
	// isClosed means that the height is sealed, so the result remains only to judge its verifiers.
	isClosed bool
}

func (a *aggregation) needsApprovals() bool { return !a.isClosed && a.tally.openCount > 0 }

// Aggregator collects the approvals of an executor's results. Its methods run on the event loop.
type Aggregator struct {
	env       node.Env
	config    Config
	interval  time.Duration
	consensus []peer.ID
	clock     *tickClock

	roster *roster
	// assessment is that of the last tick.
	assessment assessment
	// aggregations is in order of the draws. One is kept until its height is released, because the seal may be lost.
	aggregations   []*aggregation
	releasedHeight uint64
	early          earlyApprovals
	stall          stallTimer
	reporter       *reporter
	accuser        *accuser
	metrics        *metrics
	// approvedAt is the time of the latest counted approval, and slowUntil the end of IsSlowSupplier.
	approvedAt, slowUntil time.Time
}

// Start returns a running Aggregator.
func Start(env node.Env, config Config) *Aggregator {
	a := &Aggregator{
		env: env, config: config, interval: scheduling.GetReportInterval(config.Committee),
		consensus: config.Committee.ListIDs(peer.Consensus), metrics: newMetrics(env),
		reporter: &reporter{env: env, config: config}, accuser: startAccuser(env, config.Committee),
	}
	a.clock = startTickClock(env, a.interval/ticksPerInterval, a.handleTick)
	a.roster = newRoster(config.Committee, a.clock.getTime(), a.metrics.ejections.Inc)
	a.assessment = a.roster.assess(a.clock.getTime(), &protocol.ChainState{})
	forwarding.StartReceiver(env, config.Committee, a.handleReport)
	return a
}

// ChooseSuppliers returns the Suppliers of a result. Its parameters are those of scheduling.ChooseSuppliers.
func (a *Aggregator) ChooseSuppliers(offers scheduling.Offers, turns []int) []protocol.ExecutorRoute {
	routes := make([][]protocol.ExecutorRoute, len(a.roster.records))
	for verifier, record := range a.roster.records {
		routes[verifier] = record.routes
	}
	return scheduling.ChooseSuppliers(routes, offers, turns)
}

// AddResult starts to collect the approvals of drawn, which has chunks.
func (a *Aggregator) AddResult(drawn *DrawnResult) {
	added := &aggregation{DrawnResult: drawn, drawnAt: a.clock.getTime()}
	early := a.early.takeMatching(drawn.getHeight(), drawn.ID)
	early = slices.DeleteFunc(early, func(received receivedApproval) bool { return !a.checkTag(added, received) })
	if len(early) > 0 {
		added.drawnAt = early[0].receivedAt // Other executors drew before this one.
	}
	var planned []check
	pushedCount := a.CountPushed(drawn.Assignment)
	a.metrics.spares.Set(float64(pushedCount - scheduling.CountPlanned(drawn.Assignment)))
	added.tally, planned = newTally(drawn.Assignment, len(drawn.Tickets), pushedCount)
	added.deadlines = newDeadlines(added.drawnAt, planned, a.makePathEstimator(drawn), a.interval/marginDivisor)
	a.aggregations = append(a.aggregations, added)
	for _, received := range early {
		a.countApproval(added, received)
	}
	if slices.Contains(a.listWindow(), added) {
		a.hedge(added, false)
	}
}

// listWindow returns the aggregations up to the last one of the first windowSize that need approvals.
func (a *Aggregator) listWindow() []*aggregation {
	openCount := 0
	for index, target := range a.aggregations {
		if target.needsApprovals() {
			openCount++
		}
		if openCount == windowSize {
			return a.aggregations[:index+1]
		}
	}
	return a.aggregations
}

// makePathEstimator returns the delay from the own draw to the approval of a verifier. Its supplier draws at
// most their one-way delay later, because the same shares reach both.
func (a *Aggregator) makePathEstimator(drawn *DrawnResult) func(verifier int) path {
	executorRoundTrips := make([]time.Duration, len(a.config.Committee.Executors))
	for index := range executorRoundTrips {
		if index != a.env.Self().Index {
			executorRoundTrips[index] = a.env.GetLink(peer.ID{Role: peer.Executor, Index: index}).RoundTrip
		}
	}
	return func(verifier int) path {
		supplier := drawn.Suppliers[verifier]
		transit := (time.Duration(supplier.RoundTripMs)*time.Millisecond + a.getRoundTrip(verifier)) / 2
		drawDelay := executorRoundTrips[supplier.Executor] / 2
		return path{supplier: supplier.Executor, least: transit, most: transit + drawDelay}
	}
}

// getRoundTrip returns the round trip to this executor that verifier reports.
func (a *Aggregator) getRoundTrip(verifier int) time.Duration {
	for _, route := range a.roster.records[verifier].routes {
		if route.Executor == a.env.Self().Index {
			return time.Duration(route.RoundTripMs) * time.Millisecond
		}
	}
	return 0
}

// DiscardAbove stops asking for the approvals of the results above height, which were rolled back.
func (a *Aggregator) DiscardAbove(height uint64) {
	a.aggregations = slices.DeleteFunc(a.aggregations, func(other *aggregation) bool {
		return other.getHeight() > height
	})
}

// HandleSealed reports the sealed result of a height.
func (a *Aggregator) HandleSealed(header *protocol.ResultHeader) {
	resultID := header.ComputeID()
	for _, unmatched := range a.early.takeAll(header.Height) {
		if unmatched.ResultID != resultID {
			a.accuse(unmatched, nil)
		}
	}
	a.accuser.releaseHeight(header.Height, resultID)
	a.ReleaseThrough(header.Height)
}

// ReleaseThrough reports that the executor's sealed state includes height.
func (a *Aggregator) ReleaseThrough(height uint64) {
	a.releasedHeight = max(a.releasedHeight, height)
	a.early.dropThrough(height)
}

func (a *Aggregator) handleReport(sender peer.ID, report *protocol.VerifierReport) {
	now := a.clock.getTime()
	if a.roster.faulty.Has(sender.Index) {
		return
	}
	a.roster.recordReport(now, sender.Index, report)
	if report.Approval == nil {
		return
	}
	received := receivedApproval{Approval: report.Approval, verifier: sender.Index, receivedAt: now}
	index := slices.IndexFunc(a.aggregations, func(other *aggregation) bool { return other.ID == received.ResultID })
	if index < 0 {
		a.early.add(received, a.releasedHeight, a.config.GetSealedHeight())
	} else if a.checkTag(a.aggregations[index], received) {
		a.countApproval(a.aggregations[index], received)
	}
}

// checkTag reports whether received shows that its verifier ran a chunk of target, and accuses it otherwise.
func (a *Aggregator) checkTag(target *aggregation, received receivedApproval) bool {
	if received.ChunkIndex >= len(target.Tickets) {
		return false
	}
	workDigest := target.WorkDigests[received.ChunkIndex]
	if received.Tag == protocol.ComputeTag(workDigest, received.verifier) {
		return true
	}
	a.roster.eject(received.receivedAt, received.verifier)
	ticket := &target.Tickets[received.ChunkIndex]
	a.accuse(received, &protocol.WorkProof{Header: ticket.Header, Proof: ticket.Proof, WorkDigest: workDigest})
	return false
}

func (a *Aggregator) accuse(received receivedApproval, work *protocol.WorkProof) {
	if a.config.GetTip().ChainState.ConvictedVerifiers.Has(received.verifier) {
		return
	}
	isSealed := work == nil || work.Header.Height <= a.config.GetSealedHeight()
	if !a.accuser.addTag(received, work, isSealed) {
		a.markFaulty(received.verifier, "invalid tag signature")
	}
}

func (a *Aggregator) markFaulty(verifier int, reason string) {
	if !a.roster.faulty.Has(verifier) {
		node.BlamePeer(a.env, peer.ID{Role: peer.Verifier, Index: verifier}, reason)
		a.roster.faulty.Set(verifier)
	}
}

func (a *Aggregator) countApproval(target *aggregation, received receivedApproval) {
	c := check{received.ChunkIndex, received.verifier}
	share := bls.Share{Index: received.verifier, Signature: received.Signature, Hint: received.Hint}
	wasOpen := target.tally.openCount > 0
	if !target.tally.addApproval(c, share) {
		return
	}
	a.approvedAt = received.receivedAt
	a.roster.recordApproval(received.receivedAt, c.verifier, target.getHeight(), target.tally.isMissed(c), a.assessment.reference)
	if target.tally.isPlanned(c) {
		target.deadlines.countApproval(received.receivedAt, c.verifier)
	}
	if wasOpen && target.tally.openCount == 0 {
		trace.Record(a.env, trace.ChunksPassed, target.getHeight(), "chunk", c.chunkIndex, "verifier", c.verifier)
		a.combineApprovals(target)
	}
}

// combineApprovals verifies and publishes the sums of the approvals, if every chunk has passed.
func (a *Aggregator) combineApprovals(target *aggregation) {
	if target.isCombining || target.tally.openCount > 0 || target.getHeight() <= a.config.GetSealedHeight() {
		return
	}
	target.isCombining = true
	shares := target.tally.selectShares()
	sums := &protocol.ApprovalSums{Height: target.getHeight(), ResultID: target.ID, Draw: target.Tickets[0].Draw}
	var invalid []int
	a.env.Go(func() {
		sums.Sums, invalid = a.config.Committee.Sampling().SumApprovals(target.ID, target.Assignment, shares)
	}, func() {
		target.isCombining = false
		for _, verifier := range invalid {
			a.markFaulty(verifier, "invalid approval")
			target.tally.removeApprover(verifier)
		}
		if len(invalid) > 0 {
			a.hedge(target, false)
			a.combineApprovals(target)
			return
		}
		target.sums = sums
		a.env.Send(sums, a.consensus...)
		a.metrics.drawToApproved.Observe(a.clock.getTime().Sub(target.drawnAt))
		trace.Record(a.env, trace.Approved, sums.Height)
	})
}

func (a *Aggregator) handleTick() {
	now, tip := a.clock.getTime(), a.config.GetTip()
	sealedHeight := a.config.GetSealedHeight()
	a.reviewDeadlines(now, sealedHeight)
	a.assessment = a.roster.assess(now, &tip.ChainState)
	a.reporter.reportWeights(a.roster.selectWeights(now, a.assessment), tip.Height)
	for _, target := range a.listWindow() {
		a.hedge(target, false)
	}
	a.repeatIfStalled(now, sealedHeight)
	a.metrics.recordAssessment(a.assessment)
}

// reviewDeadlines ejects the verifiers that have missed a check, and notes the lateness of the others.
func (a *Aggregator) reviewDeadlines(now time.Time, sealedHeight uint64) {
	for _, target := range a.aggregations {
		target.isClosed = target.getHeight() <= sealedHeight
	}
	for verifier := range a.roster.records {
		record := &a.roster.records[verifier]
		record.lateness, record.idleTime = 0, 0
	}
	a.roster.idle = nil
	window := a.listWindow()
	a.reviewSuppliers(now, window)
	for _, target := range window {
		target.deadlines.excludeFailed(now, target.tally, a.assessment.failed)
		if all := target.deadlines.all; all.hasMedian() && !target.isMeasured {
			target.isMeasured = true
			a.roster.addMedianDelay(all.getMedianDelay())
		}
		found := target.deadlines.review(now, target.tally, target.getHeight(), a.roster.records)
		for _, c := range found.late {
			record := &a.roster.records[c.verifier]
			record.lateness, record.idleTime = max(record.lateness, c.delay), max(record.idleTime, c.idleTime)
		}
		a.roster.idle = a.roster.idle.Union(found.idle)
		for verifier := range found.missing.All() {
			a.roster.recordMiss(now, verifier)
		}
		// A verifier pulls from a requester, and a pull from its supplier would only queue behind the push.
		isUseless := func(c check) bool {
			isOwnPush := target.tally.isPlanned(c) && target.Suppliers[c.verifier].Executor == a.env.Self().Index
			return isOwnPush || a.assessment.silent.Has(c.verifier)
		}
		// Passed chunks have reminders too, or an executor that withholds pushes could demote its verifiers.
		a.sendRequests(target, slices.DeleteFunc(found.reminders, isUseless), false)
	}
	a.aggregations = slices.DeleteFunc(a.aggregations, func(target *aggregation) bool {
		return target.getHeight() <= a.releasedHeight && target.deadlines.isFinished()
	})
}

func (a *Aggregator) sendRequests(target *aggregation, checks []check, isRepeated bool) {
	for _, c := range checks {
		// This executor alone may need a hedge, because verifiers can withhold their approvals from a few.
		isOwnHedge := !target.tally.isPlanned(c) && target.needsApprovals()
		request := &protocol.VerifyRequest{
			Ticket: target.Tickets[c.chunkIndex], IsRepeated: isRepeated || isOwnHedge,
			Supplier: target.Suppliers[c.verifier].Executor,
		}
		a.env.Send(request, peer.ID{Role: peer.Verifier, Index: c.verifier})
	}
}
