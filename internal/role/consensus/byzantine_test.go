//go:build byzantine

package consensus

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

func makeFaultyStart(behavior string) func(node.Env, Config) error {
	return func(env node.Env, config Config) error { return StartByzantine(env, config, behavior) }
}

func TestProgressWithByzantineNodes(t *testing.T) {
	for _, behavior := range Behaviors {
		t.Run(behavior, func(t *testing.T) {
			forEachSeed(t, 2, func(t *testing.T, seed uint64) {
				n := newNetwork(t, seed, networkOptions{
					size: makeSize(1 + 3*int(seed)), faultyCount: int(seed), startFaulty: makeFaultyStart(behavior),
					simulation: simulation.Options{Network: healthyNetwork},
				})
				n.runLoad(loadInterval, 2*time.Second)
				n.SetNetwork(lossyNetwork)
				n.runLoad(loadInterval, 2*time.Second)
				n.SetNetwork(healthyNetwork)
				n.requireProgress()
				families, err := n.machines[0].Metrics().Gather()
				for _, family := range families {
					if family.GetName() == "remint_byzantine_faults_total" && family.GetMetric()[0].GetCounter().GetValue() > 0 {
						return
					}
				}
				t.Fatalf("node 0 reported no fault; error: %v", err)
			})
		})
	}
}

func BenchmarkByzantineNodes(b *testing.B) {
	for _, behavior := range Behaviors {
		b.Run(behavior, func(b *testing.B) {
			options := networkOptions{size: makeSize(referenceSize.Consensus), faultyCount: 21, startFaulty: makeFaultyStart(behavior)}
			measureOrdering(b, options, 12*time.Second, func(*network) {})
		})
	}
}
