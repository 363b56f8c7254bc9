package timeline

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/remint/remint/internal/runtime/trace"
)

// Options selects what WriteReport covers.
type Options struct {
	// FirstHeight and LastHeight bound the heights. A LastHeight of 0 is no bound.
	FirstHeight, LastHeight uint64
	// A height is late if its longest wait exceeds MaxWait. 0 selects the slowest tenth.
	MaxWait time.Duration
	// DelayCount is the number of delays that are explained in detail.
	DelayCount uint
}

// delay is a step that took longer than usual, with the late heights for which it is the largest such step.
type delay struct {
	step
	excessMs int64
	heights  []uint64
	// maxWaitMs is the longest wait at those heights.
	maxWaitMs int64
}

// WriteReport writes the percentiles of each stage, and the causes of the late heights.
func (t *Timeline) WriteReport(output io.Writer, options Options) error {
	heights := slices.DeleteFunc(slices.Sorted(maps.Keys(t.events)), func(height uint64) bool {
		return height < options.FirstHeight || options.LastHeight > 0 && height > options.LastHeight ||
			slices.ContainsFunc([]trace.Kind{trace.Arrived, trace.Proposed, trace.Answered}, func(kind trace.Kind) bool { return t.timesMs[point{height, kind}] == 0 })
	})
	if len(heights) == 0 {
		return fmt.Errorf("no selected height has the events %s, %s and %s: expected the traces of gateways and consensus nodes under load", trace.Arrived, trace.Proposed, trace.Answered)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	var waits []int64
	for _, height := range heights {
		waits = append(waits, t.getWaitMs(height))
	}
	fmt.Fprintf(table, "%d heights from %d to %d, in ms as p50/p90/p99/max\nlongest wait of a height: %s\n\n", len(heights), heights[0], heights[len(heights)-1], formatPercentiles(waits))
	medianStepsMs := t.writeStages(table, heights)
	t.writeTails(table, heights)
	maxWaitMs := cmp.Or(options.MaxWait.Milliseconds(), getQuantile(waits, 0.9))
	delays := t.listDelays(slices.DeleteFunc(heights, func(height uint64) bool { return t.getWaitMs(height) <= maxWaitMs }), medianStepsMs)
	fmt.Fprintf(table, "\ncause of a wait above %d ms\theights\tdelays\texcess\n", maxWaitMs)
	writeCauses(table, delays)
	for _, d := range delays[:min(uint(len(delays)), options.DelayCount)] {
		t.writeDelay(table, d)
	}
	return table.Flush()
}

// formatPercentiles sorts values.
func formatPercentiles(values []int64) string {
	if slices.Sort(values); len(values) == 0 {
		return "-"
	}
	return fmt.Sprintf("%d/%d/%d/%d", getQuantile(values, median), getQuantile(values, 0.9), getQuantile(values, 0.99), getQuantile(values, last))
}

// writeStages returns the median step of each stage.
func (t *Timeline) writeStages(table io.Writer, heights []uint64) map[trace.Kind]int64 {
	fmt.Fprintln(table, "stage\tafter the proposal\tafter its latest input")
	medianStepsMs := map[trace.Kind]int64{}
	for _, s := range stages {
		var offsets, durations []int64
		for _, height := range heights {
			if reached, found := t.steps[point{height, s.kind}]; found {
				offsets = append(offsets, t.timesMs[reached.point]-t.timesMs[point{height, trace.Proposed}])
				durations = append(durations, reached.durationMs)
			}
		}
		if fmt.Fprintf(table, "%s\t%s\t%s\n", s.kind, formatPercentiles(offsets), formatPercentiles(durations)); len(durations) > 0 {
			medianStepsMs[s.kind] = getQuantile(durations, median)
		}
	}
	return medianStepsMs
}

// listDelays returns the delays of lateHeights, those with the longest wait first.
func (t *Timeline) listDelays(lateHeights []uint64, medianStepsMs map[trace.Kind]int64) (delays []*delay) {
	getExcessMs := func(s step) int64 { return s.durationMs - medianStepsMs[s.kind] }
	delaysByPoint := map[point]*delay{}
	for _, height := range lateHeights {
		cause := slices.MaxFunc(t.listCriticalSteps(height), func(a, b step) int { return cmp.Compare(getExcessMs(a), getExcessMs(b)) })
		d := delaysByPoint[cause.point]
		if d == nil {
			d = &delay{step: cause, excessMs: getExcessMs(cause)}
			delaysByPoint[cause.point], delays = d, append(delays, d)
		}
		d.heights, d.maxWaitMs = append(d.heights, height), max(d.maxWaitMs, t.getWaitMs(height))
	}
	slices.SortStableFunc(delays, func(a, b *delay) int { return cmp.Compare(b.maxWaitMs, a.maxWaitMs) })
	return delays
}

func writeCauses(table io.Writer, delays []*delay) {
	for _, s := range stages {
		var excesses []int64
		heightCount := 0
		for _, d := range delays {
			if d.kind == s.kind {
				excesses, heightCount = append(excesses, d.excessMs), heightCount+len(d.heights)
			}
		}
		if heightCount > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", s.kind, heightCount, len(excesses), formatPercentiles(excesses))
		}
	}
}

// WriteEvents writes every event of height, with its time after the proposal.
func (t *Timeline) WriteEvents(output io.Writer, height uint64) error {
	if len(t.events[height]) == 0 {
		return fmt.Errorf("the traces have no event at height %d", height)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, event := range t.events[height] {
		fmt.Fprintf(table, "%+d\t%s\t%s\t%s\n", event.TimeMs-t.timesMs[point{height, trace.Proposed}], event.Node, event.Kind, event.Details)
	}
	return table.Flush()
}
