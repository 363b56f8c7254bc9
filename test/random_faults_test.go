//go:build linux

package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the random faults")
	seedCount = flag.Uint64("seed-count", 2, "number of seeds of the random faults")
)

// TestRandomFaults overlaps kills and pauses of any number of nodes, so that nodes also fail while
// they or their peers recover. Only firstNodes lose disks. A seed fixes the faults, but not the timing.
func TestRandomFaults(t *testing.T) {
	testRandomFaults(t, func(*rand.Rand) []fault { return nil })
}

func testRandomFaults(t *testing.T, drawByzantineNodes func(*rand.Rand) []fault) {
	const stepCount, maxStepDelay = 20, 600 * time.Millisecond
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			faults := drawByzantineNodes(random)
			t.Logf("Byzantine nodes %v", faults)
			// Small chunks give a light load the blocks of many chunks that a heavy one has.
			n := startNetwork(t, small, faults, "--chunk-transactions", []string{"128", "2"}[seed%2])
			n.startLoad(defaultRate)
			n.requireSealing()
			for range stepCount {
				n.injectRandomFault(random)
				time.Sleep(time.Duration(random.Int64N(int64(maxStepDelay))))
			}
			n.restoreNodes(n.listNodes())
			n.waitUntilReady(n.listNodes()...)
			n.requireSealing()
			n.checkPromisesAllowingRefusals()
		})
	}
}

func (n *network) injectRandomFault(random *rand.Rand) {
	fraction := []float64{0.1, 0.3, 1}[random.IntN(3)]
	selected := slices.DeleteFunc(n.listNodes(), func(string) bool { return random.Float64() >= fraction })
	running := slices.DeleteFunc(slices.Clone(selected), func(name string) bool { return n.running[name] == nil })
	switch random.IntN(8) {
	case 0:
		n.Logf("kill %v", running)
		n.killNodes(running...)
	case 1:
		n.Logf("pause %v", running)
		n.signalNodes(syscall.SIGSTOP, running...)
	case 2:
		n.Logf("restart %v", running)
		n.killNodes(running...)
		n.startNodes(running...)
	case 3:
		running = slices.DeleteFunc(running, func(name string) bool { return !slices.Contains(firstNodes, name) })
		n.Logf("restart with empty disks %v", running)
		n.killNodes(running...)
		for _, name := range running {
			require.NoError(n.T, os.RemoveAll(n.getDataPath(name)))
		}
		n.startNodes(running...)
	default:
		n.Logf("restore %v", selected)
		n.restoreNodes(selected)
	}
}

// restoreNodes starts the killed nodes among names, and continues the paused ones.
func (n *network) restoreNodes(names []string) {
	for _, name := range names {
		if n.running[name] == nil {
			n.startNodes(name)
		}
	}
	n.signalNodes(syscall.SIGCONT, names...)
}
