package load

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// windowSeconds is the length of the windows of WorstWindowP99Ms, which start at every second.
const windowSeconds = 10

// Summary describes the events that were due after the warm-up. A percentile of no samples is 0.
type Summary struct {
	Counts
	// SealedPerSecond divides SealedCount by the span of the schedule or of the receipts, whichever is
	// longer, so that a backlog that drains after the schedule does not inflate it.
	SealedPerSecond  float64      `json:"sealed_per_second"`
	P50Ms            Milliseconds `json:"p50_ms"`
	P99Ms            Milliseconds `json:"p99_ms"`
	MaxMs            Milliseconds `json:"max_ms"`
	WorstWindowP99Ms Milliseconds `json:"worst_window_p99_ms"`
	// AdmittedP99Ms ignores the refused transactions, and is set only if there are any.
	AdmittedP99Ms Milliseconds `json:"admitted_p99_ms,omitzero"`
	// OutsideDropP99Ms is set only by workloads with a hot drop.
	OutsideDropP99Ms Milliseconds `json:"outside_drop_p99_ms,omitzero"`
	// The workload packs measures the time from an opening until its contents are verified.
	ContentsP50Ms Milliseconds `json:"contents_p50_ms,omitzero"`
	ContentsP99Ms Milliseconds `json:"contents_p99_ms,omitzero"`
	// MaxSealGapMs is the longest time for which a generator verified no higher seal.
	MaxSealGapMs Milliseconds `json:"max_seal_gap_ms"`
	ReadP50Ms    Milliseconds `json:"read_p50_ms"`
	ReadP99Ms    Milliseconds `json:"read_p99_ms"`
	// The last request of a read and the verification of its answer are parts of its wait.
	ReadRequestP99Ms      Milliseconds `json:"read_request_p99_ms"`
	ReadVerificationP99Ms Milliseconds `json:"read_verification_p99_ms"`
	// The send lag is the generator's own share of a wait. GeneratorCPUCores is that of the busiest one.
	SendLagP99Ms      Milliseconds `json:"send_lag_p99_ms"`
	SendLagMaxMs      Milliseconds `json:"send_lag_max_ms"`
	GeneratorCPUCores float64      `json:"generator_cpu_cores"`
	// Timeline includes the warm-up.
	Timeline []TimelineEntry `json:"timeline,omitempty"`
}

// TimelineEntry describes one second. ReceiptCount is the rate of sealed receipts in that second,
// and the other counts and the percentiles are those of the transactions that were due in it.
type TimelineEntry struct {
	Second           int          `json:"second"`
	TransactionCount int64        `json:"transaction_count"`
	ReceiptCount     int64        `json:"receipt_count"`
	RefusedCount     int64        `json:"refused_count"`
	TimeoutCount     int64        `json:"timeout_count"`
	P50Ms            Milliseconds `json:"p50_ms"`
	P99Ms            Milliseconds `json:"p99_ms"`
	MaxSealGapMs     Milliseconds `json:"max_seal_gap_ms"`
}

// Summarize combines the reports of generators that started at the same time.
func Summarize(first *Report, others ...*Report) (Summary, error) {
	var summary Summary
	var due, sealed Span
	secondsByIndex := map[int][]*Second{}
	for _, report := range append([]*Report{first}, others...) {
		if report.WarmupSeconds != first.WarmupSeconds {
			return Summary{}, fmt.Errorf("reports have warmup_seconds=%d and %d, expected equal values", first.WarmupSeconds, report.WarmupSeconds)
		}
		due.merge(report.Due)
		sealed.merge(report.Sealed)
		summary.GeneratorCPUCores = max(summary.GeneratorCPUCores, math.Round(100*report.CPUCores)/100)
		for index, second := range report.Seconds {
			if second != nil {
				secondsByIndex[index] = append(secondsByIndex[index], second)
			}
		}
	}
	var total distributions
	window := slidingWindow{waits: map[int]*distribution{}, firstIndex: int(due.FirstMs / 1000), lastIndex: int(due.LastMs / 1000)}
	for _, index := range slices.Sorted(maps.Keys(secondsByIndex)) {
		merged, decoded, err := mergeSeconds(secondsByIndex[index])
		if err != nil {
			return Summary{}, fmt.Errorf("second %d: %w", index, err)
		}
		summary.Timeline = append(summary.Timeline, TimelineEntry{
			Second: index, TransactionCount: merged.TransactionCount, ReceiptCount: merged.ReceiptCount,
			RefusedCount: merged.RefusedCount, TimeoutCount: merged.TimeoutCount,
			P50Ms: decoded.waits.computePercentile(50), P99Ms: decoded.waits.computePercentile(99), MaxSealGapMs: merged.MaxSealGapMs,
		})
		if index >= first.WarmupSeconds {
			summary.merge(merged.Counts)
			total.merge(decoded)
			summary.MaxSealGapMs = max(summary.MaxSealGapMs, merged.MaxSealGapMs)
			summary.WorstWindowP99Ms = max(summary.WorstWindowP99Ms, window.advance(index, &decoded.waits))
		}
	}
	summary.SealedPerSecond = computeRate(summary.SealedCount, due, sealed)
	summary.setPercentiles(&total)
	return summary, nil
}

func (s *Summary) setPercentiles(total *distributions) {
	s.P50Ms, s.P99Ms, s.MaxMs = total.waits.computePercentile(50), total.waits.computePercentile(99), total.waits.computePercentile(100)
	if s.RefusedCount > 0 {
		admitted := distribution{finite: total.waits.finite, infiniteCount: max(total.waits.infiniteCount-s.RefusedCount, 0)}
		s.AdmittedP99Ms = admitted.computePercentile(99)
	}
	s.OutsideDropP99Ms = total.outsideDropWaits.computePercentile(99)
	s.ContentsP50Ms, s.ContentsP99Ms = total.contentsWaits.computePercentile(50), total.contentsWaits.computePercentile(99)
	s.ReadP50Ms, s.ReadP99Ms = total.readWaits.computePercentile(50), total.readWaits.computePercentile(99)
	s.ReadRequestP99Ms, s.ReadVerificationP99Ms = total.readRequests.computePercentile(99), total.readVerifications.computePercentile(99)
	s.SendLagP99Ms, s.SendLagMaxMs = total.sendLags.computePercentile(99), total.sendLags.computePercentile(100)
}

// mergeSeconds combines one second of several generators. The Samples of merged are empty.
func mergeSeconds(seconds []*Second) (merged Second, decoded *distributions, err error) {
	decoded = &distributions{}
	for _, second := range seconds {
		merged.merge(second.Counts)
		merged.ReceiptCount += second.ReceiptCount
		merged.MaxSealGapMs = max(merged.MaxSealGapMs, second.MaxSealGapMs)
		if err := decoded.visitSamples(second, func(d *distribution, samples *Samples) error { return d.addEncoded(*samples) }); err != nil {
			return merged, nil, err
		}
	}
	return merged, decoded, nil
}

func computeRate(sealedCount int64, due, sealed Span) float64 {
	if sealedCount == 0 {
		return 0
	}
	scheduleMs, totalMs := due.LastMs-due.FirstMs, max(sealed.LastMs-due.FirstMs, 1)
	spanMs := max(scheduleMs, sealed.LastMs-sealed.FirstMs)
	if spanMs < 1000 || scheduleMs < totalMs/2 {
		// A burst has no steady state. Much of it is executed before the first receipt, so its rate includes the wait.
		spanMs = totalMs
	}
	return math.Round(10_000*float64(sealedCount)/spanMs) / 10
}

// slidingWindow holds the waits of the last windowSeconds seconds.
type slidingWindow struct {
	waits map[int]*distribution
	// firstIndex and lastIndex are the seconds of the first and last transaction.
	firstIndex, lastIndex int
}

// advance returns the p99 of the window that ends with second index, or 0 if that window extends
// beyond the schedule. A schedule shorter than a window is one window.
func (w *slidingWindow) advance(index int, waits *distribution) Milliseconds {
	w.waits[index] = waits
	maps.DeleteFunc(w.waits, func(earlier int, _ *distribution) bool { return earlier <= index-windowSeconds })
	if index < min(w.firstIndex+windowSeconds-1, w.lastIndex) || index > w.lastIndex {
		return 0
	}
	var merged distribution
	for _, second := range w.waits {
		merged.merge(second)
	}
	return merged.computePercentile(99)
}
