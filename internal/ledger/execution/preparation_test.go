package execution_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/wire"
)

// executeWithChild is executeBlock, with a PrepareBlock of child after the start.
func (c *cluster) executeWithChild(t reporter, next, child testBlock) (output *execution.Output) {
	c.world.After(0, func() { c.engine.PrepareBlock(child.block, nil, child.batches) })
	return c.executeBlock(t, next)
}

// Few accounts make each block depend on the writes and the mispredictions of its parent.
func TestOverlappedBlocksEqualSequentialExecution(t *testing.T) {
	overlappedCount := 0.0
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		s := generateScenario(seed)
		c := newCluster(t, s, seed, 1)
		for _, next := range s.blocks {
			c.speculateBlock(next)
			c.world.RunFor(time.Duration(rapid.SampledFrom([]int{0, 100, 100}).Draw(t, "speculationMs")) * time.Millisecond)
		}
		for index, expected := range s.executeBlocks(t) {
			actual := c.executeWithChild(t, s.blocks[index], s.blocks[(index+1)%len(s.blocks)])
			if !bytes.Equal(wire.Encode(&actual.Executed), wire.Encode(&expected.Executed)) {
				t.Fatalf("height=%d: the output differs from that of ExecuteBlock", index+1)
			}
			c.world.RunFor(time.Duration(c.world.Random().IntN(2)) * time.Millisecond)
		}
		overlappedCount += getMetric(t, c.executor.Metrics(), "remint_execution_overlapped_blocks_total")
	})
	require.Positive(t, overlappedCount)
}

func TestEarlyCommitOnAbortedParentIsDiscarded(t *testing.T) {
	s, c := newSpeculatedCluster(t, workloads[2], 2)
	parent, child, isDone := s.blocks[0], s.blocks[1], false
	c.engine.Execute(c.parent, parent.block, nil, parent.batches, func(output *execution.Output) {
		require.Nil(t, output)
		isDone = true
	})
	c.engine.PrepareBlock(child.block, nil, child.batches)
	isOverlapping := func() bool {
		return getMetric(t, c.executor.Metrics(), "remint_execution_overlapped_blocks_total") == 1
	}
	require.True(t, c.world.RunUntil(isOverlapping, time.Second))
	c.engine.AbortExecution()
	require.True(t, c.world.RunUntil(func() bool { return isDone }, time.Second))
	c.world.RunFor(time.Second)
	s.newReference(t).checkOutput(t, child, c.executeBlock(t, child))
}
