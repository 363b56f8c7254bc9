//go:build linux && byzantine && multicore

package test

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// medium is the profile of that name. It tolerates 9 collectors, 5 consensus nodes, 3 executors and
// 25 verifiers, and runs alone.
var medium = topology{"collector=28 consensus=16 verifier=76 gateway=2", 10, 7, maxSlotCount}

const mediumBribedCount = 25

func TestMediumDropWithKilledNodes(t *testing.T) {
	n := startNetwork(t, medium, nil, "--accounts", "10000")
	l := n.startLoadCommand("--workload", "drop", "--rate", "300", "--read-rate", "50", "--duration", "15s")
	n.requireSealing()
	killed := slices.Concat(listNames("collector", 9), listNames("consensus", 5), listNames("executor", 3), listNames("verifier", 25), listNames("gateway", 1))
	n.killNodes(killed...)
	n.requireSealing()
	n.waitForStatus("verifiers are demoted", func(status networkStatus) bool { return len(status.DemotedVerifiers) > 0 })
	n.startNodes(killed...)
	n.waitUntilReady(killed...)
	if summary := l.stop(); summary.SealedCount+summary.RefusedCount != summary.TransactionCount || summary.UnansweredReadCount > 0 {
		t.Errorf("%+v, expected an answer to every transaction and read", summary)
	}
	n.checkSafety()
}

func TestMediumLyingExecutorsWithEveryVerifierApproving(t *testing.T) {
	testCollusion(t, medium, fault{"executor", "wrong-result", 3}, 76)
}

func TestMediumCollusionOfSixExecutors(t *testing.T) {
	for _, behavior := range []string{"wrong-result", "serve-bribed"} {
		t.Run(behavior, func(t *testing.T) { testCollusion(t, medium, fault{"executor", behavior, 6}, mediumBribedCount) })
	}
}

func TestMediumCollusionOfEveryExecutor(t *testing.T) {
	for _, behavior := range []string{"wrong-result", "serve-bribed"} {
		t.Run(behavior, func(t *testing.T) { testTotalCollusion(t, medium, fault{"executor", behavior, 10}, mediumBribedCount) })
	}
}

func TestMediumSilentVerifiersAreDemoted(t *testing.T) {
	testDemotion(t, medium, fault{"verifier", "silent", 25})
}

func TestMediumByzantineNodesInEveryRole(t *testing.T) {
	n := startNetwork(t, medium, []fault{
		{"collector", "withhold", 9}, {"consensus", "equivocate", 5}, {"executor", "withhold", 3}, {"verifier", "false-challenge", 25}, {"gateway", "lie", 1},
	})
	n.startLoad(defaultRate)
	n.waitForMetric(faultMetric, 0, listNames("consensus", 5)...)
	n.waitForMetric(faultMetric, 0, listNames("executor", 3)...)
	n.waitForConvictedVerifiers(25)
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}

const (
	// lagHeightCount is how far one executor falls behind.
	lagHeightCount = 5000
	// outageHeightCount exceeds a batch's lifetime, and the heights that any role holds above the seal.
	outageHeightCount = 500
)

// startFastNetwork returns a small network under a load that fills about 100 blocks each second.
func startFastNetwork(t *testing.T) *network {
	size := small
	size.slotCount = maxSlotCount
	n := startNetwork(t, size, nil, "--block-interval-ms", "5")
	n.startLoad(200, "--timeout", "4m")
	n.requireSealing()
	return n
}

// waitForHeights waits until getHeight has grown by count, with a timeout for each 100.
func (n *network) waitForHeights(count int, getHeight func(networkStatus) int) {
	n.Helper()
	first := getHeight(n.getStatus())
	for height := first + 100; height <= first+count; height += 100 {
		n.waitForStatus(fmt.Sprintf("height %d", height), func(status networkStatus) bool { return getHeight(status) >= height })
	}
}

func TestNodesCatchUpFromFarBehind(t *testing.T) {
	n := startFastNetwork(t)
	n.killNodes(firstNodes...)
	n.waitForHeights(lagHeightCount, func(status networkStatus) int { return status.SealedHeight })
	n.startNodes(firstNodes...)
	n.waitForMetric("remint_replica_sealed_height", lagHeightCount, "executor-0")
	if count := n.sumMetric("remint_replica_catch_ups_total", "executor-0"); count == 0 {
		t.Error("executor-0 executed the backlog, expected it to apply sealed write sets")
	}
	const metric = "process_resident_memory_bytes"
	if actual, usual := n.sumMetric(metric, "executor-0"), n.sumMetric(metric, "executor-1"); actual > 2*usual {
		t.Errorf("executor-0 has %s=%v, expected at most twice the %v of executor-1", metric, actual, usual)
	}
	n.requireParticipation()
	n.checkPromisesAllowingRefusals()
}

// The default window admits the whole backlog, so every executor falls behind the ordered height.
func TestSealingCatchesUpFromFarBehind(t *testing.T) {
	n := startFastNetwork(t)
	n.killNodes(n.listNodes("verifier")...)
	// Gateways refuse their clients during the outage, so most of these blocks are empty and slow.
	n.waitForHeights(outageHeightCount, func(status networkStatus) int { return status.OrderedHeight })
	n.startNodes(n.listNodes("verifier")...)
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}

// A checkpoint follows 128 MiB of archived data. Drops with long metadata produce that soonest.
func TestRestartFromCheckpointsUnderHeavyLoad(t *testing.T) {
	size := small
	size.slotCount = maxSlotCount
	n := startNetwork(t, size, nil, "--work", "0", "--block-interval-ms", "50")
	n.startLoad(defaultRate)
	drops := n.startTrace(func(ctx context.Context, trace io.Writer) {
		const firstDrop, rate = 1 << 32, 4000
		writeTimedTrace(ctx, trace, rate, func(index int) []traceLine {
			return []traceLine{{
				"op": "create_drop", "account": index % accountCount, "drop": firstDrop + index,
				"supply": 1, "price": 1, "limit": 0, "royalty_bps": 0, "metadata": strings.Repeat("m", 512),
			}}
		})
	})
	replicas := n.listNodes("executor", "gateway")
	for sealedCount := 0; slices.ContainsFunc(replicas, func(name string) bool { return n.sumMetric("remint_state_checkpoint_height", name) == 0 }); {
		sealedCount = n.waitForStatus("more drops are sealed", func(status networkStatus) bool { return status.SealedTransactions > sealedCount+2000 }).SealedTransactions
	}
	n.killNodes(n.listNodes()...)
	require.NoError(t, os.RemoveAll(n.getDataPath("executor-0")))
	n.startNodes(n.listNodes()...)
	n.requireSealing()
	drops.stop()
	n.requireParticipation()
	n.checkPromisesAllowingRefusals()
}
