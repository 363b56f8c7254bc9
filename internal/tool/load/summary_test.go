package load

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/fileio"
)

// recordSchedule records 100 transactions per second, whose results setResult may change.
func recordSchedule(t *testing.T, config Config, secondCount int, setResult func(index int, r *request)) *Report {
	t.Helper()
	recorder := newRecorder(&config, time.Now())
	for index := int(config.Shard.Index); index < 100*secondCount; index += int(config.Shard.getCount()) {
		dueTime := time.Duration(index) * 10 * time.Millisecond
		r := request{event: event{dueTime: dueTime}, sentTime: dueTime, completedTime: dueTime + 100*time.Millisecond, status: client.StatusOK}
		setResult(index, &r)
		if err := recorder.addRequests([]request{r}); err != nil {
			t.Fatal(err)
		}
	}
	report, err := recorder.finish()
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func summarizeReports(t *testing.T, reports ...*Report) Summary {
	t.Helper()
	summary, err := Summarize(reports[0], reports[1:]...)
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func checkClose[T ~float64](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if math.Abs(float64(actual/expected-1)) > 0.002 {
		t.Errorf("%s = %v, expected %v", name, actual, expected)
	}
}

func TestWaitRunsFromDueTime(t *testing.T) {
	summary := summarizeReports(t, recordSchedule(t, Config{}, 1, func(index int, r *request) {
		r.completedTime = r.dueTime + time.Duration(index+1)*time.Second
		r.sentTime, r.isOutsideDrop = r.dueTime+time.Second, index < 10
	}))
	checkClose(t, "P50Ms", summary.P50Ms, 50_000)
	checkClose(t, "P99Ms", summary.P99Ms, 99_000)
	checkClose(t, "WorstWindowP99Ms", summary.WorstWindowP99Ms, 99_000)
	checkClose(t, "OutsideDropP99Ms", summary.OutsideDropP99Ms, 10_000)
	checkClose(t, "SendLagP99Ms", summary.SendLagP99Ms, 1000)
	checkClose(t, "SealedPerSecond of a backlog", summary.SealedPerSecond, 1)
}

func TestRateOfABurstIncludesTheWait(t *testing.T) {
	summary := summarizeReports(t, recordSchedule(t, Config{}, 1, func(index int, r *request) {
		r.dueTime, r.completedTime = 0, time.Duration(2+index/50*2)*time.Second
	}))
	checkClose(t, "SealedPerSecond", summary.SealedPerSecond, 25)
}

func TestUnansweredWaitIsInfinite(t *testing.T) {
	statuses := []client.Status{client.StatusFailed, client.StatusSkipped, statusRefused, statusTimeout}
	summarizeFirst := func(statusCount int) Summary {
		return summarizeReports(t, recordSchedule(t, Config{}, 1, func(index int, r *request) {
			if index < statusCount {
				r.status = statuses[index]
			}
		}))
	}
	checkClose(t, "P99Ms with 1% unanswered", summarizeFirst(3).P99Ms, 100)
	summary := summarizeFirst(4)
	if expected := (Counts{TransactionCount: 100, SealedCount: 97, FailedCount: 1, SkippedCount: 1, RefusedCount: 1, TimeoutCount: 1}); summary.Counts != expected {
		t.Errorf("Counts = %+v, expected %+v", summary.Counts, expected)
	}
	text, err := json.Marshal(summary)
	if err != nil || !strings.Contains(string(text), `"p99_ms":null,"max_ms":null,"worst_window_p99_ms":null`) {
		t.Errorf("JSON = %s, %v, expected null percentiles", text, err)
	}
}

func TestWorstWindowSlides(t *testing.T) {
	// Windows that start only every 10 s would see 6 slow transactions each, which is below 1%. The 5
	// at the start exceed 1% only of a partial window.
	summary := summarizeReports(t, recordSchedule(t, Config{}, 40, func(index int, r *request) {
		if index < 5 {
			r.completedTime = r.dueTime + 9*time.Second
		} else if index >= 1994 && index < 2006 {
			r.completedTime = r.dueTime + 3*time.Second
		}
	}))
	checkClose(t, "P99Ms", summary.P99Ms, 100)
	checkClose(t, "WorstWindowP99Ms", summary.WorstWindowP99Ms, 3000)
}

func TestSummaryOmitsWarmup(t *testing.T) {
	summary := summarizeReports(t, recordSchedule(t, Config{Warmup: 2 * time.Second}, 12, func(index int, r *request) {
		if index < 200 {
			r.status = statusTimeout
		}
	}))
	if summary.TransactionCount != 1000 || summary.TimeoutCount != 0 || summary.Timeline[1].P50Ms != infinity {
		t.Errorf("summary = %+v, expected 1000 transactions, and timeouts only in the timeline", summary)
	}
	checkClose(t, "WorstWindowP99Ms", summary.WorstWindowP99Ms, 100)
	checkClose(t, "SealedPerSecond", summary.SealedPerSecond, 100)
}

func TestMergedShardsEqualOneGenerator(t *testing.T) {
	setResult := func(index int, r *request) {
		r.completedTime = r.dueTime + time.Duration(index*7919%2000)*time.Millisecond
		if index%10 == 0 {
			r.readName = getAccount
		} else if index%401 == 0 {
			r.status = statusRefused
		}
	}
	path := filepath.Join(t.TempDir(), "report.json")
	var reports []*Report
	for index := range uint64(3) {
		if err := fileio.WriteJSON(path, recordSchedule(t, Config{Shard: Shard{index, 3}}, 15, setResult), 0o644); err != nil {
			t.Fatal(err)
		}
		report, err := ReadReport(path)
		if err != nil {
			t.Fatal(err)
		}
		reports = append(reports, report)
	}
	if merged, expected := summarizeReports(t, reports...), summarizeReports(t, recordSchedule(t, Config{}, 15, setResult)); !reflect.DeepEqual(merged, expected) {
		t.Errorf("merged = %+v, expected %+v", merged, expected)
	}
	if _, err := Summarize(reports[0], &Report{WarmupSeconds: 1}); err == nil {
		t.Error("Summarize accepted different warm-ups")
	}
	if err := os.WriteFile(path, []byte("{}"), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadReport(path); err == nil {
		t.Error("ReadReport accepted a file without a version")
	}
}
