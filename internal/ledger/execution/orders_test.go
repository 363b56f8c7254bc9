package execution_test

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// orderPhase is one operation for each item. The account index owns that item, and the account index+itemCount buys it.
type orderPhase struct {
	name          string
	makeOperation func(index uint64) (sender uint64, operation market.Operation)
}

// listOrderPhases returns phases of blockCount blocks that succeed in order.
func listOrderPhases(itemCount, blockCount uint64) []orderPhase {
	makeOffer := func(index uint64) (uint64, market.Operation) {
		return itemCount + index, client.MakeOffer(1, 0, 10+index%100, 2*startTimeMs, nil, false)
	}
	return []orderPhase{
		{"create_auction", func(index uint64) (uint64, market.Operation) {
			return index, client.CreateAuction(0, index, 1, startTimeMs+100*(3*blockCount+1), 0)
		}},
		{"first_bid", func(index uint64) (uint64, market.Operation) {
			return itemCount + index, client.PlaceBid(0, index, 5, 0, false)
		}},
		{"higher_bid", func(index uint64) (uint64, market.Operation) { return index, client.PlaceBid(0, index, 6, 0, false) }},
		{"settle_auction", func(index uint64) (uint64, market.Operation) {
			return itemCount + index, client.SettleAuction(0, index)
		}},
		{"make_offer", makeOffer},
		{"cancel_offer", func(index uint64) (uint64, market.Operation) {
			return itemCount + index, client.CancelOffer(itemCount+index, 1)
		}},
		{"make_offer_again", makeOffer},
		{"accept_offer", func(index uint64) (uint64, market.Operation) {
			return index, client.AcceptOffer(itemCount+index, 1, 0, index, 10)
		}},
	}
}

// phaseResult holds the outcomes of a phase by name, and what their execution took after the speculation.
type phaseResult struct {
	counts          map[string]int
	runCount        float64
	executeDuration time.Duration
}

// clockEnv is a threadEnv whose time, which speculation assumes for its runs, is that of the next block.
type clockEnv struct {
	*threadEnv
	timeMs uint64
}

func (e *clockEnv) Now() time.Time { return time.UnixMilli(int64(e.timeMs)) }

// runPhases speculates and executes blockCount blocks of blockSize operations for each phase.
func runPhases(tb testing.TB, phases []orderPhase, blockCount, blockSize int) (results []phaseResult) {
	parameters := protocol.GetDefaultParameters()
	parameters.Work = 100
	accountCount := 2 * blockCount * blockSize
	trie, g := buildGenesis(tb, accountCount, 1_000_000), newTraffic(newCommittee(parameters), uint64(accountCount), 0)
	env := &clockEnv{threadEnv: &threadEnv{registry: prometheus.NewRegistry(), completions: make(chan func(), 1024)}}
	engine := execution.NewEngine(env, execution.Config{Application: market.Application{}, Committee: g.committee, State: &lockedState{trie: trie}})
	parent := protocol.ResultHeader{StateRoot: trie.Root()}
	for _, phase := range phases {
		result := phaseResult{counts: map[string]int{}, runCount: -getMetric(tb, env.registry, "remint_execution_runs_total")}
		g.index = 0
		for range blockCount {
			w := workload{makeOperation: func(g *traffic) (uint64, market.Operation) { return phase.makeOperation(g.index) }}
			next := g.generateBlock(w, parent.Height+1, blockSize, benchmarkBatchSize)
			env.timeMs = next.block.Header.TimeMs
			for index := range next.batches {
				engine.Speculate(&next.batches[index])
			}
			env.runUntilIdle()
			start := time.Now()
			engine.Execute(parent, next.block, nil, next.batches, func(output *execution.Output) {
				result.executeDuration, parent = result.executeDuration+time.Since(start), output.Executed.Result.Header
				for _, effects := range output.Executed.Effects {
					for _, outcome := range effects.Outcomes {
						result.counts[market.GetCodeName(outcome.Reason)]++
					}
				}
			})
			env.runUntilIdle()
		}
		result.runCount += getMetric(tb, env.registry, "remint_execution_runs_total")
		results = append(results, result)
	}
	return results
}

func TestOrdersOnOneDropDoNotDependOnEachOther(t *testing.T) {
	const itemCount = 512
	phases := listOrderPhases(itemCount, 1)
	for index, result := range runPhases(t, phases, 1, itemCount) {
		require.Equal(t, map[string]int{"": itemCount}, result.counts, phases[index].name)
		require.EqualValues(t, itemCount, result.runCount, phases[index].name)
	}
}

// listBusyPhases returns phases whose operations all name item 0.
func listBusyPhases(itemCount, blockCount uint64) []orderPhase {
	return []orderPhase{
		{"make_offer", func(index uint64) (uint64, market.Operation) {
			return itemCount + index, client.MakeOffer(1, 0, 10, 2*startTimeMs, new(uint64), false)
		}},
		{"create_auction", func(uint64) (uint64, market.Operation) {
			return 0, client.CreateAuction(0, 0, 1, startTimeMs+100*(4*blockCount+1), 0)
		}},
		{"rising_bid", func(index uint64) (uint64, market.Operation) { return index, client.PlaceBid(0, 0, 1+index, 0, false) }},
		{"equal_bid", func(index uint64) (uint64, market.Operation) {
			return index, client.PlaceBid(0, 0, 1+itemCount, 0, false)
		}},
		{"settle_auction", func(index uint64) (uint64, market.Operation) { return index, client.SettleAuction(0, 0) }},
		{"accept_offer", func(index uint64) (uint64, market.Operation) {
			return 0, client.AcceptOffer(itemCount+index, 1, 0, 0, 10)
		}},
		{"cancel_offer", func(index uint64) (uint64, market.Operation) {
			return itemCount + index, client.CancelOffer(itemCount+index, 1)
		}},
	}
}

// BenchmarkOrders logs the cost of each operation for 100,000 items, and for as many operations on one item.
func BenchmarkOrders(b *testing.B) {
	const blockCount, blockSize, count = 80, 1250, 80 * 1250
	for name, listPhases := range map[string]func(itemCount, blockCount uint64) []orderPhase{"spread": listOrderPhases, "busy": listBusyPhases} {
		b.Run(name, func(b *testing.B) {
			for phases := listPhases(count, blockCount); b.Loop(); {
				for index, result := range runPhases(b, phases, blockCount, blockSize) {
					b.Logf("%s: %v/tx, %.2f runs/tx, outcomes %v", phases[index].name, result.executeDuration/count, result.runCount/count, result.counts)
				}
			}
		})
	}
}
