package monitor

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
)

const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
	mebibyte     = 1 << 20

	minScrapeCount = 2
	maxScrapeCount = 10_000
)

// Report holds the summary of each role.
type Report map[peer.Role]*RoleReport

// RoleReport summarizes the nodes of one role that were up throughout the interval.
type RoleReport struct {
	NodeCount int `json:"node_count"`
	DownCount int `json:"down_count"`
	// Cores is the CPU use of all nodes, and MaxCores that of the busiest.
	Cores        float64 `json:"cores"`
	MaxCores     float64 `json:"max_cores"`
	MaxMemoryMiB float64 `json:"max_memory_mib"`
	// MemoryTimeline has an entry for each scrape.
	MemoryTimeline []MemoryEntry `json:"memory_timeline"`
	// Rates holds the sum per second of each counter, and Gauges the maximum of each gauge.
	Rates  map[string]float64      `json:"rates"`
	Gauges map[string]float64      `json:"gauges"`
	Stages map[string]*StageReport `json:"stages"`
}

// MemoryEntry is the resident memory of a role's largest node, at a time from the start of the interval.
type MemoryEntry struct {
	Seconds float64 `json:"seconds"`
	MaxMiB  float64 `json:"max_mib"`
}

// StageReport is the distribution of a stage's duration. Percentiles are interpolated in buckets
// that are 30% wide.
type StageReport struct {
	Count  uint64  `json:"count"`
	MeanMs float64 `json:"mean_ms"`
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	// MaxMs is the upper bound of the longest duration, which MaxNode observed.
	MaxMs   float64 `json:"max_ms"`
	MaxNode string  `json:"max_node"`

	sumSeconds float64
	// cumulativeCounts is keyed by the upper bound of the bucket, in seconds.
	cumulativeCounts map[float64]uint64
}

// Measure scrapes nodes scrapeCount times, evenly over interval. It summarizes the difference between
// the first and the last scrape, and the memory at each.
func Measure(ctx context.Context, nodes []devnet.NodeEntry, interval time.Duration, scrapeCount int) (Report, error) {
	if scrapeCount < minScrapeCount || scrapeCount > maxScrapeCount {
		return nil, fmt.Errorf("scrapes=%d, expected %d to %d", scrapeCount, minScrapeCount, maxScrapeCount)
	}
	report := Report{}
	for _, node := range nodes {
		report[node.Role] = newRoleReport()
	}
	startTime := time.Now()
	first := scrapeNodes(ctx, nodes)
	report.addMemory(0, nodes, first)
	var last []*sample
	for index := 1; index < scrapeCount; index++ {
		offset := interval * time.Duration(index) / time.Duration(scrapeCount-1)
		select {
		case <-time.After(time.Until(startTime.Add(offset))):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		last = scrapeNodes(ctx, nodes)
		report.addMemory(offset, nodes, last)
	}
	for index, node := range nodes {
		report[node.Role].addNode(first[index], last[index])
	}
	return report, nil
}

// addMemory extends each role's timeline by samples, which is indexed like nodes.
func (r Report) addMemory(offset time.Duration, nodes []devnet.NodeEntry, samples []*sample) {
	maxima := map[peer.Role]float64{}
	for index, node := range nodes {
		if samples[index] != nil {
			maxima[node.Role] = max(maxima[node.Role], samples[index].gauges[memoryMetric]/mebibyte)
		}
	}
	for role, report := range r {
		report.MemoryTimeline = append(report.MemoryTimeline, MemoryEntry{Seconds: offset.Seconds(), MaxMiB: maxima[role]})
		report.MaxMemoryMiB = max(report.MaxMemoryMiB, maxima[role])
	}
}

func newRoleReport() *RoleReport {
	return &RoleReport{Rates: map[string]float64{}, Gauges: map[string]float64{}, Stages: map[string]*StageReport{}}
}

func (r *RoleReport) addNode(before, after *sample) {
	r.NodeCount++
	const startMetric = "process_start_time_seconds"
	if before == nil || after == nil || after.gauges[startMetric] > before.gauges[startMetric]+2 {
		r.DownCount++
		return
	}
	seconds := after.time.Sub(before.time).Seconds()
	cores := (after.counters[cpuMetric] - before.counters[cpuMetric]) / seconds
	r.Cores, r.MaxCores = r.Cores+cores, max(r.MaxCores, cores)
	for name, value := range after.counters {
		if increase := value - before.counters[name]; strings.HasPrefix(name, "remint_") && increase > 0 {
			r.Rates[name] += increase / seconds
		}
	}
	for name, value := range after.gauges {
		if strings.HasPrefix(name, "remint_") {
			r.Gauges[name] = max(r.Gauges[name], value)
		}
	}
	for name, histogram := range after.stages {
		if histogram.GetSampleCount() > before.stages[name].GetSampleCount() {
			if r.Stages[name] == nil {
				r.Stages[name] = &StageReport{cumulativeCounts: map[float64]uint64{}}
			}
			r.Stages[name].addHistogram(after.nodeName, before.stages[name], histogram)
		}
	}
}

func (s *StageReport) addHistogram(nodeName string, before, after *dto.Histogram) {
	s.Count += after.GetSampleCount() - before.GetSampleCount()
	s.sumSeconds += after.GetSampleSum() - before.GetSampleSum()
	for _, bucket := range after.GetBucket() {
		s.cumulativeCounts[bucket.GetUpperBound()] += bucket.GetCumulativeCount()
	}
	for _, bucket := range before.GetBucket() {
		s.cumulativeCounts[bucket.GetUpperBound()] -= bucket.GetCumulativeCount()
	}
	s.MeanMs, s.P50Ms, s.P99Ms = 1000*s.sumSeconds/float64(s.Count), s.computeQuantileMs(0.5), s.computeQuantileMs(0.99)
	if maxMs := s.computeQuantileMs(1); maxMs > s.MaxMs {
		s.MaxMs, s.MaxNode = maxMs, nodeName
	}
}

// computeQuantileMs returns the largest bound for a quantile that lies beyond all buckets.
func (s *StageReport) computeQuantileMs(quantile float64) float64 {
	rank, lowerBound, lowerCount := quantile*float64(s.Count), 0.0, 0.0
	for _, bound := range slices.Sorted(maps.Keys(s.cumulativeCounts)) {
		count := float64(s.cumulativeCounts[bound])
		if count >= rank {
			return 1000 * (lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount))
		}
		lowerBound, lowerCount = bound, count
	}
	return 1000 * lowerBound
}

// WriteTables writes the report for a terminal. Counters and gauges are included if verbose.
func (r Report) WriteTables(output io.Writer, verbose bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	roles := slices.Sorted(maps.Keys(r))
	fmt.Fprintln(table, "role\tnodes\tdown\tcores\tbusiest\tmax MiB")
	for _, role := range roles {
		report := r[role]
		fmt.Fprintf(table, "%s\t%d\t%d\t%.2f\t%.2f\t%.0f\n", role, report.NodeCount, report.DownCount, report.Cores, report.MaxCores, report.MaxMemoryMiB)
	}
	r.writeMemoryTimeline(table, roles)
	fmt.Fprintln(table, "\nrole\tstage\tcount\tmean ms\tp50 ms\tp99 ms\tmax ms\ton node")
	for _, role := range roles {
		for _, name := range slices.Sorted(maps.Keys(r[role].Stages)) {
			stage := r[role].Stages[name]
			fmt.Fprintf(table, "%s\t%s\t%d\t%.1f\t%.1f\t%.1f\t%.0f\t%s\n", role, name, stage.Count, stage.MeanMs, stage.P50Ms, stage.P99Ms, stage.MaxMs, stage.MaxNode)
		}
	}
	if verbose {
		fmt.Fprintln(table, "\nrole\tcounter (sum per second) or gauge (maximum)\tvalue")
		for _, role := range roles {
			for _, values := range []map[string]float64{r[role].Rates, r[role].Gauges} {
				for _, name := range slices.Sorted(maps.Keys(values)) {
					fmt.Fprintf(table, "%s\t%s\t%.2f\n", role, name, values[name])
				}
			}
		}
	}
	return table.Flush()
}

// writeMemoryTimeline writes a row for each scrape, if there were any between the first and the last.
func (r Report) writeMemoryTimeline(table io.Writer, roles []peer.Role) {
	if len(roles) == 0 || len(r[roles[0]].MemoryTimeline) <= minScrapeCount {
		return
	}
	fmt.Fprint(table, "\nsecond")
	for _, role := range roles {
		fmt.Fprintf(table, "\t%s MiB", role)
	}
	for index, entry := range r[roles[0]].MemoryTimeline {
		fmt.Fprintf(table, "\n%.1f", entry.Seconds)
		for _, role := range roles {
			fmt.Fprintf(table, "\t%.0f", r[role].MemoryTimeline[index].MaxMiB)
		}
	}
	fmt.Fprintln(table)
}
