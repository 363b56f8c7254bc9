//go:build linux && byzantine && promises

package test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// backedUpFileNames are the files that "Backup" in docs/operations.md tells an operator to keep.
var backedUpFileNames = []string{"keys.json", "config.json", "genesis.json", "accounts.bin"}

// backUpFiles replaces the backups of names by those of backedUpFileNames that their directories hold.
func (s *scenario) backUpFiles(names ...string) {
	s.Helper()
	for _, name := range names {
		require.NoError(s.T, os.MkdirAll(s.getPath("file-backups", name), 0o700))
		for _, fileName := range backedUpFileNames {
			content, err := os.ReadFile(s.getPath("nodes", name, fileName))
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
			require.NoError(s.T, err)
			require.NoError(s.T, os.WriteFile(s.getPath("file-backups", name, fileName), content, 0o600))
		}
	}
}

// replaceMachine leaves only the log and the files of backUpFiles in the directory of the stopped node with name.
func (s *scenario) replaceMachine(name string) {
	s.Helper()
	paths, err := filepath.Glob(s.getPath("nodes", name, "*"))
	require.NoError(s.T, err)
	for _, path := range excludeNames(paths, s.getLogPath(name)) {
		require.NoError(s.T, os.RemoveAll(path))
	}
	require.NoError(s.T, os.CopyFS(s.getPath("nodes", name), os.DirFS(s.getPath("file-backups", name))))
}

// loseMachines replaces the machines of the consensus nodes lost and of others at once. It starts the nodes as usual,
// and requires the symptom that the manual describes.
func (s *scenario) loseMachines(lost []string, others ...string) {
	s.Helper()
	s.sleepUpTo(2 * time.Second)
	names := slices.Concat(lost, others)
	s.logStep("replace the machines of %v", names)
	s.killNodes(names...)
	for _, name := range names {
		s.replaceMachine(name)
	}
	s.startStoppedNodes()
	s.waitForReadiness("empty or old disk", lost...)
}

// shuffleNodes returns the names of the nodes of role in a random order.
func (s *scenario) shuffleNodes(role string) []string {
	names := s.listNodes(role)
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// recoverFromLostMachines loses 2, 3 and 4 of the 4 consensus nodes. Only the steps of the manual stop other nodes.
func (s *scenario) recoverFromLostMachines(beforeTotalLoss func()) {
	s.Helper()
	consensus := s.shuffleNodes("consensus")
	s.logStep("the intact %s lags", consensus[3])
	s.killNodes(consensus[3])
	s.requireSealing()
	s.loseMachines(consensus[:2])

	s.logStep("a count that is too high keeps the nodes waiting")
	s.terminateNodes(consensus[:2]...)
	s.startWithIntactCount(3, consensus[:2]...)
	for _, name := range consensus[:2] {
		s.waitUntil(name+" waits after the answers of both intact nodes", func() bool {
			reason, isReady := s.fetchMonitorPage(name, "/readyz")
			// An answer does not count while only its sender remembers its certificates, which may be a clone's.
			answerCount := 2 - strings.Count(reason, "have certificates that at most f nodes remember")
			return !isReady && strings.Contains(reason, fmt.Sprint(answerCount, " other consensus nodes with an intact disk have answered, expected 3"))
		})
	}
	s.recoverConsensusNodes(consensus[:2]...)
	s.waitForReadiness("", s.listNodes()...)
	s.requireSealing()

	for _, lostCount := range []int{3, 4} {
		if lostCount == len(consensus) {
			beforeTotalLoss()
		}
		lost := s.shuffleNodes("consensus")[:lostCount]
		s.loseMachines(lost, s.shuffleNodes("executor")[0], s.shuffleNodes("collector")[0],
			s.shuffleNodes("gateway")[0])
		s.recoverConsensusNodes(lost...)
		s.waitForReadiness("", s.listNodes()...)
		s.requireSealing()
	}
}

func TestPromiseLostMachines(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork()
		s.backUpFiles(s.listNodes()...)
		s.startUnderLoad()
		s.recoverFromLostMachines(func() {})
		s.checkRecord()
	})
}

// The backups predate the epoch and its key shares.
func TestPromiseLostMachinesAfterAResharing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork()
		s.backUpFiles(s.listNodes()...)
		s.startUnderLoad()
		s.nextHost, s.nextPort = s.createHost(), 9000
		joining := s.proposeReplacement("consensus-0", "consensus-3")
		s.backUpFiles(joining)
		s.startNodes(joining)
		s.approveProposal(listNames("consensus", 3))
		s.stopLeavingNode("consensus-3", joining)
		s.waitForReadiness("", s.listNodes()...)

		s.logStep("replace every machine in turn")
		s.restartInTurn(s.replaceMachine, storingRoles...)
		s.recoverFromLostMachines(func() { s.backUpFiles(s.listNodes("consensus")...) })
		s.checkRecord()
	})
}
