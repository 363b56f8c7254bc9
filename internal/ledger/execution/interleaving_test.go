package execution_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/host"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// blockAttempt is one execution of a block.
type blockAttempt struct {
	testBlock
	voided       bitmap.Bitmap
	parent       protocol.ResultHeader
	output       *execution.Output
	isRolledBack bool
}

// interleaving executes the blocks of a scenario with random voids, aborts, rollbacks and prepared children that are not executed.
type interleaving struct {
	*scenario
	random     *rand.Rand
	env        node.Env
	state      *lockedState
	engine     *execution.Engine
	applied    []*blockAttempt
	onFinished func()
}

func (v *interleaving) startBlocks(t *testing.T, env node.Env) {
	v.env, v.state = env, &lockedState{trie: buildGenesis(t, v.accountCount, v.balance)}
	v.engine = execution.NewEngine(env, execution.Config{Application: v.getApplication(), Committee: v.committee, State: v.state, CoreCount: 2})
	for _, next := range v.blocks {
		for index := range next.batches {
			if v.random.IntN(16) > 0 {
				v.engine.Speculate(&next.batches[index])
			}
		}
	}
	env.After(time.Duration(v.random.IntN(20))*time.Millisecond, func() {
		v.executeAttempt(v.drawAttempt(0), protocol.ResultHeader{StateRoot: v.state.trie.Root()})
	})
}

// drawAttempt returns the block at index, sometimes without its first batch, or nil after the last block.
func (v *interleaving) drawAttempt(index uint64) *blockAttempt {
	if index == uint64(len(v.blocks)) {
		return nil
	}
	attempt := &blockAttempt{testBlock: v.blocks[index]}
	if len(attempt.batches) > 0 && v.random.IntN(4) == 0 {
		attempt.voided, attempt.batches = bitmap.New(0), attempt.batches[1:]
	}
	return attempt
}

func (v *interleaving) executeAttempt(attempt *blockAttempt, parent protocol.ResultHeader) {
	if attempt == nil {
		v.onFinished()
		return
	}
	height := attempt.block.Header.Height
	child, isDone := v.drawAttempt(height), false
	v.engine.Execute(parent, attempt.block, attempt.voided, attempt.batches, func(output *execution.Output) {
		if isDone = true; output == nil {
			v.executeAttempt(v.drawAttempt(height-1), parent)
			return
		}
		attempt.parent, attempt.output, attempt.isRolledBack = parent, output, v.random.IntN(5) == 0
		if v.applied = append(v.applied, attempt); attempt.isRolledBack {
			v.replaceAttempt(attempt, child)
			return
		}
		if v.random.IntN(5) == 0 {
			child = v.drawAttempt(height)
		}
		v.executeAttempt(child, output.Executed.Result.Header)
	})
	if child != nil && v.random.IntN(4) > 0 {
		v.engine.PrepareBlock(child.block, child.voided, child.batches)
	}
	if v.random.IntN(4) == 0 {
		v.env.After(time.Duration(v.random.IntN(2000))*time.Microsecond, func() {
			if !isDone {
				v.engine.AbortExecution()
			}
		})
	}
}

// replaceAttempt rolls back attempt. Its replacement is executed, or applied without the engine as in a catch-up. The engine
// then still has child, which it has committed on attempt.
func (v *interleaving) replaceAttempt(attempt, child *blockAttempt) {
	next, isPulled := v.drawAttempt(attempt.parent.Height), v.random.IntN(2) == 0
	v.env.Go(func() {
		if v.state.Advance(attempt.revertWrites); isPulled {
			v.state.Advance(func(trie *state.Trie) *protocol.ExecutedBlock {
				next.parent, next.output = attempt.parent, v.executeSequentially(trie, &attempt.parent, next)
				return nil
			})
		}
	}, func() {
		if !isPulled {
			v.executeAttempt(next, attempt.parent)
			return
		}
		v.applied = append(v.applied, next)
		v.executeAttempt(child, next.output.Executed.Result.Header)
	})
}

func (v *interleaving) executeSequentially(trie *state.Trie, parent *protocol.ResultHeader, attempt *blockAttempt) *execution.Output {
	return execution.ExecuteBlock(v.getApplication(), v.committee, trie, parent, attempt.block, attempt.voided, attempt.batches)
}

func (a *blockAttempt) revertWrites(trie *state.Trie) *protocol.ExecutedBlock {
	for _, effects := range slices.Backward(a.output.Executed.Effects) {
		for _, write := range effects.Writes {
			trie.Update([]state.Entry{{Key: write.Key, Leaf: write.Old}})
		}
	}
	return nil
}

func (v *interleaving) checkOutputs(t *testing.T) {
	trie := buildGenesis(t, v.accountCount, v.balance)
	for _, attempt := range v.applied {
		expected := v.executeSequentially(trie, &attempt.parent, attempt)
		require.Equal(t, wire.Encode(&expected.Executed), wire.Encode(&attempt.output.Executed), "height=%d", attempt.block.Header.Height)
		require.Equal(t, expected.ChunkData, attempt.output.ChunkData)
		if attempt.isRolledBack {
			attempt.revertWrites(trie)
		}
	}
	require.Equal(t, trie.Root(), v.state.trie.Root())
}

// generateMigrationScenario has a migration that ends in the second of three blocks.
func generateMigrationScenario(seed uint64) *scenario {
	s := generateRegisterScenario(seed)
	s.application, s.accountCount, s.committee = itemCounter{}, 200, makeUpgradedCommittee(s.committee)
	return s
}

// testInterleavings calls run for each seed. run returns after the last block, with the number of overlapped blocks.
func testInterleavings(t *testing.T, run func(t *testing.T, v *interleaving, seed uint64) float64) {
	generators, overlappedCount := []func(uint64) *scenario{generateScenario, generateOrderScenario, generateRegisterScenario, generateMigrationScenario}, 0.0
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			v := &interleaving{scenario: generators[seed%4](seed / 4), random: rand.New(rand.NewPCG(seed, 1))}
			v.committee.Parameters.Work = 2
			overlappedCount += run(t, v, seed)
			v.checkOutputs(t)
		})
	}
	require.Positive(t, overlappedCount)
}

func TestInterleavedBlocksEqualExecuteBlock(t *testing.T) {
	testInterleavings(t, func(t *testing.T, v *interleaving, seed uint64) float64 {
		world, isFinished := simulation.NewWorld(seed, simulation.Options{}), false
		executor := world.AddNode(peer.ID{Role: peer.Executor}, nil)
		v.onFinished = func() { isFinished = true }
		v.startBlocks(t, executor.Env())
		require.True(t, world.RunUntil(func() bool { return isFinished }, time.Minute))
		return getMetric(t, executor.Metrics(), "remint_execution_overlapped_blocks_total")
	})
}

// The simulator runs one Env.Go at a time, so only this test shows the race detector a child that overlaps its parent.
func TestConcurrentBlocksEqualExecuteBlock(t *testing.T) {
	testInterleavings(t, func(t *testing.T, v *interleaving, _ uint64) float64 {
		ctx, cancel := context.WithCancel(t.Context())
		v.onFinished = cancel
		config := host.Config{
			Self: peer.ID{Role: peer.Executor}, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ChainID: [32]byte{1},
			Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		}
		require.NoError(t, host.Run(ctx, config, func(env node.Env) error {
			v.startBlocks(t, env)
			return nil
		}))
		return getMetric(t, config.Registry, "remint_execution_overlapped_blocks_total")
	})
}
