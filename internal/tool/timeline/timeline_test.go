package timeline

import (
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/trace"
)

type nodeSource struct{ logger *slog.Logger }

func (nodeSource) Now() time.Time         { return time.Time{} }
func (s nodeSource) Logger() *slog.Logger { return s.logger }

// writePausedRun records 20 heights, 50 ms apart, whose stages take 10 ms each. A pause delays the draw of
// height 10 by 200 ms, and the seals of later heights wait for that height.
func writePausedRun(t *testing.T) (directory string) {
	directory = t.TempDir()
	writer, err := trace.CreateWriter(directory, "test")
	require.NoError(t, err)
	source := nodeSource{slog.New(writer.WrapHandler(slog.DiscardHandler, "executor-4"))}
	parentTimesMs := map[trace.Kind]int64{}
	for height := uint64(1); height <= 20; height++ {
		timeMs := 50 * int64(height)
		for _, s := range stages {
			if timeMs += 10; height == 10 && s.kind == trace.Drawn {
				trace.RecordAt(source, time.UnixMilli(timeMs), trace.ProcessPaused, 0, "duration", 200*time.Millisecond)
				timeMs += 200
			}
			if slices.Contains(s.parentInputs, s.kind) {
				timeMs = max(timeMs, parentTimesMs[s.kind]+1)
			}
			parentTimesMs[s.kind] = timeMs
			trace.RecordAt(source, time.UnixMilli(timeMs), s.kind, height)
		}
	}
	require.NoError(t, writer.Close())
	return directory
}

func TestReportAttributesLateHeightsToTheDelayOfAnEarlierOne(t *testing.T) {
	loaded, err := Load(writePausedRun(t))
	require.NoError(t, err)
	var report, events strings.Builder
	require.NoError(t, loaded.WriteReport(&report, Options{MaxWait: 250 * time.Millisecond, DelayCount: 10}))
	require.Equal(t, 1, strings.Count(report.String(), "more than usual"), report.String())
	require.Contains(t, report.String(), "height 10 at 00:00:00.520: drawn took 200 ms more than usual, and 4 heights waited up to 400 ms")
	require.Contains(t, report.String(), "process_paused (1): executor-4 +120 duration=200")

	require.NoError(t, loaded.WriteEvents(&events, 10))
	require.Regexp(t, `\+320 +executor-4 +drawn`, events.String())
	require.ErrorContains(t, loaded.WriteEvents(&events, 21), "no event at height 21")
	require.ErrorContains(t, loaded.WriteReport(&report, Options{FirstHeight: 21}), "no selected height")
}

func TestLoadRejectsADirectoryWithoutTraces(t *testing.T) {
	_, err := Load(t.TempDir())
	require.ErrorContains(t, err, "--trace-dir")
}

func TestAlignmentRemovesAClockOffsetAndKeepsADelay(t *testing.T) {
	loaded := &Timeline{events: map[uint64][]trace.Event{}}
	for height := range uint64(20) {
		for index, offsetMs := range []int64{0, -15, 12} {
			loaded.events[height] = append(loaded.events[height], trace.Event{TimeMs: 50*int64(height) + offsetMs, Node: strconv.Itoa(index), Kind: trace.Drawn})
		}
	}
	loaded.events[10][1].TimeMs += 200
	loaded.alignClocks()
	for index, expected := range []int64{500, 700, 500} {
		require.Equal(t, expected, loaded.events[10][index].TimeMs)
	}
}

func TestTailsNameTheNodeThatIsLast(t *testing.T) {
	loaded := &Timeline{events: map[uint64][]trace.Event{}, timesMs: map[point]int64{{1, trace.Proposed}: 1000}}
	for index := range int64(20) {
		loaded.events[1] = append(loaded.events[1], trace.Event{TimeMs: 1000 + index*index, Node: "executor-" + strconv.Itoa(int(index)), Kind: trace.Executed})
	}
	var table strings.Builder
	loaded.writeTails(&table, []uint64{1})
	require.Contains(t, table.String(), "executed\t100\t324\t361\texecutor-19 100%\n")
}
