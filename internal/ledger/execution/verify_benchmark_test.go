package execution_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/resources"
)

// BenchmarkVerifyChunk verifies a full chunk of the drop workload. Run it with -cpu 1,4,8. It reports
// the medians of both times.
func BenchmarkVerifyChunk(b *testing.B) {
	evictionBuffer := make([]byte, 64<<20) // A verifier shares its machine, so a check starts with cold caches.
	for _, work := range []uint64{0, 1000, 5000} {
		b.Run(fmt.Sprintf("work=%d", work), func(b *testing.B) {
			g := newBenchmarkTraffic(b, work)
			next := g.generateBlock(workloads[2], 1, protocol.MaxChunkTransactions, benchmarkBatchSize)
			output := execution.ExecuteBlock(market.Application{}, g.committee, benchmarkTrie, &protocol.ResultHeader{}, next.block, nil, next.batches)
			result := &output.Executed.Result
			var wallTimes, cpuTimes []time.Duration
			b.ReportAllocs()
			for b.Loop() {
				clear(evictionBuffer)
				startedAt, startCPUTime := time.Now(), resources.GetCPUTime()
				if _, err := execution.VerifyChunk(market.Application{}, g.committee, &result.Header, &result.Chunks[0], output.ChunkData[0]); err != nil {
					b.Fatal(err)
				}
				wallTimes, cpuTimes = append(wallTimes, time.Since(startedAt)), append(cpuTimes, resources.GetCPUTime()-startCPUTime)
			}
			slices.Sort(wallTimes)
			slices.Sort(cpuTimes)
			b.ReportMetric(float64(len(output.ChunkData[0]))/protocol.MaxChunkTransactions, "data-B/tx")
			b.ReportMetric(wallTimes[b.N/2].Seconds()*1e3, "wall-ms")
			b.ReportMetric(cpuTimes[b.N/2].Seconds()*1e6/protocol.MaxChunkTransactions, "cpu-us/tx")
		})
	}
}

// BenchmarkChunkBoundaries executes and verifies a typical block of 25,000 tx/s without contract work, with
// one chunk per batch and with one cycle of 546 verifiers. Run it with -cpu 1.
func BenchmarkChunkBoundaries(b *testing.B) {
	const batchSize, blockSize = 86, 16 * 86
	for _, verifierCount := range []int{1, 546} {
		b.Run(fmt.Sprintf("verifiers=%d", verifierCount), func(b *testing.B) {
			g := newBenchmarkTraffic(b, 0)
			g.committee.Verifiers, g.committee.Parameters.ChunkTransactions = make([]protocol.Member, verifierCount), batchSize
			var execute, verify cpuMeter
			byteCount := 0
			for b.Loop() {
				next := g.generateBlock(workloads[2], 1, blockSize, batchSize)
				var output *execution.Output
				execute.measureCall(func() {
					output = execution.ExecuteBlock(market.Application{}, g.committee, benchmarkTrie, &protocol.ResultHeader{}, next.block, nil, next.batches)
				})
				verify.measureCall(func() {
					result := &output.Executed.Result
					for index, data := range output.ChunkData {
						if _, err := execution.VerifyChunk(market.Application{}, g.committee, &result.Header, &result.Chunks[index], data); err != nil {
							b.Fatal(err)
						}
						byteCount += len(data)
					}
				})
			}
			count := float64(b.N * blockSize)
			b.ReportMetric(float64(byteCount)/count, "data-B/tx")
			b.ReportMetric(float64(execute.cpuTime.Microseconds())/count, "execute-us/tx")
			b.ReportMetric(float64(verify.cpuTime.Microseconds())/count, "verify-us/tx")
		})
	}
}
