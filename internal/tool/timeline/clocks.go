package timeline

import (
	"maps"
	"slices"

	"github.com/remint/remint/internal/runtime/trace"
)

// simultaneousKinds holds, for each role, an event that its undisturbed nodes record at about the same time.
var simultaneousKinds = []trace.Kind{trace.ProposalReceived, trace.Drawn, trace.ChunkReceived, trace.Answered}

// undisturbed is the quantile of a node's events that shows its clock more than its load.
const undisturbed = 0.1

// alignClocks shifts the events of each node to the median clock of its role.
func (t *Timeline) alignClocks() {
	offsetsMs := map[string]int64{}
	for _, kind := range simultaneousKinds {
		maps.Copy(offsetsMs, t.estimateOffsets(kind))
	}
	for _, events := range t.events {
		for index := range events {
			events[index].TimeMs -= offsetsMs[events[index].Node]
		}
	}
}

// estimateOffsets returns the clock offset, in milliseconds, of each node that records kind.
func (t *Timeline) estimateOffsets(kind trace.Kind) map[string]int64 {
	deviationsMs, offsetsMs := map[string][]int64{}, map[string]int64{}
	for height := range t.events {
		events := t.listEvents(height, kind)
		sortEvents(events)
		for _, event := range events {
			deviationsMs[event.Node] = append(deviationsMs[event.Node], event.TimeMs-getQuantile(events, median).TimeMs)
		}
	}
	quantile := undisturbed
	if kind == trace.ProposalReceived {
		// The earliest proposals are those of the node's own site. A notarization would not do: one site often has it first.
		quantile = median
	}
	for name, deviations := range deviationsMs {
		slices.Sort(deviations)
		offsetsMs[name] = getQuantile(deviations, quantile)
	}
	sorted := slices.Sorted(maps.Values(offsetsMs))
	for name := range offsetsMs {
		offsetsMs[name] -= getQuantile(sorted, median)
	}
	return offsetsMs
}
