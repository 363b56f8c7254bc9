package execution_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/worker"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// cluster is a simulated engine with its workers.
type cluster struct {
	world    *simulation.World
	executor *simulation.Node
	workers  []*simulation.Node
	engine   *execution.Engine
	parent   protocol.ResultHeader
}

func newCluster(t reporter, s *scenario, seed uint64, workerCount int) *cluster {
	c := &cluster{world: simulation.NewWorld(seed, simulation.Options{})}
	trie := buildGenesis(t, s.accountCount, s.balance)
	c.parent.StateRoot = trie.Root()
	config := execution.Config{Application: s.getApplication(), Committee: s.committee, State: &lockedState{trie: trie}, CoreCount: 1}
	for index := range workerCount {
		id := peer.ID{Role: peer.Worker, Index: index}
		config.Workers, c.workers = append(config.Workers, id), append(c.workers, c.world.AddNode(id, func(env node.Env) error {
			_, err := worker.Start(env, worker.Config{Application: cmp.Or(s.workerApplication, s.getApplication()), Committee: s.committee, CoreCount: 2})
			return err
		}))
	}
	c.executor = c.world.AddNode(peer.ID{Role: peer.Executor}, nil)
	c.engine = execution.NewEngine(c.executor.Env(), config)
	c.world.RunFor(50 * time.Millisecond)
	return c
}

func (c *cluster) executeBlock(t reporter, next testBlock) (output *execution.Output) {
	isDone := false
	c.engine.Execute(c.parent, next.block, nil, next.batches, func(result *execution.Output) { output, isDone = result, true })
	if !c.world.RunUntil(func() bool { return isDone }, time.Minute) {
		t.Fatalf("block %d did not finish within the timeout", next.block.Header.Height)
	}
	if output != nil {
		c.parent = output.Executed.Result.Header
	}
	return output
}

func (c *cluster) speculateBlock(next testBlock) {
	for index := range next.batches {
		c.engine.Speculate(&next.batches[index])
	}
}

// scheduleFaults crashes, restarts, pauses and resumes workers at random times.
func (c *cluster) scheduleFaults() {
	random := c.world.Random()
	faults := []func(*simulation.Node){(*simulation.Node).Crash, (*simulation.Node).Restart, (*simulation.Node).Pause, (*simulation.Node).Resume}
	for range 4 * len(c.workers) {
		c.world.After(time.Duration(random.IntN(200))*time.Millisecond, func() {
			faults[random.IntN(len(faults))](c.workers[random.IntN(len(c.workers))])
		})
	}
}

func TestExecuteBlockEqualsSequentialExecution(t *testing.T) {
	seenCodes := map[protocol.Code]bool{}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := generateScenario(seed)
			reference := s.newReference(t)
			for index, output := range s.executeBlocks(t) {
				reference.checkOutput(t, s.blocks[index], output)
				for _, effects := range output.Executed.Effects {
					for _, outcome := range effects.Outcomes {
						seenCodes[outcome.Reason] = true
					}
				}
			}
		})
	}
	for code := range market.CodeOverMaxPrice + 1 {
		if !seenCodes[code] {
			t.Errorf("no scenario produced code %q", code)
		}
	}
}

func TestEngineEqualsSequentialExecution(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		s := generateScenario(seed)
		// The estimated cost of this work exceeds the local budget, so that reruns also go to workers.
		s.committee.Parameters.Work = rapid.SampledFrom([]uint64{2, 2, 2000}).Draw(t, "work")
		c := newCluster(t, s, seed, rapid.SampledFrom([]int{0, 1, 3}).Draw(t, "workerCount"))
		if rapid.Bool().Draw(t, "hasFaults") {
			c.world.SetNetwork(simulation.Network{Delay: time.Millisecond, Jitter: 20 * time.Millisecond, LossRate: 0.1, DuplicationRate: 0.1, ReorderRate: 0.1})
			c.scheduleFaults()
		}
		if rapid.Bool().Draw(t, "speculates") {
			for _, next := range s.blocks {
				for index := range next.batches {
					for range c.world.Random().IntN(3) {
						c.world.After(time.Duration(c.world.Random().IntN(60))*time.Millisecond, func() { c.engine.Speculate(&next.batches[index]) })
					}
				}
			}
			c.world.RunFor(time.Duration(rapid.IntRange(0, 100).Draw(t, "speculationMs")) * time.Millisecond)
		}
		reference := s.newReference(t)
		for index, expected := range s.executeBlocks(t) {
			if preparedIndex := index + c.world.Random().IntN(3) - 1; preparedIndex >= index && preparedIndex < len(s.blocks) {
				c.engine.PrepareBlock(s.blocks[preparedIndex].block, nil, s.blocks[preparedIndex].batches)
				c.world.RunFor(time.Duration(c.world.Random().IntN(3)) * time.Millisecond)
			}
			output := c.executeBlock(t, s.blocks[index])
			reference.checkOutput(t, s.blocks[index], output)
			if !bytes.Equal(wire.Encode(&output.Executed), wire.Encode(&expected.Executed)) {
				t.Fatalf("height=%d: the output differs from that of ExecuteBlock", index+1)
			}
		}
		c.world.RunFor(time.Minute)
		if byteCount := getMetric(t, c.executor.Metrics(), "remint_execution_speculation_bytes"); byteCount != 0 {
			t.Fatalf("speculation_bytes=%v after all deadlines, expected 0", byteCount)
		}
	})
}

func TestEngineRetriesJobsOfCrashedWorker(t *testing.T) {
	s := generateScenario(1)
	c := newCluster(t, s, 1, 1)
	c.workers[0].Crash()
	reference := s.newReference(t)
	for _, next := range s.blocks {
		c.speculateBlock(next)
		c.world.RunFor(10 * time.Millisecond)
		reference.checkOutput(t, next, c.executeBlock(t, next))
	}
	if getMetric(t, c.executor.Metrics(), "remint_execution_retried_jobs_total") == 0 {
		t.Error("retried_jobs_total=0, expected at least 1")
	}
	c.workers[0].Restart()
	c.world.RunFor(2 * time.Second)
	if count := getMetric(t, c.executor.Metrics(), "remint_execution_active_workers"); count != 1 {
		t.Errorf("active_workers=%v after the restart, expected 1", count)
	}
}

func TestEngineRefusesWrongParent(t *testing.T) {
	s := generateScenario(1)
	c := newCluster(t, s, 1, 0)
	c.parent.StateRoot[0] ^= 1
	if c.executeBlock(t, s.blocks[0]) != nil {
		t.Fatal("Execute returned an output for a parent with another StateRoot")
	}
	c.parent.StateRoot[0] ^= 1
	s.newReference(t).checkOutput(t, s.blocks[0], c.executeBlock(t, s.blocks[0]))
}

func FuzzWorkerMessages(f *testing.F) {
	s := generateScenario(1)
	c := newCluster(f, s, 1, 1)
	c.world.AddObserver(func(_, _ peer.ID, message node.Message) { f.Add(wire.Encode(message)) })
	c.speculateBlock(s.blocks[0])
	c.world.RunFor(time.Second)
	f.Fuzz(func(t *testing.T, data []byte) {
		if result := new(execution.JobResult); wire.Decode(data, result) == nil && !bytes.Equal(wire.Encode(result), data) {
			t.Fatalf("JobResult %x is not canonical", data)
		}
		if update := new(execution.EpochUpdate); wire.Decode(data, update) == nil && !bytes.Equal(wire.Encode(update), data) {
			t.Fatalf("EpochUpdate %x is not canonical", data)
		}
		var job execution.Job
		if wire.Decode(data, &job) != nil {
			return
		}
		world, isDone := simulation.NewWorld(1, simulation.Options{}), false
		execution.NewRunner(world.AddNode(peer.ID{Role: peer.Worker}, nil).Env(), market.Application{}, s.committee, 2).Submit(&job, func(*execution.JobResult) { isDone = true })
		if !world.RunUntil(func() bool { return isDone }, time.Minute) {
			t.Fatalf("Job %x was not answered", data)
		}
	})
}

// TestWorkloadsNeedFewRuns executes blocks that are large enough for a sharded working set, after
// speculation on all of them in block order.
func TestWorkloadsNeedFewRuns(t *testing.T) {
	const blockCount, blockSize = 4, 600
	for _, w := range workloads {
		t.Run(w.name, func(t *testing.T) {
			parameters := protocol.GetDefaultParameters()
			parameters.Work = 1
			s := &scenario{committee: newCommittee(parameters), accountCount: 1500, balance: 100_000}
			c, g, reference := newCluster(t, s, 1, 2), newTraffic(s.committee, uint64(s.accountCount), 0), s.newReference(t)
			for height := range uint64(blockCount) {
				next := g.generateBlock(w, height+1, blockSize, 60)
				for index := range next.batches {
					c.engine.Speculate(&next.batches[index])
					c.world.RunFor(3 * time.Millisecond)
				}
				s.blocks = append(s.blocks, next)
			}
			c.world.RunFor(time.Second)
			for _, next := range s.blocks {
				output := c.executeBlock(t, next)
				reference.checkOutput(t, next, output)
				if count := countCongested(output); count > 0 {
					t.Errorf("height=%d: %d congested transactions, expected 0", next.block.Header.Height, count)
				}
			}
			runCount := getMetric(t, c.executor.Metrics(), "remint_execution_runs_total")
			lateCount := runCount - getMetric(t, c.executor.Metrics(), "remint_execution_speculative_runs_total")
			lateFraction := 0.02
			if w.name == "repricing" { // Each offer observes a price that concurrent runs amend.
				lateFraction = 1.0 / 8
			}
			if limit := lateFraction * blockCount * blockSize; lateCount > limit {
				t.Errorf("%v of %v runs followed Execute, expected at most %v", lateCount, runCount, limit)
			}
		})
	}
}

// TestDependencyChainIsBounded passes one item back and forth.
func TestDependencyChainIsBounded(t *testing.T) {
	s := &scenario{committee: newCommittee(protocol.Parameters{Work: 1, Fee: 1, ChunkTransactions: 128, CongestionLimit: 4}), accountCount: 2, balance: 1000}
	var transactions []protocol.RawTransaction
	for nonce := range uint64(512) {
		transaction := protocol.Transaction{
			ChainID: s.committee.ChainID, Account: nonce % 2, Nonce: nonce, ExpiryMs: 2 * startTimeMs,
			Payload: market.Operation{Kind: market.TransferItem, To: 1 - nonce%2}.Encode(),
		}
		transactions = append(transactions, transaction.Sign(keys[0]))
	}
	c, next := newCluster(t, s, 1, 1), makeBlock(1, 64, transactions)
	output := c.executeBlock(t, next)
	s.newReference(t).checkOutput(t, next, output)
	if count := countCongested(output); count != 512-4*4 {
		t.Errorf("%d congested transactions, expected all but 4 in each of 4 chunks", count)
	}
	if count := getMetric(t, c.executor.Metrics(), "remint_execution_runs_total"); count != 4*4 {
		t.Errorf("runs_total=%v, expected 16: a skipped transaction costs no contract work", count)
	}
}

func TestNonceIsUsedAtMostOnce(t *testing.T) {
	s := newTransferChunk(t).scenario
	first := s.blocks[0].batches[0].Transactions[0]
	failing := protocol.Transaction{ChainID: s.committee.ChainID, Account: 10, Nonce: math.MaxUint64, ExpiryMs: 2 * startTimeMs, Payload: market.Operation{Kind: market.BuyDrop}.Encode()}
	transactions := []protocol.RawTransaction{first, first, failing.Sign(keys[0])}
	failing.Payload = market.Operation{Kind: market.BuyDrop, Drop: 1}.Encode()
	transactions = append(transactions, failing.Sign(keys[0]))
	s.blocks = []testBlock{makeBlock(1, 4, transactions), makeBlock(2, 4, transactions)}
	used := protocol.Outcome{Reason: protocol.CodeNonceUsed}
	expected := [][]protocol.Outcome{{{}, used, {Reason: market.CodeSoldOut}, used}, {used, used, used, used}}
	for index, output := range s.executeBlocks(t) {
		if outcomes := output.Executed.Effects[0].Outcomes; !slices.Equal(outcomes, expected[index]) {
			t.Errorf("height=%d: outcomes=%v, expected %v", index+1, outcomes, expected[index])
		}
	}
}

func TestSpeculationRunsLocallyOnlyAboveWorkersWindow(t *testing.T) {
	// The worker's 2 cores have a window of 8 jobs of 33 transactions.
	for transactionCount, expectsLocalRuns := range map[int]bool{256: false, 384: true} {
		s := &scenario{committee: newCommittee(protocol.GetDefaultParameters()), accountCount: 10_000, balance: 1_000_000}
		c, g := newCluster(t, s, 1, 1), newTraffic(s.committee, uint64(s.accountCount), 0)
		c.workers[0].Pause()
		c.speculateBlock(g.generateBlock(workloads[0], 1, transactionCount, 128))
		c.world.RunFor(30 * time.Millisecond) // The worker is not suspended yet.
		if runCount := getMetric(t, c.executor.Metrics(), "remint_execution_runs_total"); (runCount > 0) != expectsLocalRuns {
			t.Errorf("transactionCount=%d: runs_total=%v, expected local runs: %t", transactionCount, runCount, expectsLocalRuns)
		}
	}
}

func TestNextBlockIsSpeculatedOnceDespiteBacklog(t *testing.T) {
	s := &scenario{committee: newCommittee(protocol.Parameters{Work: 1, Fee: 1, ChunkTransactions: 128, CongestionLimit: 4}), accountCount: 10_000, balance: 1_000_000}
	c, g := newCluster(t, s, 1, 0), newTraffic(s.committee, uint64(s.accountCount), 0)
	// Each batch counts as at least 64 transactions of backlog, so most of these are shed.
	next := g.generateBlock(workloads[0], 1, 1024, 1)
	c.speculateBlock(next)
	if count := getMetric(t, c.executor.Metrics(), "remint_execution_shed_transactions_total"); count == 0 {
		t.Fatal("no transaction was shed")
	}
	for index := range next.batches {
		c.engine.SpeculateNext(&next.batches[index])
	}
	c.world.RunFor(time.Second)
	if count := getMetric(t, c.executor.Metrics(), "remint_execution_speculative_runs_total"); count != 1024 {
		t.Errorf("speculative_runs_total=%v, expected 1024", count)
	}
}
