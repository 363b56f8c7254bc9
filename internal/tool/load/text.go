package load

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// WriteText writes the summary for a terminal, without the timeline.
func (s *Summary) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "transactions\t%d: %d sealed (%d of them failed), %d skipped, %d refused, %d timed out\n",
		s.TransactionCount, s.SealedCount, s.FailedCount, s.SkippedCount, s.RefusedCount, s.TimeoutCount)
	if s.FailedRequestCount > 0 {
		fmt.Fprintf(table, "failed requests\t%d, which count as timed out\n", s.FailedRequestCount)
	}
	fmt.Fprintf(table, "throughput\t%.1f sealed per second\n", s.SealedPerSecond)
	fmt.Fprintf(table, "wait\tp50 %s, p99 %s, max %s, p99 of the worst %d s %s\n", s.P50Ms, s.P99Ms, s.MaxMs, windowSeconds, s.WorstWindowP99Ms)
	if s.AdmittedP99Ms != 0 {
		fmt.Fprintf(table, "without refusals\tp99 %s\n", s.AdmittedP99Ms)
	}
	if s.OutsideDropP99Ms != 0 {
		fmt.Fprintf(table, "outside the drop\tp99 %s\n", s.OutsideDropP99Ms)
	}
	if s.ContentsP99Ms != 0 {
		fmt.Fprintf(table, "contents of packs\tp50 %s, p99 %s\n", s.ContentsP50Ms, s.ContentsP99Ms)
	}
	fmt.Fprintf(table, "longest seal gap\t%s\n", s.MaxSealGapMs)
	if s.ReadCount > 0 {
		fmt.Fprintf(table, "reads\t%d: %d unanswered, %d retried, %d from a fallback gateway\n",
			s.ReadCount, s.UnansweredReadCount, s.RetriedReadCount, s.FallbackReadCount)
		fmt.Fprintf(table, "read wait\tp50 %s, p99 %s; p99 of the last request %s, of its verification %s\n",
			s.ReadP50Ms, s.ReadP99Ms, s.ReadRequestP99Ms, s.ReadVerificationP99Ms)
	}
	fmt.Fprintf(table, "generator\tsend lag p99 %s, max %s, %.2f cores\n", s.SendLagP99Ms, s.SendLagMaxMs, s.GeneratorCPUCores)
	return table.Flush()
}

// WriteTimeline writes one row for each second.
func (s *Summary) WriteTimeline(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "second\toffered\tsealed\trefused\ttimeout\tp50\tp99\tseal gap\t\n")
	for _, entry := range s.Timeline {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t\n", entry.Second, entry.TransactionCount, entry.ReceiptCount,
			entry.RefusedCount, entry.TimeoutCount, entry.P50Ms, entry.P99Ms, entry.MaxSealGapMs)
	}
	return table.Flush()
}
