package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	prometheusmodel "github.com/prometheus/client_model/go"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

const (
	// pipelineInterval is the lifetime of a response. Its window starts at a sample that is replaced
	// every pipelineWindow.
	pipelineInterval = time.Second
	pipelineWindow   = 5 * time.Second
)

// pipelineStages lists the gateway's stage timers in the order of a transaction's path.
var pipelineStages = []string{"arrival_to_screened", "arrival_to_batch", "arrival_to_ordered", "ordered_to_sealed", "arrival_to_receipt"}

// pipelineSample is the totals at one time.
type pipelineSample struct {
	takenAt time.Time
	status  *remintv1.GetStatusResponse
	// series holds the metrics by name and by the value of their one label.
	series map[string]map[string]*prometheusmodel.Metric
}

// pipelineMonitor samples on demand, so it costs nothing while no client asks.
type pipelineMonitor struct {
	mutex                  sync.Mutex
	windowStart, nextStart *pipelineSample
	response               *remintv1.GetPipelineResponse
	respondedAt            time.Time
}

// SamplePipeline answers GetPipeline. getIndexedHeight returns the height that the storefront's lists include.
func (b Backend) SamplePipeline(
	ctx context.Context, getIndexedHeight func() uint64,
) (*connect.Response[remintv1.GetPipelineResponse], error) {
	s := b.service
	m := &s.pipeline
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.respondedAt) < pipelineInterval {
		return connect.NewResponse(m.response), nil
	}
	sample, err := s.takePipelineSample(ctx)
	if err != nil {
		return nil, err
	}
	m.advanceWindow(sample)
	m.response, m.respondedAt = compareSamples(m.windowStart, sample), time.Now()
	m.response.IndexedHeight = min(getIndexedHeight(), m.response.SealedHeight)
	return connect.NewResponse(m.response), nil
}

// advanceWindow moves the start of the window that ends at sample. After a pause in the requests, only
// the first response covers the pause, so that a client that polls rarely still gets an average.
func (m *pipelineMonitor) advanceWindow(sample *pipelineSample) {
	switch {
	case m.nextStart == nil:
		m.windowStart, m.nextStart = sample, sample
	case sample.takenAt.Sub(m.nextStart.takenAt) >= pipelineWindow:
		m.windowStart, m.nextStart = m.nextStart, sample
	case m.nextStart.takenAt.Sub(m.windowStart.takenAt) > 2*pipelineWindow:
		m.windowStart = m.nextStart
	}
}

func (s *service) takePipelineSample(ctx context.Context) (*pipelineSample, error) {
	status, err := s.GetStatus(ctx, nil)
	if err != nil {
		return nil, err
	}
	sample := &pipelineSample{takenAt: s.gateway.env.Now(), status: status.Msg, series: map[string]map[string]*prometheusmodel.Metric{}}
	families, err := s.gateway.metrics.gatherer.Gather()
	for _, family := range families {
		series := map[string]*prometheusmodel.Metric{}
		for _, metric := range family.Metric {
			var label string
			if len(metric.Label) > 0 {
				label = metric.Label[0].GetValue()
			}
			series[strings.TrimPrefix(label, "gateway_")] = metric
		}
		sample.series[family.GetName()] = series
	}
	return sample, err
}

func (p *pipelineSample) getCount(name, label string) uint64 {
	return uint64(p.series[name][label].GetCounter().GetValue())
}

// dropRestartedSeries returns p without the series that were created again before later, as some are in each epoch.
func (p *pipelineSample) dropRestartedSeries(later *pipelineSample) *pipelineSample {
	getCreationTime := func(metric *prometheusmodel.Metric) time.Time {
		return cmp.Or(metric.GetCounter().GetCreatedTimestamp(), metric.GetHistogram().GetCreatedTimestamp()).AsTime()
	}
	kept := &pipelineSample{takenAt: p.takenAt, status: p.status, series: map[string]map[string]*prometheusmodel.Metric{}}
	for name, series := range p.series {
		kept.series[name] = maps.Clone(series)
		maps.DeleteFunc(kept.series[name], func(label string, metric *prometheusmodel.Metric) bool {
			return !getCreationTime(metric).Equal(getCreationTime(later.series[name][label]))
		})
	}
	return kept
}

func compareSamples(start, end *pipelineSample) *remintv1.GetPipelineResponse {
	start = start.dropRestartedSeries(end)
	window := end.takenAt.Sub(start.takenAt)
	computeRate := func(startCount, endCount uint64) float64 {
		return float64(max(endCount, startCount)-startCount) / max(window, time.Millisecond).Seconds()
	}
	response := &remintv1.GetPipelineResponse{
		WindowMs: uint64(max(window.Milliseconds(), 0)), OrderedHeight: end.status.OrderedHeight, SealedHeight: end.status.SealedHeight,
		OrderedTransactions: end.status.OrderedTransactions, SealedTransactions: end.status.SealedTransactions,
		OrderedPerSecond:   computeRate(start.status.OrderedTransactions, end.status.OrderedTransactions),
		SealedPerSecond:    computeRate(start.status.SealedTransactions, end.status.SealedTransactions),
		SubmittedPerSecond: computeRate(start.getCount(submittedMetric, ""), end.getCount(submittedMetric, "")),
		InFlight:           uint64(end.series[inFlightMetric][""].GetGauge().GetValue()),
		InFlightLimit:      uint64(end.series[inFlightLimitMetric][""].GetGauge().GetValue()),
	}
	for _, stage := range pipelineStages {
		response.Stages = append(response.Stages, compareHistograms(stage, start.series[stageMetric][stage].GetHistogram(), end.series[stageMetric][stage].GetHistogram()))
	}
	for _, code := range slices.Sorted(maps.Keys(end.series[refusedMetric])) {
		totalCount := end.getCount(refusedMetric, code)
		response.Refusals = append(response.Refusals, &remintv1.RefusalCount{Code: code, Count: totalCount - start.getCount(refusedMetric, code), TotalCount: totalCount})
	}
	return response
}

func compareHistograms(stage string, start, end *prometheusmodel.Histogram) *remintv1.StageWait {
	wait := &remintv1.StageWait{Stage: stage, SampleCount: end.GetSampleCount() - start.GetSampleCount()}
	if wait.SampleCount == 0 {
		return wait
	}
	findQuantile := func(quantile float64) (boundMs float64) {
		for offset, bucket := range end.Bucket {
			boundMs = 1000 * bucket.GetUpperBound()
			count := bucket.GetCumulativeCount()
			if start != nil {
				count -= start.Bucket[offset].GetCumulativeCount()
			}
			if float64(count) >= quantile*float64(wait.SampleCount) {
				break
			}
		}
		return boundMs
	}
	wait.MeanMs = 1000 * (end.GetSampleSum() - start.GetSampleSum()) / float64(wait.SampleCount)
	wait.P50Ms, wait.P99Ms = findQuantile(0.5), findQuantile(0.99)
	return wait
}
