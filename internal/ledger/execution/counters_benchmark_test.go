package execution_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/wire"
)

// rulesMeter executes and verifies the chunks of one workload under one rules version.
type rulesMeter struct {
	*traffic
	trie                      *state.Trie
	executeTimes, verifyTimes []time.Duration
	dataBytes, effectsBytes   int
}

// measureChunk repeats the same accounts in each call, so that they have their counters, like those of an old ledger.
func (m *rulesMeter) measureChunk(b *testing.B, w workload) {
	m.restartRandom()
	next := m.generateBlock(w, uint64(len(m.executeTimes)+1), protocol.MaxBatchTransactions, benchmarkBatchSize)
	startTime := resources.GetCPUTime()
	output := execution.ExecuteBlock(market.Application{}, m.committee, m.trie, &protocol.ResultHeader{}, next.block, nil, next.batches)
	executedTime, result := resources.GetCPUTime(), &output.Executed.Result
	_, err := execution.VerifyChunk(market.Application{}, m.committee, &result.Header, &result.Chunks[0], output.ChunkData[0])
	m.executeTimes, m.verifyTimes = append(m.executeTimes, executedTime-startTime), append(m.verifyTimes, resources.GetCPUTime()-executedTime)
	require.NoError(b, err)
	m.dataBytes, m.effectsBytes = m.dataBytes+len(output.ChunkData[0]), m.effectsBytes+len(wire.Encode(&output.Executed.Effects[0]))
}

// BenchmarkCounters alternates full chunks of a workload under rules 5 and 6, so that other processes
// disturb both alike. It reports medians for one transaction. Run it with -cpu 1.
func BenchmarkCounters(b *testing.B) {
	for _, testCase := range []struct {
		workload workload
		work     uint64
	}{{workloads[2], 0}, {workloads[2], 1000}, {workloads[0], 0}, {workload{"resale", func(g *traffic) (uint64, market.Operation) { return g.makeMarketTraffic(1, 0) }}, 0}} {
		b.Run(fmt.Sprintf("%s/work=%d", testCase.workload.name, testCase.work), func(b *testing.B) {
			var meters []*rulesMeter
			for _, rules := range []protocol.RulesVersion{protocol.Rules5, protocol.Rules6} {
				parameters := protocol.GetDefaultParameters()
				parameters.Work, parameters.RulesVersion = testCase.work, rules
				meters = append(meters, &rulesMeter{
					traffic: newTraffic(newCommittee(parameters), benchmarkAccountCount, 1), trie: buildGenesis(b, benchmarkAccountCount, 1_000_000),
				})
			}
			for b.Loop() {
				for _, meter := range meters {
					meter.measureChunk(b, testCase.workload)
				}
			}
			b.ReportMetric(0, "ns/op")
			for _, meter := range meters {
				reportMetric := func(total float64, name string) {
					b.ReportMetric(total/protocol.MaxBatchTransactions, fmt.Sprintf("%s/rules%d", name, meter.committee.Parameters.RulesVersion))
				}
				slices.Sort(meter.executeTimes)
				slices.Sort(meter.verifyTimes)
				reportMetric(meter.executeTimes[b.N/2].Seconds()*1e6, "execute-us")
				reportMetric(meter.verifyTimes[b.N/2].Seconds()*1e6, "verify-us")
				reportMetric(float64(meter.dataBytes/b.N), "data-B")
				reportMetric(float64(meter.effectsBytes/b.N), "effects-B")
			}
		})
	}
}
