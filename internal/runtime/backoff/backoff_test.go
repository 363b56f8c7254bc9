package backoff

import (
	"testing"
	"time"
)

func TestDelayDoublesToTheLimitWithoutOverflow(t *testing.T) {
	const base, limit = 150 * time.Millisecond, time.Second
	delays := []time.Duration{base, 2 * base, 4 * base, limit}
	var doubled time.Duration
	for retryCount := range 200 {
		expected := delays[min(retryCount, len(delays)-1)]
		doubled = DoubleDelay(doubled, base, limit)
		if computed := ComputeDelay(base, retryCount, limit); computed != expected || doubled != expected {
			t.Fatalf("retryCount=%d: ComputeDelay=%s and DoubleDelay=%s, expected %s", retryCount, computed, doubled, expected)
		}
	}
}
