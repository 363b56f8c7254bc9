package scheduling

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	minReportInterval, maxReportInterval = 200 * time.Millisecond, time.Second
	// ReportsPerInterval bounds the reports of a verifier whose delay keeps changing.
	ReportsPerInterval = 4
	retainedReports    = ReportsPerInterval + 2
)

// GetReportInterval returns the longest time between two reports of a verifier. It is the unit of the
// scheduler's other durations, so that a network with rare blocks spends less on reacting fast.
func GetReportInterval(committee *protocol.Committee) time.Duration {
	blockInterval := time.Duration(committee.Parameters.BlockIntervalMs) * time.Millisecond
	return min(max(ReportsPerInterval*blockInterval, minReportInterval), maxReportInterval)
}

type receivedReport struct {
	*protocol.VerifierReport
	receivedAt time.Time
}

// ReportTable is an executor's record of the verifiers' reports. Its methods run on the event loop.
type ReportTable struct {
	env      node.Env
	interval time.Duration
	// histories holds the latest reports of each verifier, oldest first.
	histories [][]receivedReport
}

// NewReportTable returns an empty table and registers the handler that fills it.
func NewReportTable(env node.Env, committee *protocol.Committee) *ReportTable {
	t := &ReportTable{env: env, interval: GetReportInterval(committee), histories: make([][]receivedReport, len(committee.Verifiers))}
	node.Handle(env, t.handleReport, peer.Verifier)
	return t
}

func (t *ReportTable) handleReport(sender peer.ID, report *protocol.VerifierReport) {
	history := t.histories[sender.Index]
	history = slices.Delete(history, 0, max(len(history)+1-retainedReports, 0))
	t.histories[sender.Index] = append(history, receivedReport{report, t.env.Now()})
}

// View holds the read-only report of each verifier, or nil for a silent one.
type View []*protocol.VerifierReport

// GetView returns the reports that apply to a block with timeMs. They were sent before its proposal,
// so every executor has them at the draw, and the executors agree without exchanging their views.
// A verifier is silent once two reports in a row are missing.
func (t *ReportTable) GetView(timeMs uint64) View {
	view, now := make(View, len(t.histories)), t.env.Now()
	for verifier, history := range t.histories {
		if len(history) == 0 || now.Sub(history[len(history)-1].receivedAt) > t.interval*5/2 {
			continue
		}
		// A wrong clock or a flood of reports must not hide a verifier that is not silent.
		if len(history) == retainedReports {
			view[verifier] = history[0].VerifierReport
		}
		for _, report := range history {
			if report.TimeMs <= timeMs || now.Sub(report.receivedAt) >= t.interval {
				view[verifier] = report.VerifierReport
			}
		}
	}
	return view
}

// Capacity summarizes the reports of the verifiers that are neither silent nor demoted. It holds
// medians, which a faulty third cannot move outside the range of the honest values.
type Capacity struct {
	ReportingCount                int
	ChunkMs, QueueMs, BusyPercent int
}

// ComputeCapacity returns the zero Capacity if no verifier outside demoted has a report.
func (v View) ComputeCapacity(demoted bitmap.Bitmap) Capacity {
	chunkTimes := v.sortValues(demoted, func(report *protocol.VerifierReport) int { return int(report.ChunkMs) })
	if len(chunkTimes) == 0 {
		return Capacity{}
	}
	middle := len(chunkTimes) / 2
	return Capacity{
		ReportingCount: len(chunkTimes), ChunkMs: chunkTimes[middle],
		QueueMs:     v.sortValues(demoted, func(report *protocol.VerifierReport) int { return int(report.QueueMs) })[middle],
		BusyPercent: v.sortValues(demoted, func(report *protocol.VerifierReport) int { return int(report.BusyPercent) })[middle],
	}
}

// sortValues returns a value of each report outside demoted, in ascending order.
func (v View) sortValues(demoted bitmap.Bitmap, getValue func(*protocol.VerifierReport) int) []int {
	values := make([]int, 0, len(v))
	for verifier, report := range v {
		if report != nil && !demoted.Has(verifier) {
			values = append(values, getValue(report))
		}
	}
	slices.Sort(values)
	return values
}
