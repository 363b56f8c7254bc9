// Package timeline merges the trace files of a network, and explains its slowest heights.
package timeline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/runtime/trace"
)

// stage is a point in the life of a height. A height reaches it with the event at quantile among those of kind.
type stage struct {
	kind     trace.Kind
	quantile float64
	// inputs holds the stages that this one waits for, and parentInputs those of the previous height.
	inputs, parentInputs []trace.Kind
}

// The common values of stage.quantile.
const quorum, median, last = 0.67, 0.5, 1

var stages = []stage{
	{trace.Arrived, 0, nil, nil},
	{trace.Proposed, last, []trace.Kind{trace.Arrived}, []trace.Kind{trace.Proposed, trace.NotarizeVote}},
	{trace.ProposalReceived, quorum, []trace.Kind{trace.Proposed}, nil},
	{trace.ProposalVerified, quorum, []trace.Kind{trace.ProposalReceived}, nil},
	{trace.NotarizeVote, quorum, []trace.Kind{trace.ProposalVerified}, []trace.Kind{trace.Notarized}},
	{trace.Notarized, quorum, []trace.Kind{trace.NotarizeVote}, nil},
	{trace.Finalized, quorum, []trace.Kind{trace.Notarized}, nil},
	{trace.BlockReceived, median, []trace.Kind{trace.Proposed}, nil},
	{trace.ExecutionStarted, median, []trace.Kind{trace.BlockReceived}, []trace.Kind{trace.Executed}},
	{trace.Executed, median, []trace.Kind{trace.ExecutionStarted}, nil},
	{trace.ResultSigned, median, []trace.Kind{trace.Executed}, nil},
	{trace.ResultQuorum, quorum, []trace.Kind{trace.ResultSigned}, nil},
	{trace.DrawShared, quorum, []trace.Kind{trace.Notarized, trace.ResultQuorum}, []trace.Kind{trace.Finalized}},
	{trace.Drawn, median, []trace.Kind{trace.DrawShared}, nil},
	{trace.ChunkReceived, 0.9, []trace.Kind{trace.Drawn}, nil},
	{trace.ChunkAnswered, median, []trace.Kind{trace.Drawn}, nil},
	{trace.ChunksPassed, median, []trace.Kind{trace.ChunkReceived, trace.ChunkAnswered}, nil},
	{trace.Approved, median, []trace.Kind{trace.ChunksPassed}, nil},
	{trace.SealVote, quorum, []trace.Kind{trace.Approved, trace.Finalized}, []trace.Kind{trace.SealVote}},
	{trace.Sealed, median, []trace.Kind{trace.SealVote}, []trace.Kind{trace.Sealed}},
	{trace.Answered, last, []trace.Kind{trace.Sealed}, nil},
}

// point is a stage of one height.
type point struct {
	height uint64
	kind   trace.Kind
}

// step is the wait for a point after its latest input. For trace.Arrived, which has none, it is the age that
// the oldest transaction had when it missed the previous proposal.
type step struct {
	point
	input      point
	durationMs int64
}

// Timeline holds the events of a network.
type Timeline struct {
	// events holds the events of each height in order of time. Height 0 has those of processes and views.
	events  map[uint64][]trace.Event
	timesMs map[point]int64
	steps   map[point]step
}

// Load reads the trace files under directories.
func Load(directories ...string) (*Timeline, error) {
	t := &Timeline{events: map[uint64][]trace.Event{}, timesMs: map[point]int64{}, steps: map[point]step{}}
	loadedPaths := map[string]bool{}
	for _, directory := range directories {
		if err := fileio.WalkFiles(directory, func(path string, err error) error {
			if err != nil || !strings.HasSuffix(path, trace.FileSuffix) {
				return err
			}
			// Links can give a file several paths.
			if path, err = fileio.ResolveLinks(path); err != nil || loadedPaths[path] {
				return err
			}
			loadedPaths[path] = true
			events, err := trace.ReadFile(path)
			for _, event := range events {
				t.events[event.Height] = append(t.events[event.Height], event)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	if len(t.events) == 0 {
		return nil, fmt.Errorf("no *%s file under %v has an event: run the nodes with --trace-dir", trace.FileSuffix, directories)
	}
	t.alignClocks()
	for _, height := range slices.Sorted(maps.Keys(t.events)) {
		sortEvents(t.events[height])
		for _, s := range stages {
			t.addPoint(height, s)
		}
	}
	return t, nil
}

func (t *Timeline) listEvents(height uint64, kind trace.Kind) (events []trace.Event) {
	for _, event := range t.events[height] {
		if event.Kind == kind {
			events = append(events, event)
		}
	}
	return events
}

func sortEvents(events []trace.Event) {
	slices.SortStableFunc(events, func(a, b trace.Event) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
}

func getQuantile[T any](sorted []T, quantile float64) T {
	return sorted[min(int(quantile*float64(len(sorted))), len(sorted)-1)]
}

// listStageEvents is listEvents without those before the last proposal, which belong to a block that was replaced.
func (t *Timeline) listStageEvents(height uint64, kind trace.Kind) []trace.Event {
	events := t.listEvents(height, kind)
	if proposedMs, found := t.timesMs[point{height, trace.Proposed}]; found && len(events) > 0 && events[len(events)-1].TimeMs >= proposedMs {
		return slices.DeleteFunc(events, func(event trace.Event) bool { return event.TimeMs < proposedMs })
	}
	return events
}

// addPoint needs the earlier stages of height, and the previous height.
func (t *Timeline) addPoint(height uint64, s stage) {
	events := t.listStageEvents(height, s.kind)
	if len(events) == 0 {
		return
	}
	p := point{height, s.kind}
	t.timesMs[p] = getQuantile(events, s.quantile).TimeMs
	if parentMs, found := t.timesMs[point{height - 1, trace.Proposed}]; found && s.kind == trace.Arrived {
		t.steps[p] = step{point: p, durationMs: parentMs - t.timesMs[p]}
	}
	for distance, kinds := range [][]trace.Kind{s.inputs, s.parentInputs} {
		for _, kind := range kinds {
			input := point{height - uint64(distance), kind}
			inputMs, found := t.timesMs[input]
			if latest, hasStep := t.steps[p]; found && (!hasStep || t.timesMs[p]-inputMs < latest.durationMs) {
				t.steps[p] = step{p, input, t.timesMs[p] - inputMs}
			}
		}
	}
}

// getWaitMs returns the longest wait of a transaction at height, from its gateway's point of view.
func (t *Timeline) getWaitMs(height uint64) int64 {
	return t.timesMs[point{height, trace.Answered}] - t.timesMs[point{height, trace.Arrived}]
}

// listCriticalSteps returns the chain of latest inputs that ends with the receipts of height.
func (t *Timeline) listCriticalSteps(height uint64) []step {
	arrived := point{height, trace.Arrived}
	path := []step{{point: arrived, durationMs: t.steps[arrived].durationMs}}
	for s, found := t.steps[point{height, trace.Answered}]; found && t.timesMs[s.point] > t.timesMs[arrived]; s, found = t.steps[s.input] {
		path = append(path, s)
	}
	return path
}
