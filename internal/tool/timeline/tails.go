package timeline

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/remint/remint/internal/runtime/trace"
)

// maxLastNodes bounds the nodes that are named as the last of a stage.
const maxLastNodes = 3

// writeTails writes when half of the events of each stage, 90% and all had happened, in the median height. It also
// names the nodes that were last most often.
func (t *Timeline) writeTails(table io.Writer, heights []uint64) {
	fmt.Fprintln(table, "\nmedian height, after the proposal\thalf\t90%\tlast\tmost often last")
	for _, s := range stages {
		var offsetsMs [3][]int64
		lastCounts := map[string]int{}
		for _, height := range heights {
			events := t.listStageEvents(height, s.kind)
			if len(events) == 0 {
				continue
			}
			for index, quantile := range []float64{median, 0.9, last} {
				offsetsMs[index] = append(offsetsMs[index], getQuantile(events, quantile).TimeMs-t.timesMs[point{height, trace.Proposed}])
			}
			lastCounts[getQuantile(events, last).Node]++
		}
		if len(lastCounts) == 0 {
			continue
		}
		fmt.Fprint(table, s.kind)
		for _, offsets := range offsetsMs {
			slices.Sort(offsets)
			fmt.Fprintf(table, "\t%d", getQuantile(offsets, median))
		}
		fmt.Fprintf(table, "\t%s\n", formatLastNodes(lastCounts, len(offsetsMs[0])))
	}
}

func formatLastNodes(lastCounts map[string]int, heightCount int) string {
	names := slices.SortedFunc(maps.Keys(lastCounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(lastCounts[b], lastCounts[a]), cmp.Compare(a, b))
	})
	var parts []string
	for _, name := range names[:min(len(names), maxLastNodes)] {
		parts = append(parts, fmt.Sprintf("%s %d%%", name, 100*lastCounts[name]/heightCount))
	}
	return strings.Join(parts, ", ")
}
