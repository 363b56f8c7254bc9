package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/testing/simulation"
)

const (
	regionCount         = 3
	certificateInterval = time.Second / 400
)

var referenceSize = devkeys.Size{Clusters: 40, ClusterSize: 7, Consensus: 64, Executors: 10, Verifiers: 4}

func getRegionDelay(from, to peer.ID) time.Duration {
	if from.Index%regionCount == to.Index%regionCount {
		return 0
	}
	return 38 * time.Millisecond
}

// measureOrdering reports, in virtual time, the wait from the sending of a certificate to the first
// arrival of its finalized block at an executor. The CPU figure is real and includes the simulator.
func measureOrdering(b *testing.B, options networkOptions, duration time.Duration, injectFault func(*network)) {
	options.simulation = simulation.Options{
		Network: simulation.Network{Delay: time.Millisecond, Jitter: 2 * time.Millisecond}, MaxWorkDelay: 4 * time.Millisecond,
	}
	options.configure = func(parameters *protocol.Parameters) {
		parameters.WindowTransactions, parameters.WindowBytes = 1<<40, 1<<40
	}
	n := newNetwork(b, 1, options)
	n.SetLinkDelay(getRegionDelay)
	n.requireProgress()
	sentAt, lastArrival, firstHeight := map[protocol.BatchHeader]time.Time{}, n.Now(), n.tipHeight
	var waits []time.Duration
	var maxGap time.Duration
	var messageCount, arrivedHeight uint64
	node.Handle(n.executor.Env(), func(_ peer.ID, message *protocol.FinalizedBlocks) {
		for _, block := range message.Blocks {
			if block.Header.Height > arrivedHeight {
				arrivedHeight, maxGap, lastArrival = block.Header.Height, max(maxGap, n.Now().Sub(lastArrival)), n.Now()
			}
			for _, header := range block.Payload.Batches {
				if start, found := sentAt[header]; found {
					waits = append(waits, n.Now().Sub(start))
					delete(sentAt, header)
				}
			}
		}
	}, peer.Consensus)
	n.AddObserver(func(from, to peer.ID, _ node.Message) {
		if from.Role == peer.Consensus && to.Role == peer.Consensus {
			messageCount++
		}
	})
	injectFault(n)
	startCPU := resources.GetCPUTime()
	for isLoaded, end := true, n.Now().Add(duration); isLoaded || len(sentAt) > 0; n.RunFor(certificateInterval) {
		if header := n.submitBatch(); isLoaded {
			sentAt[header], isLoaded = n.Now(), n.Now().Before(end)
		}
	}
	slices.Sort(waits)
	nodeBlocks := float64(n.tipHeight-firstHeight) * float64(len(n.nodes))
	b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(maxGap.Milliseconds()), "max-gap-ms")
	b.ReportMetric(float64(n.tipHeight-firstHeight), "blocks")
	b.ReportMetric(float64(messageCount)/nodeBlocks, "sends/node/block")
	b.ReportMetric(float64((resources.GetCPUTime()-startCPU).Milliseconds())/nodeBlocks, "cpu-ms/node/block")
}

func BenchmarkSteadyLoad(b *testing.B) {
	measureOrdering(b, networkOptions{size: referenceSize}, 3*time.Second, func(*network) {})
}

// BenchmarkPowerLoss silences the leader and a random quarter of the nodes at once.
func BenchmarkPowerLoss(b *testing.B) {
	measureOrdering(b, networkOptions{size: makeSize(referenceSize.Consensus), hasLinkState: true}, 4*time.Second, func(n *network) {
		getLeader := n.watchLeader()
		n.After(2*time.Second, func() {
			for _, index := range append(n.Random().Perm(len(n.nodes))[:len(n.nodes)/4], getLeader()) {
				n.machines[index].CrashSilently(time.Second)
			}
		})
	})
}

func BenchmarkWithholdingLeaders(b *testing.B) {
	options := networkOptions{size: makeSize(referenceSize.Consensus), faultyCount: 21, startFaulty: startWithholding}
	measureOrdering(b, options, 16*time.Second, func(*network) {})
}

// BenchmarkSlowNodes gives 16 honest nodes slow disks, with and without 21 leaders that withhold their proposals.
func BenchmarkSlowNodes(b *testing.B) {
	for _, withholdingCount := range []int{0, 21} {
		for _, syncDelay := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond} {
			b.Run(fmt.Sprintf("withholding=%d/sync=%s", withholdingCount, syncDelay), func(b *testing.B) {
				startFaulty := func(env node.Env, config Config) error {
					if env.Self().Index < withholdingCount {
						return startWithholding(env, config)
					}
					_, err := Start(slowSyncEnv{env, &syncDelay}, config)
					return err
				}
				options := networkOptions{size: makeSize(referenceSize.Consensus), faultyCount: withholdingCount + 16, startFaulty: startFaulty}
				measureOrdering(b, options, 16*time.Second, func(*network) {})
			})
		}
	}
}
