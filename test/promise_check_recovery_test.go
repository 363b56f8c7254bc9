//go:build linux && byzantine && promises

package test

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildSlowClockBinary returns a binary whose role sees a clock that is 30 s slow.
var buildSlowClockBinary = sync.OnceValues(func() (string, error) {
	return buildPatchedBinary("slow-clock",
		sourcePatch{
			"../internal/runtime/host/host.go", `\{ return time\.Now\(\) \}`,
			"{ return time.Now().Add(-30 * time.Second) }",
		})
})

func TestPromiseRestoredBackups(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork()
		s.startUnderLoad()
		for _, name := range slices.Sorted(maps.Keys(restorations)) {
			s.sleepUpTo(2 * time.Second)
			s.logStep("restore %s", name)
			s.restoreAndRecover(restorations[name])
		}
		s.logStep("roll back every sealing store")
		s.rollBackSealingStores()
		s.checkRecord()
	})
}

// Each power loss discards seals whose receipts have left, and the consensus disks that had their blocks are emptied.
func TestPromiseLostConsensusDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork("--block-interval-ms", "50")
		s.createVolume()
		s.startUnderLoad()
		for _, intactCount := range []int{1, 0, 2, 1, 0} {
			consensus := s.listNodes("consensus")
			s.random.Shuffle(len(consensus), func(i, j int) { consensus[i], consensus[j] = consensus[j], consensus[i] })
			s.killNodes(consensus[:min(intactCount, 1)]...)
			s.requireSealing()
			s.sleepUpTo(time.Second)
			s.logStep("the power loss discarded %d bytes, and %v are intact", s.cutPower(), consensus[:intactCount])
			s.recoverConsensusNodes(consensus[intactCount:]...)
			s.requireSealing()
		}
		s.checkRecord()
	})
}

func TestPromiseAbsentNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		slowClockPath, err := buildSlowClockBinary()
		require.NoError(s.T, err)
		s.generateNetwork()
		s.startUnderLoad()
		s.logStep("stop f nodes of each role")
		s.stopNodesUpToTheFaultBound()

		s.logStep("partition consensus-1 and executor-1")
		s.partitionNodes("consensus-1", "executor-1")
		s.requireAbsence("consensus-3", "consensus-1")
		s.requireAbsence("executor-3", "executor-1")
		s.healPartitions()

		s.logStep("the clock of consensus-0 is 30 s slow")
		s.killNodes("consensus-0")
		s.binaryPath = slowClockPath
		s.startNodes("consensus-0")
		s.binaryPath = binaryPath
		s.waitForReadiness("behind the finalized block", "consensus-0")
		s.requireAbsence("consensus-3", "consensus-0")
		s.requireSealing()
		s.restartNodes(func(string) {}, "consensus-0")

		s.logStep("replace two consensus nodes while a third is down")
		s.replaceWhileOneNodeIsDown(func() { s.nextHost, s.nextPort = s.createHost(), 9000 })
		s.checkRecord()
	})
}
