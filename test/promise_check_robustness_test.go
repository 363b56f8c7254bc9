//go:build linux && byzantine && promises

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// No value from a peer stops an honest node (I19).
func TestPromiseMutatedFields(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork("--block-interval-ms", "50")
		s.assignBehaviors([]fault{
			{"collector", "mutate-fields", 2}, {"consensus", "mutate-fields", 1}, {"executor", "mutate-fields", 1},
			{"verifier", "mutate-fields", 2}, {"gateway", "mutate-fields", 1},
		})
		s.startUnderLoad()
		for round := range 8 {
			s.waitForMetric("remint_sealing_height", float64(100*(round+1)), "consensus-1")
			// A restart ends the bans, after which the node handles the faulty peers' messages again.
			names := excludeNames(s.sampleNodes(0.25), "consensus-1")
			s.logStep("restart %v", names)
			s.killNodes(names...)
			s.startNodes(names...)
		}
		for name := range s.behaviors {
			s.waitForMetric("remint_byzantine_faults_total", 0, name)
		}
		s.checkRecord()
	})
}

// writeCrashingBinary returns a binary with the versions of next that exits at every real start. It passes a trial
// only while the file at markerPath exists.
func (s *scenario) writeCrashingBinary(next release, markerPath string) string {
	script := fmt.Sprintf(`#!/bin/sh
case "$*" in
  version*) exec %[1]q "$@";;
  *--trial=*) [ -e %[2]q ] && exec %[1]q "$@";;
esac
echo "defect in the start" >&2
exit 2
`, next.path, markerPath)
	require.NoError(s.T, os.WriteFile(s.getPath("crashing"), []byte(script), 0o700))
	return s.getPath("crashing")
}

// superviseUntil restarts each node that exits, as systemd does, until isDone.
func (s *scenario) superviseUntil(description string, isDone func() bool) {
	s.Helper()
	supervised := s.running
	// waitUntil would fail the test at an exit.
	s.running = map[string]*process{}
	s.waitUntil(description, func() bool {
		for name, p := range supervised {
			if p.hasExited() {
				s.startNodes(name)
				supervised[name] = s.running[name]
				delete(s.running, name)
			}
		}
		return isDone()
	})
	s.running = supervised
}

// isInEpoch reports whether each of names runs in epoch. Unlike sumMetric it does not wait, so that superviseUntil can
// restart a node that exits meanwhile.
func (s *scenario) isInEpoch(epoch int, names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		metrics, _ := s.fetchMonitorPage(name, "/metrics")
		return !strings.Contains(metrics, fmt.Sprintf("\nremint_epoch %d\n", epoch))
	})
}

func TestPromiseCrashingBinary(t *testing.T) {
	runScenario(t, func(s *scenario) {
		next, markerPath := getNextRelease(s.T), s.getPath("trial-passes")
		s.generateNetwork()
		s.startUnderLoad()
		crashing := s.writeCrashingBinary(next, markerPath)

		s.logStep("stage a binary that fails its trial")
		s.requireRefusal("defect in the start", "stage", "--binary", crashing, "--dir",
			s.getPath("nodes", "verifier-0"))
		require.NoError(s.T, os.Link(crashing, s.getPath("nodes", "verifier-0", "remint.staged")))
		s.waitUntil("the node rejects it", func() bool { return s.countLogLines("fails its trial", "verifier-0") > 0 })
		require.Zero(s.T, s.sumMetric("remint_staged_peer_protocol", "verifier-0"))

		s.logStep("activate a binary that passes its trial and then crashes")
		require.NoError(s.T, os.WriteFile(markerPath, nil, 0o600))
		s.stageBinary(crashing, s.listNodes()...)
		s.beginChange()
		s.proposeChange(fmt.Sprint("--peer-protocol=", next.PeerProtocol),
			fmt.Sprint("--rules-version=", next.RulesVersion))
		s.runOperatorStep("approve", "consensus-1", "consensus-2")
		s.superviseUntil("a node crashes repeatedly", func() bool {
			return s.countLogLines("defect in the start", "consensus-0") > 2
		})
		// One node gets the repair while it still crashes, and the others while they wait.
		s.stageBinary(next.path, "consensus-0")
		s.superviseUntil("staging repairs it", func() bool { return s.isInEpoch(1, "consensus-0") })
		require.NoError(s.T, os.Remove(markerPath))
		s.superviseUntil("nodes wait", func() bool {
			return s.countLogLines("waiting for a working binary", s.listNodes("consensus")...) > 0
		})

		s.logStep("stage a working binary")
		s.stageBinary(next.path, s.listNodes()...)
		s.superviseUntil("every node enters the epoch", func() bool { return s.isInEpoch(1, s.listNodes()...) })
		s.requireActiveBinary(s.listNodes()...)
		s.binaryPath = next.path
		s.checkRecord()
	})
}

func TestPromiseArchiveRepair(t *testing.T) {
	const lostSegmentCount = 4
	runScenario(t, func(s *scenario) {
		s.selectScaledBinary()
		s.generateNetwork(largeStateFlags...)
		// Each operator has its own archive. The last gateway starts later, without one.
		const lateGateway = "gateway-2"
		pruning := excludeNames(s.listReplicas(), lateGateway)
		for _, name := range pruning {
			require.NoError(s.T, os.Mkdir(s.getPath("archive-"+name), 0o700))
			archive := map[string]any{"directory": s.getPath("archive-" + name), "segment_heights": segmentHeights}
			s.updateConfigs(map[string]any{"archive": archive, "retained_heights": scaledRetainedHeights}, name)
		}
		s.replicaFlags = smallCacheFlags
		s.startNodes(s.listOtherNodes([]string{lateGateway})...)
		s.waitUntilReady(pruning...)
		s.startLoad(2 * defaultRate)
		s.startScatteredLoad()
		for _, name := range pruning {
			s.waitForMetric("remint_replica_first_height", lostSegmentCount*segmentHeights, name)
		}
		s.waitForMetric("remint_replica_sealed_height", 2*snapshotHeight, "gateway-0")

		s.logStep("delete the first segments from all archives but one")
		damaged := excludeNames(pruning, s.listNodes("executor")[s.random.IntN(scenarioRoleCounts["executor"])])
		var lostPaths []string
		for _, name := range damaged {
			paths, err := filepath.Glob(s.getPath("archive-"+name, "*", "*", "blocks", "*", "0*"))
			require.NoError(s.T, err)
			lostPaths = append(lostPaths, paths[:lostSegmentCount]...)
		}
		for _, path := range lostPaths {
			require.NoError(s.T, os.Remove(path))
		}
		for _, name := range damaged {
			s.waitForMetric("remint_archive_lost_heights_total", lostSegmentCount*segmentHeights-1, name)
			require.NotZero(s.T, s.countLogLines("the archive has lost segments", name))
		}
		s.waitUntil("every segment is restored", func() bool {
			return !slices.ContainsFunc(lostPaths, func(path string) bool {
				_, err := os.Stat(path)
				return err != nil
			})
		})
		s.waitUntil("no height is missing", func() bool {
			return s.sumMetric("remint_archive_missing_heights", pruning...) == 0
		})

		s.logStep("start a gateway that has no archive")
		s.startUntilReadyz(lateGateway)
		s.waitUntil("it has the pruned heights", func() bool {
			return s.sumMetric("remint_replica_first_height", lateGateway) == 1
		})
		s.checkRecord()
	})
}
