package execution_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	benchmarkAccountCount = 6_000_000
	benchmarkBatchSize    = 64
	// blocksInFlight is the number of blocks between the speculation of a batch and its execution.
	blocksInFlight = 4
)

var (
	benchmarkTrie   *state.Trie
	benchmarkOffset uint64
)

// newBenchmarkTraffic returns traffic on unused keys of the shared benchmarkTrie.
func newBenchmarkTraffic(b *testing.B, work uint64) *traffic {
	if benchmarkTrie == nil {
		benchmarkTrie = buildGenesis(b, benchmarkAccountCount, 1_000_000)
	}
	parameters := protocol.GetDefaultParameters()
	parameters.Work = work
	benchmarkOffset += 100_003
	return newTraffic(newCommittee(parameters), benchmarkAccountCount, benchmarkOffset)
}

// threadEnv is the part of node.Env that an engine without workers uses, on real threads.
type threadEnv struct {
	node.Env
	registry     *prometheus.Registry
	completions  chan func()
	pendingCount int
}

func (*threadEnv) Now() time.Time                     { return time.Now() }
func (*threadEnv) Random() *rand.Rand                 { return rand.New(rand.NewPCG(1, 1)) }
func (e *threadEnv) Metrics() prometheus.Registerer   { return e.registry }
func (*threadEnv) Register(node.Route)                {}
func (*threadEnv) Connect(...peer.ID)                 {}
func (*threadEnv) After(time.Duration, func()) func() { return func() {} }

func (e *threadEnv) Go(work, done func()) {
	e.pendingCount++
	go func() {
		work()
		e.completions <- done
	}()
}

func (e *threadEnv) runUntilIdle() {
	for ; e.pendingCount > 0; e.pendingCount-- {
		if done := <-e.completions; done != nil {
			done()
		}
	}
}

// BenchmarkEngine times Execute on speculated blocks. Batches are speculated in a random order. The
// work is small so that the serial parts dominate, and late-runs/tx counts the runs in Execute.
func BenchmarkEngine(b *testing.B) {
	for _, w := range workloads {
		for _, size := range []int{1250, 10_000} {
			b.Run(fmt.Sprintf("%s/%d", w.name, size), func(b *testing.B) { benchmarkEngine(b, w, size) })
		}
	}
}

func benchmarkEngine(b *testing.B, w workload, size int) {
	g := newBenchmarkTraffic(b, 100)
	env := &threadEnv{registry: prometheus.NewRegistry(), completions: make(chan func(), 1024)}
	engine := execution.NewEngine(env, execution.Config{Application: market.Application{}, Committee: g.committee, State: &lockedState{trie: benchmarkTrie}})
	parent := protocol.ResultHeader{StateRoot: benchmarkTrie.Root()}
	var blocks []testBlock
	var latencies []time.Duration
	var congestedCount, allocatedBytes uint64
	var before, after runtime.MemStats
	for index := range b.N + blocksInFlight {
		if index < b.N {
			blocks = append(blocks, g.generateBlock(w, uint64(index+1), size, benchmarkBatchSize))
			for _, batchIndex := range g.random.Perm(len(blocks[index].batches)) {
				engine.Speculate(&blocks[index].batches[batchIndex])
			}
			env.runUntilIdle()
		}
		if index < blocksInFlight {
			continue
		}
		runtime.ReadMemStats(&before)
		next, start := blocks[index-blocksInFlight], time.Now()
		engine.Execute(parent, next.block, nil, next.batches, func(output *execution.Output) {
			latencies, parent = append(latencies, time.Since(start)), output.Executed.Result.Header
			congestedCount += countCongested(output)
		})
		env.runUntilIdle()
		runtime.ReadMemStats(&after)
		allocatedBytes += after.TotalAlloc - before.TotalAlloc
	}
	count, runCount := float64(b.N*size), getMetric(b, env.registry, "remint_execution_runs_total")
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "median-ms")
	b.ReportMetric(runCount/count, "runs/tx")
	b.ReportMetric((runCount-getMetric(b, env.registry, "remint_execution_speculative_runs_total"))/count, "late-runs/tx")
	b.ReportMetric(float64(congestedCount)/count, "congested/tx")
	b.ReportMetric(float64(allocatedBytes)/count, "B/tx")
}

// BenchmarkWorkerMessages reports the messages of 10,000 speculated drop transactions, and times
// the executor's encoding of the jobs and decoding of the results.
func BenchmarkWorkerMessages(b *testing.B) {
	const size = 10_000
	s := &scenario{committee: newCommittee(protocol.GetDefaultParameters()), accountCount: 100_000, balance: 1_000_000}
	c, g := newCluster(b, s, 1, 8), newTraffic(s.committee, uint64(s.accountCount), 0)
	c.executeBlock(b, g.generateBlock(workloads[2], 1, 1, 1))
	var jobs []*execution.Job
	var results [][]byte
	var jobBytes, resultBytes int
	c.world.AddObserver(func(_, _ peer.ID, message node.Message) {
		if encoded := wire.Encode(message); message.Spec().Type == new(execution.Job).Spec().Type {
			jobs, jobBytes = append(jobs, message.(*execution.Job)), jobBytes+len(encoded)
		} else {
			results, resultBytes = append(results, encoded), resultBytes+len(encoded)
		}
	})
	for _, batch := range g.generateBlock(workloads[2], 2, size, benchmarkBatchSize).batches {
		c.engine.Speculate(&batch)
		c.world.RunFor(20 * time.Millisecond)
	}
	for b.Loop() {
		for _, job := range jobs {
			wire.Encode(job)
		}
		for _, encoded := range results {
			if err := wire.Decode(encoded, new(execution.JobResult)); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/tx")
	b.ReportMetric(size/float64(len(jobs)), "tx/job")
	b.ReportMetric(float64(jobBytes)/size, "job-B/tx")
	b.ReportMetric(float64(resultBytes)/size, "result-B/tx")
}
