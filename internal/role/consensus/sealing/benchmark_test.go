package sealing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/resources"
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
		if startTime := resources.GetCPUTime(); callback != nil {
			callback()
			e.busyTime += resources.GetCPUTime() - startTime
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
				n.world.RunFor(3 * time.Second)
				for _, env := range envs {
					role := "voter"
					if slices.Contains(n.committee.Combiners().ListCombiners(n.getTip().Height), env.Self()) {
						role = "combiner"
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
