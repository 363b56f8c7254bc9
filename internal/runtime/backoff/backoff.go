// Package backoff computes exponential delays. It has no clock and no random source, so callers add
// jitter from their own, and a simulation stays deterministic.
package backoff

import "time"

// ComputeDelay returns base doubled retryCount times, and at most limit. No argument may be negative.
func ComputeDelay(base time.Duration, retryCount int, limit time.Duration) time.Duration {
	if base > limit>>retryCount {
		return limit
	}
	return base << retryCount
}

// DoubleDelay returns twice previous, and at least base and at most limit. previous is 0 at first.
func DoubleDelay(previous, base, limit time.Duration) time.Duration {
	return min(max(2*previous, base), limit)
}
