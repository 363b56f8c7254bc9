//go:build unix

package execution_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/wire"
)

// workerEnv is a threadEnv with one worker, whose jobs wait in encodedJobs.
type workerEnv struct {
	threadEnv
	route       node.Route
	encodedJobs [][]byte
}

func (e *workerEnv) Register(route node.Route) { e.route = route }

func (*workerEnv) GetLink(peer.ID) node.Link { return node.Link{} }

func (e *workerEnv) Send(message node.Message, _ ...peer.ID) {
	e.encodedJobs = append(e.encodedJobs, wire.Encode(message))
}

// cpuMeter sums the CPU time and the allocations of the process over several calls.
type cpuMeter struct {
	cpuTime        time.Duration
	allocatedBytes uint64
}

func (m *cpuMeter) measureCall(call func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start := resources.GetCPUTime()
	call()
	m.cpuTime += resources.GetCPUTime() - start
	runtime.ReadMemStats(&after)
	m.allocatedBytes += after.TotalAlloc - before.TotalAlloc
}

// BenchmarkExecutorCPU reports the CPU time that an engine with workers spends on a transaction of
// the drop workload, in speculation and in Execute. The worker's own time is not counted. It also
// reports the 10th percentile of the wall time of Execute, which other processes disturb least.
func BenchmarkExecutorCPU(b *testing.B) {
	const blockSize, batchSize = 3000, 100
	g, worker := newBenchmarkTraffic(b, 0), peer.ID{Role: peer.Worker}
	env := &workerEnv{threadEnv: threadEnv{registry: prometheus.NewRegistry(), completions: make(chan func(), 1024)}}
	engine := execution.NewEngine(env, execution.Config{Application: market.Application{}, Committee: g.committee, State: &lockedState{trie: benchmarkTrie}, Workers: []peer.ID{worker}})
	runnerEnv := &threadEnv{completions: make(chan func(), 1024)}
	runner := execution.NewRunner(runnerEnv, market.Application{}, g.committee, execution.CountCores())
	runUntilIdle := func(meter *cpuMeter, start func()) {
		meter.measureCall(func() { start(); env.runUntilIdle() })
		for len(env.encodedJobs) > 0 {
			var encodedResults [][]byte
			for _, encoded := range env.encodedJobs {
				job := new(execution.Job)
				if err := wire.Decode(encoded, job); err != nil {
					b.Fatal(err)
				}
				runner.Submit(job, func(result *execution.JobResult) { encodedResults = append(encodedResults, wire.Encode(result)) })
			}
			env.encodedJobs = nil
			runnerEnv.runUntilIdle()
			meter.measureCall(func() {
				for _, encoded := range encodedResults {
					message, err := env.route.Decode(encoded)
					if err != nil {
						b.Fatal(err)
					}
					env.route.Deliver(worker, message)
				}
				env.runUntilIdle()
			})
		}
	}
	runUntilIdle(new(cpuMeter), func() {})
	var speculation, execute cpuMeter
	var blocks []testBlock
	var latencies []time.Duration
	parent := protocol.ResultHeader{StateRoot: benchmarkTrie.Root()}
	for index := range b.N + blocksInFlight {
		if index < b.N {
			blocks = append(blocks, g.generateBlock(workloads[2], uint64(index+1), blockSize, batchSize))
			runUntilIdle(&speculation, func() {
				for batchIndex := range blocks[index].batches {
					engine.Speculate(&blocks[index].batches[batchIndex])
				}
			})
		}
		if index >= blocksInFlight {
			next := blocks[index-blocksInFlight]
			runUntilIdle(&execute, func() {
				start := time.Now()
				engine.Execute(parent, next.block, nil, next.batches, func(output *execution.Output) {
					latencies, parent = append(latencies, time.Since(start)), output.Executed.Result.Header
				})
			})
		}
	}
	count := float64(b.N * blockSize)
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(latencies[b.N/10].Microseconds())/blockSize, "p10-wall-µs/tx")
	b.ReportMetric(float64(speculation.cpuTime.Microseconds())/count, "speculate-µs/tx")
	b.ReportMetric(float64(execute.cpuTime.Microseconds())/count, "execute-µs/tx")
	b.ReportMetric(float64(speculation.allocatedBytes+execute.allocatedBytes)/count, "B/tx")
}
