package verifier

import (
	"math"
	"time"

	"github.com/remint/remint/internal/ledger/forwarding"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// From minFrequentBusyPercent on, many reports carry an approval, so frequent heartbeats add few messages. At a
// lower load, a late detection causes no backlog. They last for frequentIntervals report intervals, which covers
// the blocks without a chunk for the verifier.
const minFrequentBusyPercent, frequentIntervals = 10, 8

// sendFunc sends report to some executors or to all.
type sendFunc func(report *protocol.VerifierReport, recipients []peer.ID)

// reporter sends the verifier's reports to all executors: with each approval, and otherwise once per interval.
type reporter struct {
	env        node.Env
	interval   time.Duration
	executors  []peer.ID
	makeReport func() protocol.VerifierReport
	// send is a field so that Byzantine verifiers can wrap it.
	send sendFunc
	// cancelHeartbeat stops the timer of the next report without an approval.
	cancelHeartbeat func()
	hasReported     bool
	// frequentUntil is the end of the frequent heartbeats.
	frequentUntil time.Time
}

func startReporter(
	env node.Env, committee *protocol.Committee, suppliers *supplierChoice, makeReport func() protocol.VerifierReport,
) *reporter {
	r := &reporter{
		env: env, interval: scheduling.GetReportInterval(committee), makeReport: makeReport,
		executors: committee.ListIDs(peer.Executor),
	}
	sender := forwarding.StartSender(env, committee, suppliers.watchLinks)
	r.send = func(report *protocol.VerifierReport, recipients []peer.ID) {
		if len(recipients) == len(r.executors) {
			sender.Broadcast(report)
		} else {
			env.Send(report, recipients...)
		}
	}
	env.Connect(r.executors...)
	// The empty replies open the bulk connections.
	env.Send(&protocol.ChunkRequest{}, r.executors...)
	// Verifiers start together in a new epoch, and a random phase keeps their reports apart.
	r.scheduleHeartbeat(time.Duration(env.Random().Int64N(int64(r.interval))))
	return r
}

func (r *reporter) scheduleHeartbeat(delay time.Duration) {
	r.cancelHeartbeat = r.env.After(delay, func() { r.broadcast(nil) })
}

// broadcast sends approval, which may be nil, to all executors.
func (r *reporter) broadcast(approval *protocol.Approval) {
	report := r.sendApproval(approval, r.executors...)
	r.hasReported = true
	r.cancelHeartbeat()
	r.scheduleHeartbeat(scheduling.GetReportGap(r.interval, report))
}

func (r *reporter) sendApproval(approval *protocol.Approval, recipients ...peer.ID) *protocol.VerifierReport {
	report := r.makeReport()
	report.Approval = approval
	if report.BusyPercent >= minFrequentBusyPercent {
		r.frequentUntil = r.env.Now().Add(frequentIntervals * r.interval)
	}
	// Only a broadcast sets the time of the next heartbeat.
	report.IsFrequent = r.env.Now().Before(r.frequentUntil) && len(recipients) == len(r.executors)
	r.send(&report, recipients)
	return &report
}

func encodeMs(duration time.Duration) uint16 {
	return uint16(min(max(duration.Milliseconds(), 0), math.MaxUint16))
}
