package sealing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/cputime"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

var fullSize = networkOptions{consensusCount: 64, executorCount: 10, verifierCount: 546}

// timedEnv sums the CPU time of a node's handlers, timers and work, and counts its messages.
type timedEnv struct {
	node.Env
	busyTime     time.Duration
	messageCount int
}

func (e *timedEnv) wrapCallback(callback func()) func() {
	return func() {
		if startTime := cputime.GetTotal(); callback != nil {
			callback()
			e.busyTime += cputime.GetTotal() - startTime
		}
	}
}

func (e *timedEnv) Register(route node.Route) {
	deliver := route.Deliver
	route.Deliver = func(sender peer.ID, message node.Message) {
		e.messageCount++
		e.wrapCallback(func() { deliver(sender, message) })()
	}
	e.Env.Register(route)
}

func (e *timedEnv) Send(message node.Message, recipients ...peer.ID) {
	e.messageCount += len(recipients)
	e.Env.Send(message, recipients...)
}

func (e *timedEnv) After(delay time.Duration, callback func()) func() {
	return e.Env.After(delay, e.wrapCallback(callback))
}

func (e *timedEnv) Go(work, done func()) { e.Env.Go(e.wrapCallback(work), e.wrapCallback(done)) }

// BenchmarkHeight reports the median cost of one height at full size, without the transport, the
// decoding and the disk. Run it with -cpu 1, like a node with one core.
func BenchmarkHeight(b *testing.B) {
	for _, chunkCount := range []int{10, 20, 40} {
		b.Run(fmt.Sprintf("chunks=%d", chunkCount), func(b *testing.B) {
			options, envs := fullSize, []*timedEnv{}
			options.wrapEnv = func(env node.Env) node.Env {
				envs = append(envs, &timedEnv{Env: env})
				return envs[len(envs)-1]
			}
			n, samples := newTestNetwork(b, options), map[string][]float64{}
			for b.Loop() {
				n.finalizeBlock(chunkCount)
				n.waitUntilSealed()
				n.world.RunFor(2 * minAuditDelay)
				for _, env := range envs {
					role := "voter"
					if slices.Contains(n.committee.ListAggregators(n.getTip().Height, 0), env.Self()) {
						role = "aggregator"
					}
					samples[role+"-ms"] = append(samples[role+"-ms"], 1000*env.busyTime.Seconds())
					samples[role+"-messages"] = append(samples[role+"-messages"], float64(env.messageCount))
					env.busyTime, env.messageCount = 0, 0
				}
			}
			for unit, values := range samples {
				slices.Sort(values)
				b.ReportMetric(values[len(values)/2], unit)
			}
		})
	}
}

// BenchmarkOutage logs, for each second of virtual time at full size and 200 chunks/s, how sealing
// responds when 1/divisor of the verifiers and consensus nodes stops, and unsuppliedCount verifiers
// get no pushes for a second, as after the loss of their executors. Run it with -benchtime 1x.
func BenchmarkOutage(b *testing.B) {
	const chunkCount, blocksPerSecond, warmupSeconds, outageSeconds = 20, int(time.Second / blockInterval), 3, 6
	for _, outage := range []struct{ divisor, unsuppliedCount int }{{10, 0}, {10, 110}, {3, 0}} {
		divisor := outage.divisor
		b.Run(fmt.Sprintf("divisor=%d,unsupplied=%d", divisor, outage.unsuppliedCount), func(b *testing.B) {
			n := newTestNetwork(b, fullSize)
			n.runBlocks(warmupSeconds*blocksPerSecond, chunkCount)
			n.breakVerifiers(silentVerifier, (len(n.committee.Verifiers)-1)/divisor)
			for _, index := range n.world.Random().Perm(len(n.nodes))[:len(n.nodes)/divisor] {
				n.nodes[index].Crash()
			}
			n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
				return !isType[*protocol.ChunkPush](message) || to.Index >= outage.unsuppliedCount
			})
			n.world.After(time.Second, func() { n.world.SetFilter(nil) })
			var executionCounts []int
			for range outageSeconds {
				n.verifiers.executionCount = 0
				n.runBlocks(blocksPerSecond, chunkCount)
				executionCounts = append(executionCounts, n.verifiers.executionCount)
			}
			n.waitUntilSealed()
			for second, executionCount := range executionCounts {
				var maxLatency, maxGap time.Duration
				firstHeight := (warmupSeconds+second)*blocksPerSecond + 1
				for height := firstHeight; height < firstHeight+blocksPerSecond; height++ {
					maxLatency = max(maxLatency, n.sealTimes[height].Sub(time.UnixMilli(int64(n.blocks[height].Header.TimeMs))))
				}
				for height := 2; height < len(n.sealTimes); height++ {
					if int(n.sealTimes[height].Sub(n.sealTimes[0])/time.Second) == warmupSeconds+second {
						maxGap = max(maxGap, n.sealTimes[height].Sub(n.sealTimes[height-1]))
					}
				}
				b.Logf("second %d: finalized to sealed <= %d ms, gap <= %d ms, %d executions per chunk, %d demoted at its end", second+1,
					maxLatency.Milliseconds(), maxGap.Milliseconds(), executionCount/blocksPerSecond/chunkCount,
					n.blocks[firstHeight+blocksPerSecond-1].Header.Standing.Demoted.Count())
			}
		})
	}
}
