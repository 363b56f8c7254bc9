package client

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestSilenceDetector(t *testing.T) {
	const timeout, latency = 1100 * time.Millisecond, 10 * time.Millisecond
	for name, test := range map[string]struct {
		latency, requestInterval time.Duration
		// messageInterval is the number of requests between messages, or 0 for no messages.
		requestCount, messageInterval int
		expectedSilent                bool
	}{
		"dead gateway":           {latency, 5 * time.Millisecond, 120, 0, true},
		"short pause":            {latency, 5 * time.Millisecond, 100, 0, false},
		"keep-alives only":       {latency, 5 * time.Millisecond, 1000, 100, false},
		"busy gateway":           {400 * time.Millisecond, 5 * time.Millisecond, 200, 0, false},
		"paused client":          {latency, time.Second, 5, 0, false},
		"no acknowledgement yet": {0, 5 * time.Millisecond, 200, 0, false},
	} {
		var detector silenceDetector
		now := time.Unix(1e9, 0)
		ctx := detector.recordRequest(t.Context(), now, timeout)
		detector.recordMessage(test.latency)
		for index := range test.requestCount {
			now = now.Add(test.requestInterval)
			if detector.recordRequest(t.Context(), now, timeout); test.messageInterval != 0 && index%test.messageInterval == 0 {
				detector.recordMessage(0)
			}
		}
		if isSilent := errors.Is(context.Cause(ctx), errSilent); isSilent != test.expectedSilent {
			t.Errorf("%s: isSilent=%t, expected %t", name, isSilent, test.expectedSilent)
		}
		if err := detector.recordRequest(t.Context(), now, timeout).Err(); err != nil {
			t.Errorf("%s: the next stream has error %v, expected none", name, err)
		}
	}
}
