//go:build byzantine

package node

import (
	"math/bits"
	"sync/atomic"
)

// NewFaultReporter returns the function that a Byzantine node calls each time it misbehaves, so
// that a test can assert that the fault happened. The function is safe for concurrent use.
func NewFaultReporter(env Env, behavior string) func() {
	counter := NewCounter(env, "remint_byzantine_faults_total", "Faults that this test node injected.")
	var faultCount atomic.Uint64
	return func() {
		counter.Inc()
		if count := faultCount.Add(1); bits.OnesCount64(count) == 1 {
			env.Logger().Warn("byzantine fault injected", "behavior", behavior, "count", count)
		}
	}
}
