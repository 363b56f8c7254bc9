package monitor

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
)

// Snapshot is the metrics of a node in this process, such as a simulated one.
type Snapshot struct{ sample *sample }

// TakeSnapshot reads registry at now, when the node has used cpuTime.
func TakeSnapshot(registry prometheus.Gatherer, now time.Time, cpuTime time.Duration) (Snapshot, error) {
	families, err := registry.Gather()
	if err != nil {
		return Snapshot{}, fmt.Errorf("gather metrics: %w", err)
	}
	taken := newSample(now)
	taken.counters[cpuMetric] = cpuTime.Seconds()
	for _, family := range families {
		taken.addFamily(family)
	}
	return Snapshot{taken}, nil
}

// AddSnapshots adds a node of role to r. It counts as down if either snapshot is zero.
func (r Report) AddSnapshots(role peer.Role, before, after Snapshot) {
	if r[role] == nil {
		r[role] = newRoleReport()
	}
	r[role].addNode(before.sample, after.sample)
}
