package monitor

import (
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
)

// fakeNode serves metrics that a test sets.
type fakeNode struct {
	url                            string
	cpuSeconds                     prometheus.Counter
	refusals                       *prometheus.CounterVec
	memoryBytes, startTime, height prometheus.Gauge
	stages                         *prometheus.HistogramVec
}

func startFakeNode(t *testing.T) *fakeNode {
	newGauge := func(name string) prometheus.Gauge { return prometheus.NewGauge(prometheus.GaugeOpts{Name: name}) }
	n := &fakeNode{
		cpuSeconds:  prometheus.NewCounter(prometheus.CounterOpts{Name: cpuMetric}),
		refusals:    prometheus.NewCounterVec(prometheus.CounterOpts{Name: "remint_refused_total"}, []string{"code"}),
		memoryBytes: newGauge(memoryMetric), startTime: newGauge("process_start_time_seconds"), height: newGauge("remint_height"),
		stages: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "remint_stage_seconds", Buckets: []float64{0.1, 0.2, 0.4}}, []string{"stage"}),
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(n.cpuSeconds, n.refusals, n.memoryBytes, n.startTime, n.height, n.stages)
	server := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	t.Cleanup(server.Close)
	n.url = server.URL
	return n
}

// measureChange returns the samples before and after change, exactly 10 s apart.
func (n *fakeNode) measureChange(t *testing.T, change func()) (before, after *sample) {
	nodes := []devnet.NodeEntry{{Monitor: n.url}}
	before = scrapeNodes(t.Context(), nodes)[0]
	change()
	after = scrapeNodes(t.Context(), nodes)[0]
	after.time = before.time.Add(10 * time.Second)
	return before, after
}

func TestReportCoversOnlyTheInterval(t *testing.T) {
	report := newRoleReport()
	for _, scale := range []float64{2, 1} {
		n := startFakeNode(t)
		n.cpuSeconds.Add(1000)
		n.stages.WithLabelValues("seal").Observe(50)
		n.stages.WithLabelValues("idle").Observe(1)
		report.addNode(n.measureChange(t, func() {
			n.cpuSeconds.Add(scale * 5)
			n.height.Set(scale * 7)
			n.refusals.WithLabelValues("overloaded").Add(scale * 100)
			for range 2 {
				n.stages.WithLabelValues("seal").Observe(scale * 0.15)
			}
		}))
	}
	restarted := startFakeNode(t)
	report.addNode(restarted.measureChange(t, func() {
		restarted.startTime.Set(60)
		restarted.cpuSeconds.Add(99)
	}))
	stage := report.Stages["seal"]
	for name, values := range map[string][2]float64{
		"NodeCount": {float64(report.NodeCount), 3}, "DownCount": {float64(report.DownCount), 1},
		"Cores": {report.Cores, 1.5}, "MaxCores": {report.MaxCores, 1},
		"rate": {report.Rates["remint_refused_total overloaded"], 30}, "gauge": {report.Gauges["remint_height"], 14},
		"stage count": {float64(len(report.Stages)), 1}, "Count": {float64(stage.Count), 4},
		"MeanMs": {stage.MeanMs, 225}, "P50Ms": {stage.P50Ms, 200}, "P99Ms": {stage.P99Ms, 396},
	} {
		if !(math.Abs(values[0]-values[1]) < 1e-6) {
			t.Errorf("%s=%v, expected %v", name, values[0], values[1])
		}
	}
}

func TestQuantileBeyondAllBucketsIsTheLargestBound(t *testing.T) {
	n, report := startFakeNode(t), newRoleReport()
	report.addNode(n.measureChange(t, func() { n.stages.WithLabelValues("seal").Observe(50) }))
	if actual := report.Stages["seal"].P99Ms; actual != 400 {
		t.Errorf("P99Ms=%v, expected 400", actual)
	}
}

func TestNodeWithoutMetricsCountsAsDown(t *testing.T) {
	broken := httptest.NewServer(http.NotFoundHandler())
	defer broken.Close()
	nodes := []devnet.NodeEntry{{Role: peer.Verifier, Monitor: startFakeNode(t).url}, {Role: peer.Verifier, Monitor: broken.URL}}
	report, err := Measure(t.Context(), nodes, time.Millisecond, minScrapeCount)
	var tables strings.Builder
	if err != nil || report.WriteTables(&tables, true) != nil {
		t.Fatal(err)
	}
	row := strings.Fields(strings.Split(tables.String(), "\n")[1])
	if expected := []string{"verifier", "2", "1", "0.00", "0.00", "0"}; !slices.Equal(row, expected) {
		t.Errorf("row %v, expected %v", row, expected)
	}
}

func TestMemoryTimelineFollowsLargestNode(t *testing.T) {
	constant, varying := startFakeNode(t), startFakeNode(t)
	constant.memoryBytes.Set(20 * mebibyte)
	nodes := []devnet.NodeEntry{{Role: peer.Verifier, Monitor: constant.url}, {Role: peer.Verifier, Monitor: varying.url}}
	report := Report{peer.Verifier: newRoleReport()}
	for index, mebibytes := range []float64{10, 90, 30} {
		varying.memoryBytes.Set(mebibytes * mebibyte)
		report.addMemory(time.Duration(index)*time.Second, nodes, scrapeNodes(t.Context(), nodes))
	}
	var tables strings.Builder
	if err := report.WriteTables(&tables, false); err != nil {
		t.Fatal(err)
	}
	timeline := strings.Join(strings.Fields(strings.Split(tables.String(), "\n\n")[1]), " ")
	if expected := "second verifier MiB 0.0 20 1.0 90 2.0 30"; timeline != expected || report[peer.Verifier].MaxMemoryMiB != 90 {
		t.Errorf("timeline %q and MaxMemoryMiB=%v, expected %q and 90", timeline, report[peer.Verifier].MaxMemoryMiB, expected)
	}
	if _, err := Measure(t.Context(), nodes, time.Second, 1); err == nil {
		t.Error("Measure accepted scrapeCount=1, expected an error")
	}
}
