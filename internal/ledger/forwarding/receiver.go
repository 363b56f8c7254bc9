package forwarding

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/crypto/mac"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	ticksPerInterval = 20
	// A forwarder without a bundle for quietTicks is down or paused.
	quietTicks = 3
	// A forwarded copy may follow the direct one by maxLagTicks.
	maxLagTicks = 5
	// A report is overdue after overduePercent of its announced gap, if its forwarders are quiet, and otherwise after twice
	// the gap. The first must precede the time at which an executor finds a verifier silent.
	overduePercent = 130
	// No round trip that a verifier claims counts for more than maxRoundTrip.
	maxRoundTrip = 400 * time.Millisecond
)

// source is an executor's state for one verifier. Its times are those of receiver.now.
type source struct {
	key mac.Key
	// authenticator is nil before the first direct report.
	authenticator *mac.Authenticator
	// received holds the delivered reports, of which highest is the last. forwarded holds those that a forwarder has sent.
	received, forwarded sequenceSet
	highest             uint64
	// awaited, unless it is 0, has been known to exist since awaitedAt, when it was not forwarded yet.
	awaited   uint64
	awaitedAt time.Duration

	// heartbeat is the latest report without its approval. It arrived at reportedAt.
	heartbeat  protocol.VerifierReport
	reportedAt time.Duration
	// isOverdue lasts from the subscription for an overdue report until the next report. heartbeat is repeated until repeatUntil.
	isOverdue   bool
	repeatUntil time.Duration
	// renewAt is the earliest time of the next long subscription.
	renewAt time.Duration
	// A report that is overdue before suspectUntil follows another, and starts a long subscription.
	suspectUntil time.Duration
}

// forwarder is an executor's state for another one.
type forwarder struct {
	heardAt time.Duration
	// reportCount is that of the current interval.
	reportCount int
}

// receiver is an executor's end.
type receiver struct {
	env            node.Env
	interval, tick time.Duration
	deliver        func(peer.ID, *protocol.VerifierReport)
	bundler        *bundler
	// now advances only with the ticks, so that a pause of this executor makes nothing overdue.
	now        time.Duration
	sources    []source
	forwarders []forwarder

	subscriptions prometheus.Counter
}

// StartReceiver calls deliver with each report of each verifier, which it must not modify, and forwards those that
// name this executor as a forwarder.
func StartReceiver(env node.Env, committee *protocol.Committee, deliver func(verifier peer.ID, report *protocol.VerifierReport)) {
	subscriptions := node.NewCounter(env, "remint_executor_report_subscriptions_total",
		"Requests to a verifier for direct reports, because the forwarded ones were late.")
	if !savesMessages(committee) {
		node.Handle(env, deliver, peer.Verifier)
		return
	}
	interval := scheduling.GetReportInterval(committee)
	r := &receiver{
		env: env, interval: interval, tick: interval / ticksPerInterval, deliver: deliver, bundler: startBundler(env, committee),
		sources: make([]source, len(committee.Verifiers)), forwarders: make([]forwarder, len(committee.Executors)),
		subscriptions: subscriptions,
	}
	node.Handle(env, r.handleUnnumberedReport, peer.Verifier)
	node.Handle(env, r.handleDirectReport, peer.Verifier)
	node.Handle(env, r.handleBundle, peer.Executor)
	node.Repeat(env, r.tick, r.handleTick)
}

func makeVerifierID(index int) peer.ID { return peer.ID{Role: peer.Verifier, Index: index} }

// hasValidSize reports whether report has a sequence number, and is no longer than one with a route for each executor.
func (r *receiver) hasValidSize(report *taggedReport) bool {
	const maxBaseBytes, maxRouteBytes = 512, 8
	return len(report.data) >= sequenceBytes && len(report.data) <= maxBaseBytes+maxRouteBytes*len(r.forwarders)
}

// handleUnnumberedReport takes a report beyond maxForwardedReports, or a reply to a request. A reply is never IsFrequent,
// and must not postpone checkOverdue, or it would hide the loss of the numbered reports that caused the request. The
// other kind lasts less than an interval, so it too needs to postpone checkOverdue only if it is IsFrequent.
func (r *receiver) handleUnnumberedReport(sender peer.ID, report *protocol.VerifierReport) {
	if report.IsFrequent {
		r.deliverLatest(sender.Index, report)
	} else {
		r.deliver(sender, report)
	}
}

func (r *receiver) handleDirectReport(sender peer.ID, direct *directReport) {
	if !r.hasValidSize(&direct.taggedReport) {
		return
	}
	s, sequence := &r.sources[sender.Index], direct.getSequence()
	if s.authenticator == nil || s.key != direct.key {
		*s = source{key: direct.key, authenticator: mac.New(direct.key)}
		s.forwarded.addBelow(sequence + 1) // Earlier copies could not be verified.
	}
	report := decodeReport(&direct.taggedReport)
	if report != nil && len(direct.tags) == len(r.forwarders) {
		s.forwarded.add(sequence)
		r.bundler.addReport(forwardedReport{direct.taggedReport, sender.Index}, report.Approval != nil)
	}
	if !s.received.has(sequence) {
		r.deliverNumbered(sender.Index, sequence, report)
	}
}

func (r *receiver) handleBundle(sender peer.ID, received *bundle) {
	from, self := &r.forwarders[sender.Index], r.env.Self().Index
	from.heardAt = r.now
	if from.reportCount += len(received.reports); from.reportCount > 2*maxForwardedReports*len(r.sources) {
		return
	}
	for index := range received.reports {
		report := &received.reports[index]
		if report.verifier >= len(r.sources) || len(report.tags) != len(r.forwarders) || !r.hasValidSize(&report.taggedReport) {
			continue
		}
		s, sequence := &r.sources[report.verifier], report.getSequence()
		isKnown := s.received.has(sequence)
		if s.authenticator == nil || isKnown && s.forwarded.has(sequence) || !s.authenticator.VerifyTag(report.data, report.tags[self]) {
			continue
		}
		if s.forwarded.add(sequence); !isKnown {
			r.deliverNumbered(report.verifier, sequence, decodeReport(&report.taggedReport))
		}
	}
}

// decodeReport returns nil if tagged is malformed.
func decodeReport(tagged *taggedReport) *protocol.VerifierReport {
	report := new(protocol.VerifierReport)
	if wire.Decode(tagged.data[sequenceBytes:], report) != nil {
		return nil
	}
	return report
}

// deliverNumbered ignores a nil report. Of one that a later report has overtaken, it delivers only the approval.
func (r *receiver) deliverNumbered(verifier int, sequence uint64, report *protocol.VerifierReport) {
	s := &r.sources[verifier]
	s.received.add(sequence)
	switch {
	case report == nil:
	case sequence > s.highest:
		s.highest = sequence
		r.deliverLatest(verifier, report)
	case report.Approval != nil:
		current := s.heartbeat
		current.Approval = report.Approval
		r.deliver(makeVerifierID(verifier), &current)
	}
}

func (r *receiver) deliverLatest(verifier int, report *protocol.VerifierReport) {
	s := &r.sources[verifier]
	s.heartbeat, s.reportedAt, s.isOverdue, s.repeatUntil = *report, r.now, false, 0
	s.heartbeat.Approval = nil
	r.deliver(makeVerifierID(verifier), report)
}

func (r *receiver) handleTick() {
	r.now += r.tick
	r.forwarders[r.env.Self().Index].heardAt = r.now
	if r.now/r.tick%ticksPerInterval == 0 {
		for index := range r.forwarders {
			r.forwarders[index].reportCount = 0
		}
	}
	for verifier := range r.sources {
		r.checkOverdue(verifier)
		r.checkLag(verifier)
	}
}

// checkOverdue subscribes once if the next report of verifier is overdue.
func (r *receiver) checkOverdue(verifier int) {
	s := &r.sources[verifier]
	gap, silence := scheduling.GetReportGap(r.interval, &s.heartbeat), r.now-s.reportedAt
	if !s.isOverdue && silence >= gap*overduePercent/100 {
		routes := s.heartbeat.Routes
		isBlocked := len(routes) >= forwarderCount && !slices.ContainsFunc(routes[:forwarderCount], r.isActive)
		if isBlocked {
			s.repeatUntil = r.now + max(r.getRoundTrip(routes)-gap, r.tick)
		}
		if s.isOverdue = isBlocked || silence >= 2*gap; s.isOverdue {
			r.subscribe(verifier, r.now < s.suspectUntil)
			s.suspectUntil = r.now + 2*longIntervals*r.interval
		}
	}
	if r.now < s.repeatUntil {
		repeated := s.heartbeat
		r.deliver(makeVerifierID(verifier), &repeated)
	}
}

// isActive reports whether the executor of route sends bundles. One that does not exist excuses no silence.
func (r *receiver) isActive(route protocol.ExecutorRoute) bool {
	return route.Executor >= len(r.forwarders) || r.now-r.forwarders[route.Executor].heardAt <= quietTicks*r.tick
}

func (r *receiver) getRoundTrip(routes []protocol.ExecutorRoute) time.Duration {
	for _, route := range routes {
		if route.Executor == r.env.Self().Index {
			return min(time.Duration(route.RoundTripMs)*time.Millisecond, maxRoundTrip)
		}
	}
	return 0
}

// checkLag subscribes for long if a report of verifier that is known to exist has not been forwarded in time.
func (r *receiver) checkLag(verifier int) {
	s := &r.sources[verifier]
	switch {
	case s.awaited == 0 || s.forwarded.has(s.awaited):
		s.awaited = 0
		if s.forwarded.firstMissing <= s.highest {
			s.awaited, s.awaitedAt = s.forwarded.firstMissing, r.now
		}
	case r.now-s.awaitedAt >= maxLagTicks*r.tick:
		s.forwarded.addBelow(s.highest + 1)
		if r.now >= s.renewAt {
			s.renewAt = r.now + longIntervals*r.interval/2
			r.subscribe(verifier, true)
		}
	}
}

func (r *receiver) subscribe(verifier int, isLong bool) {
	r.subscriptions.Inc()
	request := &subscription{firstMissing: r.sources[verifier].received.firstMissing, isLong: isLong}
	r.env.Send(request, makeVerifierID(verifier))
}
