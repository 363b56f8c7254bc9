package scheduling

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	minReportInterval, maxReportInterval = 200 * time.Millisecond, time.Second
	// ReportsPerInterval bounds the reports of a verifier whose delay keeps changing.
	ReportsPerInterval = 4
	retainedReports    = 3 * ReportsPerInterval
	// A verifier is skipped after silentIntervals without a report, and demoted after twice as long.
	silentIntervals = 2.5
	// The reports of fewer than minEarlyOutageCount verifiers can be late together by chance.
	minEarlyOutageCount = 16
	// startupIntervals is the time in which every running verifier connects to a new executor and reports.
	startupIntervals = 15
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
	env                    node.Env
	interval, silenceLimit time.Duration
	isStarting             bool
	// histories holds the latest reports of each verifier, oldest first.
	histories [][]receivedReport
}

// NewReportTable returns an empty table and registers the handler that fills it.
func NewReportTable(env node.Env, committee *protocol.Committee) *ReportTable {
	t := &ReportTable{env: env, interval: GetReportInterval(committee), histories: make([][]receivedReport, len(committee.Verifiers))}
	t.silenceLimit, t.isStarting = time.Duration(silentIntervals*float64(t.interval)), true
	env.After(startupIntervals*t.interval, func() { t.isStarting = false })
	node.Handle(env, t.handleReport, peer.Verifier)
	return t
}

func (t *ReportTable) handleReport(sender peer.ID, report *protocol.VerifierReport) {
	history := t.histories[sender.Index]
	if len(history) > 0 && t.env.Now().Sub(history[len(history)-1].receivedAt) > t.silenceLimit {
		history = nil // Executors then agree on the first block after the verifier's return.
	}
	history = slices.Delete(history, 0, max(len(history)+1-retainedReports, 0))
	t.histories[sender.Index] = append(history, receivedReport{report, t.env.Now()})
}

func (t *ReportTable) listSilent(duration time.Duration) (silent bitmap.Bitmap) {
	now := t.env.Now()
	for verifier, history := range t.histories {
		if len(history) == 0 || now.Sub(history[len(history)-1].receivedAt) > duration {
			silent.Set(verifier)
		}
	}
	return silent
}

// IsUsable is false while missing reports are probably this executor's doing: after its start, and
// while most are missing.
func (t *ReportTable) IsUsable() bool {
	return !t.isStarting && 2*t.listSilent(t.silenceLimit).Count() <= len(t.histories)
}

// ListLongSilent returns the verifiers that should be demoted. It is empty unless t is usable.
func (t *ReportTable) ListLongSilent() bitmap.Bitmap {
	if !t.IsUsable() {
		return nil
	}
	return t.listSilent(2 * t.silenceLimit).Union(t.listOutage())
}

// listOutage returns every verifier whose report is late, if so many have missed one that skipping them
// would overload the others. The last reports of those that failed together are spread over an interval,
// and a second demotion for the rest would take half a second.
func (t *ReportTable) listOutage() bitmap.Bitmap {
	maxCount := max(len(t.histories)/maxAbsentDivisor, 1)
	if t.listSilent(t.interval*7/4).Count() <= max(maxCount, minEarlyOutageCount) && t.listSilent(t.silenceLimit).Count() <= maxCount {
		return nil
	}
	if late := t.listSilent(t.interval * 5 / 4); 2*late.Count() <= len(t.histories) {
		return late
	}
	return nil
}

// View holds the read-only report of each verifier, or nil for a silent one.
type View []*protocol.VerifierReport

// GetView returns the reports that apply to a block with timeMs. They were sent before its proposal,
// so every executor has them at the draw, and the executors agree without exchanging their views.
// The view is nil unless t is usable.
func (t *ReportTable) GetView(timeMs uint64) View {
	if !t.IsUsable() {
		return nil
	}
	view, now, silent := make(View, len(t.histories)), t.env.Now(), t.listSilent(t.silenceLimit).Union(t.listOutage())
	for verifier, history := range t.histories {
		if silent.Has(verifier) {
			continue
		}
		for _, report := range history {
			if report.TimeMs <= timeMs {
				view[verifier] = report.VerifierReport
			}
		}
		// A wrong clock or a flood of reports must not hide a verifier that is not silent.
		if view[verifier] == nil && (len(history) == retainedReports || now.Sub(history[0].receivedAt) >= t.interval) {
			view[verifier] = history[len(history)-1].VerifierReport
		}
	}
	return view
}

// Capacity summarizes the reports of the verifiers that are neither silent nor demoted. It holds
// medians, which a faulty third cannot move outside the range of the honest values.
type Capacity struct {
	ReportingCount                            int
	ChunkMs, QueueMs, BusyPercent, ByteTimeNs int
}

// ComputeCapacity returns the zero Capacity if no verifier outside demoted has a report.
func (v View) ComputeCapacity(demoted bitmap.Bitmap) Capacity {
	active := v.listReports(demoted)
	if len(active) == 0 {
		return Capacity{}
	}
	return Capacity{
		ReportingCount: len(active),
		ChunkMs:        findMedian(active, func(r *protocol.VerifierReport) int { return int(r.ChunkMs) }),
		QueueMs:        findMedian(active, func(r *protocol.VerifierReport) int { return int(r.QueueMs) }),
		BusyPercent:    findMedian(active, func(r *protocol.VerifierReport) int { return int(r.BusyPercent) }),
		ByteTimeNs:     findMedian(active, func(r *protocol.VerifierReport) int { return int(r.ByteTimeNs) }),
	}
}

// getByteTimeNs returns the SustainedByteTimeNs of verifier, or 0 without a report. v may be nil.
func (v View) getByteTimeNs(verifier int) uint32 {
	if v == nil || v[verifier] == nil {
		return 0
	}
	return v[verifier].SustainedByteTimeNs
}

func (v View) listReports(excluded bitmap.Bitmap) []*protocol.VerifierReport {
	reports := make([]*protocol.VerifierReport, 0, len(v))
	for verifier, report := range v {
		if report != nil && !excluded.Has(verifier) {
			reports = append(reports, report)
		}
	}
	return reports
}
