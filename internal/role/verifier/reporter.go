package verifier

import (
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// connectionsPerTick spreads the first connections to consensus nodes, which all verifiers open.
const connectionsPerTick = 2

// reporter sends the verifier's reports to all executors: once per report interval, and sooner when
// the content changes much. It starts only after it has opened the connections that answers need, so
// that no chunk counts on a verifier that still has handshakes to do.
type reporter struct {
	env        node.Env
	interval   time.Duration
	executors  []peer.ID
	makeReport func() protocol.VerifierReport
	// unopened holds the consensus nodes to which no connection was opened yet.
	unopened []peer.ID
	// last is the latest report, which is repeated after remainingTicks.
	last           protocol.VerifierReport
	remainingTicks int
}

func startReporter(env node.Env, committee *protocol.Committee, makeReport func() protocol.VerifierReport) *reporter {
	r := &reporter{
		env: env, interval: scheduling.GetReportInterval(committee), makeReport: makeReport,
		executors: committee.ListIDs(peer.Executor), unopened: committee.ListIDs(peer.Consensus),
	}
	env.Random().Shuffle(len(r.unopened), func(i, j int) { r.unopened[i], r.unopened[j] = r.unopened[j], r.unopened[i] })
	env.Connect(r.executors...)
	// The empty replies open the bulk connections.
	env.Send(&protocol.ChunkRequest{}, r.executors...)
	// Verifiers start together in a new epoch, and a random phase keeps their reports apart.
	env.After(time.Duration(env.Random().Int64N(int64(r.interval))), r.handleTick)
	return r
}

func (r *reporter) hasReported() bool { return r.last.TimeMs > 0 }

func (r *reporter) handleTick() {
	r.env.After(r.interval/scheduling.ReportsPerInterval, r.handleTick)
	if count := min(len(r.unopened), connectionsPerTick); count > 0 {
		// A node ignores an approval of height 0. Connect would also ping, on each of tens of thousands of connections.
		r.env.Send(&protocol.Approval{}, r.unopened[:count]...)
		r.unopened = r.unopened[count:]
		return
	}
	report := r.makeReport()
	if r.remainingTicks--; r.remainingTicks <= 0 || r.differsFromLast(&report) {
		report.TimeMs = uint64(r.env.Now().UnixMilli())
		r.last, r.remainingTicks = report, scheduling.ReportsPerInterval
		r.env.Send(&report, r.executors...)
	}
}

// differsFromLast is true for another supplier, and for a delay that has changed by half and by at least a tick.
func (r *reporter) differsFromLast(report *protocol.VerifierReport) bool {
	low, high := min(report.GetDelayMs(), r.last.GetDelayMs()), max(report.GetDelayMs(), r.last.GetDelayMs())
	return report.SupplierRank != r.last.SupplierRank || high-low >= max(low/2, int(r.interval.Milliseconds())/scheduling.ReportsPerInterval)
}
