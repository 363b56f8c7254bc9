package execution_test

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// The loop of a saturated node starts goroutines that write its messages. They must not wait for a series of slices.
func TestSlicesDoNotStarveOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const accountCount, maxMeanDelay = 1000, 1.0
	g := newTraffic(newCommittee(protocol.GetDefaultParameters()), accountCount, 0)
	env := &threadEnv{registry: prometheus.NewRegistry(), completions: make(chan func(), 1024)}
	engine := execution.NewEngine(env, execution.Config{
		Application: market.Application{}, Committee: g.committee, State: &lockedState{trie: buildGenesis(t, accountCount, 1_000_000)},
	})
	block := g.generateBlock(workloads[0], 1, 1024, 128)
	for index := range block.batches {
		engine.Speculate(&block.batches[index])
	}
	var completionCount, totalDelay atomic.Int64
	for ; env.pendingCount > 0; env.pendingCount-- {
		done, startCount := <-env.completions, completionCount.Add(1)
		go func() { totalDelay.Add(completionCount.Load() - startCount) }()
		if done != nil {
			done()
		}
	}
	require.Greater(t, completionCount.Load(), int64(100))
	require.Less(t, float64(totalDelay.Load())/float64(completionCount.Load()), maxMeanDelay, "mean completions that overtook a runnable goroutine")
}
