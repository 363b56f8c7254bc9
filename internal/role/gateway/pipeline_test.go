package gateway

import (
	"testing"
	"time"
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
