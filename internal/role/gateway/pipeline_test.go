package gateway

import (
	"testing"
	"time"

	prometheusmodel "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

func TestPipelineWindowRestartsAfterAPause(t *testing.T) {
	var monitor pipelineMonitor
	for _, step := range []struct{ second, expectedStart int64 }{
		{0, 0}, {1, 0}, {5, 0}, {9, 0}, {10, 5}, {600, 10}, {601, 600}, {605, 600}, {610, 605},
	} {
		monitor.advanceWindow(&pipelineSample{takenAt: time.Unix(step.second, 0)})
		if start := monitor.windowStart.takenAt.Unix(); start != step.expectedStart {
			t.Errorf("the window at second %d starts at %d, expected %d", step.second, start, step.expectedStart)
		}
	}
}

func TestPipelineCountsARestartedSeriesFromZero(t *testing.T) {
	takeSample := func(createdSecond int64, count uint64) *pipelineSample {
		created := timestamppb.New(time.Unix(createdSecond, 0))
		histogram := &prometheusmodel.Histogram{
			SampleCount: &count, CreatedTimestamp: created, Bucket: []*prometheusmodel.Bucket{{CumulativeCount: &count, UpperBound: new(1.0)}},
		}
		return &pipelineSample{status: &remintv1.GetStatusResponse{}, series: map[string]map[string]*prometheusmodel.Metric{
			stageMetric:   {pipelineStages[0]: {Histogram: histogram}},
			refusedMetric: {"expired": {Counter: &prometheusmodel.Counter{Value: new(float64(count)), CreatedTimestamp: created}}},
		}}
	}
	for later, expected := range map[*pipelineSample]uint64{takeSample(1, 60): 10, takeSample(2, 3): 3, takeSample(2, 60): 60} {
		response := compareSamples(takeSample(1, 50), later)
		require.Equal(t, expected, response.Stages[0].SampleCount)
		require.Equal(t, expected, response.Refusals[0].Count)
	}
}
