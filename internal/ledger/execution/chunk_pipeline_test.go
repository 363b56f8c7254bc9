package execution_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const pipelineBlockSize, pipelineBalance = 1000, 100_000

// newSpeculatedCluster returns a cluster that has speculated on blockCount blocks of w.
func newSpeculatedCluster(t *testing.T, w workload, blockCount uint64) (*scenario, *cluster) {
	parameters := protocol.GetDefaultParameters()
	parameters.Work = 1
	s := &scenario{committee: newCommittee(parameters), accountCount: 10_000, balance: pipelineBalance}
	c, g := newCluster(t, s, 1, 1), newTraffic(s.committee, uint64(s.accountCount), 0)
	for height := range blockCount {
		s.blocks = append(s.blocks, g.generateBlock(w, height+1, pipelineBlockSize, 100))
		c.speculateBlock(s.blocks[height])
		c.world.RunFor(100 * time.Millisecond)
	}
	return s, c
}

// overspending ends each block with two transfers of which the sender can afford one. Both succeed in speculation.
var overspending = workload{makeOperation: func(g *traffic) (uint64, market.Operation) {
	if g.index%pipelineBlockSize < pipelineBlockSize-2 {
		return g.index, market.Operation{Kind: market.Transfer, To: g.index + 5000, Amount: 1}
	}
	return g.index | 1, market.Operation{Kind: market.Transfer, Amount: pipelineBalance * 2 / 3}
}}

func TestMispredictionRevertsAppliedChunksOfOneBlock(t *testing.T) {
	s, c := newSpeculatedCluster(t, overspending, 3)
	for index, expected := range s.executeBlocks(t) {
		actual := c.executeBlock(t, s.blocks[index])
		require.Equal(t, wire.Encode(&expected.Executed), wire.Encode(&actual.Executed))
		require.Equal(t, expected.ChunkData, actual.ChunkData)
	}
	require.EqualValues(t, 3, getMetric(t, c.executor.Metrics(), "remint_execution_reruns_total"))
	require.EqualValues(t, 1, getMetric(t, c.executor.Metrics(), "remint_execution_reverted_blocks_total"))
}

func TestAbortAfterRevertLeavesParentState(t *testing.T) {
	s, c := newSpeculatedCluster(t, overspending, 1)
	isDone, next := false, s.blocks[0]
	c.engine.Execute(c.parent, next.block, nil, next.batches, func(output *execution.Output) {
		require.Nil(t, output)
		isDone = true
	})
	isReverted := func() bool { return getMetric(t, c.executor.Metrics(), "remint_execution_reverted_blocks_total") == 1 }
	require.True(t, c.world.RunUntil(isReverted, time.Second))
	c.engine.AbortExecution()
	require.True(t, c.world.RunUntil(func() bool { return isDone }, time.Second))
	s.newReference(t).checkOutput(t, next, c.executeBlock(t, next))
}

// Each block is prepared before its parent is executed, as behind a backlog.
func TestPreparedBlocksEqualExecuteBlock(t *testing.T) {
	for _, w := range workloads {
		t.Run(w.name, func(t *testing.T) {
			s, c := newSpeculatedCluster(t, w, 3)
			for index, expected := range s.executeBlocks(t) {
				var actual *execution.Output
				c.engine.Execute(c.parent, s.blocks[index].block, nil, s.blocks[index].batches, func(output *execution.Output) { actual = output })
				if index+1 < len(s.blocks) {
					c.engine.PrepareBlock(s.blocks[index+1].block, nil, s.blocks[index+1].batches)
				}
				require.True(t, c.world.RunUntil(func() bool { return actual != nil }, time.Minute))
				c.parent = actual.Executed.Result.Header
				require.Equal(t, wire.Encode(&expected.Executed), wire.Encode(&actual.Executed))
				require.Equal(t, expected.ChunkData, actual.ChunkData)
				for chunkIndex := range actual.Executed.Effects {
					require.Equal(t, wire.Encode(&expected.Executed.Effects[chunkIndex]), actual.Executed.EncodedEffects[chunkIndex])
				}
			}
			require.EqualValues(t, 2, getMetric(t, c.executor.Metrics(), "remint_execution_overlapped_blocks_total"))
		})
	}
}
