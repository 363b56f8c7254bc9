//go:build byzantine && fakecrypto

package dropday

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/monitor"
	"github.com/remint/remint/internal/wire/bitmap"
)

const windowSeconds = 10

// Report is the outcome of a run. A refused or unanswered transaction has an infinite wait.
type Report struct {
	scale int
	// The counts are scaled to real transactions.
	TransactionCount, RefusedCount, TimeoutCount int
	P50, P99, WorstWindowP99, MaxSealGap         time.Duration
	// AdmittedP99 ignores refused transactions. FirstRefusal counts from the step, and is infinite without one.
	AdmittedP99, FirstRefusal time.Duration
	Seconds                   []Second
	// StoppedVerifiers holds those of an outage.
	StoppedVerifiers bitmap.Bitmap
	// SlowedVerifiers holds those of each period with slow machines.
	SlowedVerifiers []bitmap.Bitmap
	// Roles omits the nodes that restarted.
	Roles monitor.Report
}

// Second describes one second of the load.
type Second struct {
	// ReceiptCount is that of the receipts which arrived in this second.
	ReceiptCount int
	// Demoted is that of the last finalized block, and DemotedInAnyBlock the union over all proposals of this second.
	Demoted, DemotedInAnyBlock bitmap.Bitmap
	// Failed has a verifier if any executor gave it weight 0 in this second. The other demoted ones rest.
	Failed bitmap.Bitmap
	// Frozen holds the verifiers whose machine paused, or had overlapping stalls, in this second.
	Frozen        bitmap.Bitmap
	VerifierCores float64
	waits         []time.Duration
}

func computePercentile(seconds []Second, percent int) time.Duration {
	var waits []time.Duration
	for _, second := range seconds {
		waits = append(waits, second.waits...)
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)*percent/100]
}

func (r *Report) addRequests(requests []*request) {
	var receiptTimes []time.Duration
	var admitted Second
	r.FirstRefusal = infiniteWait
	for _, sent := range requests {
		offset := sent.sentAt.Sub(requests[0].sentAt)
		second := &r.Seconds[min(int(offset/time.Second), len(r.Seconds)-1)]
		second.waits = append(second.waits, sent.wait)
		switch r.TransactionCount += r.scale; {
		case sent.wait != infiniteWait:
			receiptTimes = append(receiptTimes, offset+sent.wait)
			admitted.waits = append(admitted.waits, sent.wait)
			if index := int((offset + sent.wait) / time.Second); index < len(r.Seconds) {
				r.Seconds[index].ReceiptCount += r.scale
			}
		case !sent.refusedAt.IsZero():
			r.FirstRefusal = min(r.FirstRefusal, sent.refusedAt.Sub(requests[0].sentAt))
			r.RefusedCount += r.scale
		default:
			r.TimeoutCount += r.scale
			admitted.waits = append(admitted.waits, sent.wait)
		}
	}
	r.AdmittedP99 = computePercentile([]Second{admitted}, 99)
	slices.Sort(receiptTimes)
	for index := 1; index < len(receiptTimes); index++ {
		r.MaxSealGap = max(r.MaxSealGap, receiptTimes[index]-receiptTimes[index-1])
	}
	r.P50, r.P99 = computePercentile(r.Seconds, 50), computePercentile(r.Seconds, 99)
	for end := min(windowSeconds, len(r.Seconds)); end <= len(r.Seconds); end++ {
		r.WorstWindowP99 = max(r.WorstWindowP99, computePercentile(r.Seconds[max(end-windowSeconds, 0):end], 99))
	}
}

// GetChecksPerTransaction returns the mean number of verifiers that executed a transaction.
func (r *Report) GetChecksPerTransaction() float64 {
	return r.Roles[peer.Verifier].Rates["remint_verifier_transactions_total"] * float64(len(r.Seconds)) *
		float64(r.scale) / float64(r.TransactionCount)
}

func formatMs(wait time.Duration) string {
	if wait == infiniteWait {
		return "inf"
	}
	return strconv.FormatInt(wait.Milliseconds(), 10)
}

// Write writes the stages, the timeline and a summary line. Counters, which are not scaled, are included if verbose.
func (r *Report) Write(output io.Writer, verbose bool) error {
	if err := r.Roles.WriteTables(output, verbose); err != nil {
		return err
	}
	fmt.Fprintln(output, "\nsecond  p50 ms  p99 ms  receipts  demoted  verifier cores")
	for index, second := range r.Seconds {
		fmt.Fprintf(output, "%-7d %-7s %-7s %-9d %-8d %.0f\n", index,
			formatMs(computePercentile([]Second{second}, 50)), formatMs(computePercentile([]Second{second}, 99)), second.ReceiptCount, second.Demoted.Count(), second.VerifierCores)
	}
	if r.RefusedCount > 0 {
		fmt.Fprintf(output, "\noverload: admitted_p99_ms=%s first_refusal_ms=%s\n", formatMs(r.AdmittedP99), formatMs(r.FirstRefusal))
	}
	cores := 0.0
	for role := range peer.RoleCount {
		measured := r.Roles[role]
		if measured != nil {
			cores += measured.Cores
		}
	}
	_, err := fmt.Fprintf(output, "\nmodel: p50_ms=%s p99_ms=%s worst_window_p99_ms=%s max_seal_gap_ms=%s refused=%d timeout=%d checks=%.1f cpu_ms=%.1f\n",
		formatMs(r.P50), formatMs(r.P99), formatMs(r.WorstWindowP99), formatMs(r.MaxSealGap), r.RefusedCount, r.TimeoutCount,
		r.GetChecksPerTransaction(), 1000*cores*float64(len(r.Seconds))/float64(r.TransactionCount))
	return err
}
