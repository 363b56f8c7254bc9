package timeline

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/remint/remint/internal/runtime/trace"
)

// maxListedEvents bounds the events in one line of an explanation.
const maxListedEvents = 5

// writeDelay writes the stages of d's height, the nodes that d waited for, and the incidents at that time.
func (t *Timeline) writeDelay(output io.Writer, d *delay) {
	originMs, endMs := t.timesMs[point{d.height, trace.Proposed}], t.timesMs[d.point]
	fmt.Fprintf(output, "\nheight %d at %s: %s took %d ms more than usual, and %d heights waited up to %d ms\n ", d.height,
		time.UnixMilli(originMs).UTC().Format("15:04:05.000"), d.kind, d.excessMs, len(d.heights), d.maxWaitMs)
	for _, s := range stages {
		if timeMs, found := t.timesMs[point{d.height, s.kind}]; found {
			fmt.Fprintf(output, " %s=%d", s.kind, timeMs-originMs)
		}
	}
	fmt.Fprintln(output)
	writeLine := func(label string, events []trace.Event) {
		var parts []string
		for _, event := range events[:min(len(events), maxListedEvents)] {
			parts = append(parts, strings.TrimSpace(fmt.Sprintf("%s %+d %s", event.Node, event.TimeMs-originMs, event.Details)))
		}
		if len(events) > 0 {
			fmt.Fprintf(output, "  %s (%d): %s\n", label, len(events), strings.Join(parts, "; "))
		}
	}
	startMs, awaited := endMs-d.durationMs, t.listAwaitedEvents(d)
	if d.kind == trace.Arrived {
		startMs, endMs = endMs, originMs
	}
	writeLine("waited for", awaited)
	for _, kind := range []trace.Kind{trace.CertificateMissing, trace.BlockAbandoned, trace.Widened} {
		writeLine(string(kind), t.listEvents(d.height, kind))
	}
	writeLine(string(trace.NullifyVote), t.listNullifyVotes(d.height))
	for _, kind := range []trace.Kind{trace.ProcessPaused, trace.SlowSync} {
		writeLine(string(kind), t.listIncidents(kind, startMs, endMs, awaited))
	}
}

// listAwaitedEvents returns the events that came in the second half of d's excess. For the last chunks to pass,
// those are the pushes to their verifiers and the answers.
func (t *Timeline) listAwaitedEvents(d *delay) []trace.Event {
	events := t.listEvents(d.height, d.kind)
	if d.kind != trace.ChunksPassed {
		return slices.DeleteFunc(events, func(event trace.Event) bool { return event.TimeMs < t.timesMs[d.point]-d.excessMs/2 })
	}
	return slices.DeleteFunc(slices.Clone(t.events[d.height]), func(event trace.Event) bool {
		return !slices.ContainsFunc(events, func(passed trace.Event) bool {
			return event.Node == "verifier-"+passed.GetDetail("verifier") && event.GetDetail("chunk") == passed.GetDetail("chunk")
		})
	})
}

// listIncidents returns the events of processes that overlap the time from startMs to endMs. Those of the
// nodes in awaited come first, and then the longest.
func (t *Timeline) listIncidents(kind trace.Kind, startMs, endMs int64, awaited []trace.Event) []trace.Event {
	var ofAwaited, others []trace.Event
	for _, event := range t.events[0] {
		switch {
		case event.Kind != kind || event.TimeMs > endMs || event.TimeMs+getNumber(event, "duration") < startMs:
		case slices.ContainsFunc(awaited, func(other trace.Event) bool { return other.Node == event.Node }):
			ofAwaited = append(ofAwaited, event)
		default:
			others = append(others, event)
		}
	}
	slices.SortStableFunc(others, func(a, b trace.Event) int { return cmp.Compare(getNumber(b, "duration"), getNumber(a, "duration")) })
	return append(ofAwaited, others...)
}

// listNullifyVotes returns those of the views after the previous height's, up to that of height.
func (t *Timeline) listNullifyVotes(height uint64) []trace.Event {
	parents, proposals := t.listEvents(height-1, trace.Proposed), t.listEvents(height, trace.Proposed)
	if len(parents) == 0 || len(proposals) == 0 {
		return nil
	}
	parentView, lastView := getNumber(getQuantile(parents, last), "view"), getNumber(getQuantile(proposals, last), "view")
	return slices.DeleteFunc(t.listEvents(0, trace.NullifyVote), func(vote trace.Event) bool {
		return getNumber(vote, "view") <= parentView || getNumber(vote, "view") > lastView
	})
}

// getNumber returns the detail of event with key, or 0 if that is not a number.
func getNumber(event trace.Event, key string) int64 {
	number, _ := strconv.ParseInt(event.GetDetail(key), 10, 64)
	return number
}
