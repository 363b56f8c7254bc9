package sealing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/resources"
)

// costedEnv completes work after the virtual time that its measured CPU time takes on two cores.
type costedEnv struct {
	node.Env
	isFree *bool
}

func (e costedEnv) Go(work, done func()) {
	startTime, delay := resources.GetCPUTime(), time.Duration(0)
	if work(); !*e.isFree {
		delay = (resources.GetCPUTime() - startTime) / 2
	}
	if done != nil {
		e.After(delay, done)
	}
}

// BenchmarkSealLatency reports the mean virtual time from a finalization to its first seal, without
// and with the cost of the signature work of the consensus nodes. Run it with -cpu 1.
func BenchmarkSealLatency(b *testing.B) {
	for _, chunkCount := range []int{17, 80} {
		b.Run(fmt.Sprintf("chunks=%d", chunkCount), func(b *testing.B) {
			isFree := false
			options := networkOptions{consensusCount: 16, executorCount: 10, verifierCount: 546}
			options.wrapEnv = func(env node.Env) node.Env { return costedEnv{env, &isFree} }
			n, totals := newTestNetwork(b, options), map[bool]time.Duration{}
			for b.Loop() {
				for isFree = range slices.Values([]bool{true, false}) {
					startedAt := n.world.Now()
					n.finalizeBlock(chunkCount)
					n.waitUntilSealed()
					totals[isFree] += n.sealTimes[n.getTip().Height].Sub(startedAt)
				}
			}
			b.ReportMetric(totals[true].Seconds()*1e3/float64(b.N), "free-ms")
			b.ReportMetric(totals[false].Seconds()*1e3/float64(b.N), "costed-ms")
		})
	}
}
