//go:build byzantine && fakecrypto

package consensus

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/simulation"
)

const (
	// maxFinalizationGap bounds the virtual time between two finalized blocks while the honest nodes are connected.
	maxFinalizationGap = 20 * time.Second
	maxBacklogBatches  = 100
)

var (
	firstRandomSeed = flag.Uint64("first-seed", 1, "first seed of TestProgressIsBoundedWithRandomNodes")
	randomSeedCount = flag.Uint64("seed-count", 6, "number of seeds of TestProgressIsBoundedWithRandomNodes")
)

// measureFinalizationGap runs a load for duration, and then until the next block. It returns the longest time without a finalized block.
func (n *network) measureFinalizationGap(interval, duration time.Duration) (maxGap time.Duration) {
	startedAt, finalizedAt, height := n.Now(), n.Now(), n.tipHeight
	for finalizedAt.Sub(startedAt) < duration && maxGap <= maxFinalizationGap {
		if interval > 0 && len(n.orderedAt)+maxBacklogBatches > int(n.batchNumber) {
			n.submitBatch()
		}
		n.RunFor(max(interval, 20*time.Millisecond))
		if maxGap = max(maxGap, n.Now().Sub(finalizedAt)); n.tipHeight > height {
			finalizedAt, height = n.Now(), n.tipHeight
		}
	}
	return maxGap
}

// Of n nodes, f choose their messages at random throughout. Nothing is sealed, so a small window leaves a backlog. The times are virtual.
func TestProgressIsBoundedWithRandomNodes(t *testing.T) {
	t.Parallel()
	for seed := *firstRandomSeed; seed < *firstRandomSeed+*randomSeedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			faultyCount := []int{1, 1, 2, 1, 2, 1, 3}[seed%7]
			delay := []time.Duration{time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond}[seed%3]
			n := newNetwork(t, seed, networkOptions{
				size: makeSize(3*faultyCount + 1), faultyCount: faultyCount, hasLinkState: true,
				simulation: simulation.Options{Network: simulation.Network{Delay: delay, Jitter: delay / 2}},
				configure: func(parameters *protocol.Parameters) {
					if seed%2 == 0 {
						parameters.WindowTransactions = 32 * 64
					}
				},
				startFaulty: makeFaultyStart(RandomMessages),
			})
			var maxGap time.Duration
			for range 5 {
				loadInterval := time.Duration(n.Random().IntN(3)) * 40 * time.Millisecond
				maxGap = max(maxGap, n.measureFinalizationGap(loadInterval, 4*time.Second))
				require.LessOrEqual(t, maxGap, maxFinalizationGap)
				n.interruptNetwork()
			}
			t.Logf("seed %d: longest gap %d ms", seed, maxGap.Milliseconds())
		})
	}
}

// interruptNetwork partitions the nodes for a time, or restarts them, which ends the penalties of the faulty ones.
func (n *network) interruptNetwork() {
	random := n.Random()
	var sides [2][]*simulation.Node
	for _, machine := range n.machines {
		side := random.IntN(len(sides))
		sides[side] = append(sides[side], machine)
	}
	switch random.IntN(4) {
	case 0:
		n.Partition(sides[:]...)
	case 1:
		n.PartitionOneWay(sides[0], sides[1])
	default:
		for _, machine := range n.machines {
			machine.Restart()
		}
		return
	}
	n.RunFor(time.Duration(random.IntN(3000)) * time.Millisecond)
	n.Heal()
}
