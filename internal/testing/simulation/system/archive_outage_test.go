//go:build fakecrypto

package system

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/simulation"
)

// startArchiveOutage runs the network until its executors have lost their archive.
func (s diskScenario) startArchiveOutage() {
	path := s.addArchive(peer.Executor)
	s.client = startClient(s.run, 0)
	s.runFor(3 * time.Second)
	require.NoError(s.t, os.Rename(path, path+"-unmounted"))
	s.waitForSeals(10)
}

func TestUnreachableArchiveStopsNoRestartOfOnlyTheConsensusNodes(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.startArchiveOutage()
		crashMembers(s.listMembers(peer.Consensus))()
		expected := s.checker.getSealedHeight() + 10
		isSealing, err := s.runUntil(func() bool { return s.checker.getSealedHeight() >= expected }, livenessTimeout)
		require.NoError(s.t, err)
		if !isSealing {
			err = fmt.Errorf("the sealed height is %d, expected %d", s.checker.getSealedHeight(), expected)
		}
		knownissue.ExpectFailure(s.t, err)
	})
}

// f+1 executors have the archive. One of them is paused from before the backup, and is the only node that is not restored.
func TestLaggingExecutorHidesNoUnreadArchive(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		path, executors := s.addArchive(peer.Executor), s.listMembers(peer.Executor)
		for _, m := range executors[s.committee.GetFaultBound(peer.Executor)+1:] {
			m.Crash()
			m.archive = nil
			m.Restart()
		}
		s.client = startClient(s.run, 0)
		s.runFor(3 * time.Second)
		s.waitForSeals(10)
		lagging := executors[0]
		lagging.Pause()
		deliverMessages := s.addFilter(func(recipient peer.ID, _ node.Message) bool { return recipient == lagging.ID() })
		restored := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m == lagging })
		backups := saveDisks(restored)
		s.runFor(3 * time.Second)
		s.waitForSeals(10)
		s.runFor(2 * time.Second)
		crashMembers(restored)
		intactDisks := saveDisks(restored)
		require.NoError(s.t, os.Rename(path, path+"-unmounted"))
		lagging.Resume()
		s.runFor(5 * time.Second)
		deliverMessages()
		restartWithDisks(restored, backups)
		s.requireNoVotes(15 * time.Second)
		require.NoError(s.t, os.Rename(path+"-unmounted", path))
		s.requireWaitForSeal("the archive of executor-")
		crashMembers(restored)
		s.runFor(time.Second)
		restartWithDisks(restored, intactDisks)
	})
}

func saveDisks(members []*member) (disks []simulation.Disk) {
	for _, m := range members {
		disks = append(disks, m.SaveDisk())
	}
	return disks
}

func restartWithDisks(members []*member, disks []simulation.Disk) {
	for index, m := range members {
		m.RestoreDisk(disks[index])
		m.Restart()
	}
}

// Every process is replaced at the start of an epoch, and one executor and f consensus nodes have no binary. A gateway has the seal of a clone.
func TestSwitchOfBinariesWaitsForNoWitness(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		startedAt := s.world.Now()
		s.startArchiveOutage()
		seal := s.makeCloneSeal(1000)
		s.enterNextEpoch()
		deliverVotes := s.addFilter(func(_ peer.ID, message node.Message) bool {
			_, isVotes := message.(*simplex.Votes)
			return isVotes
		})
		s.waitForLatestEpoch(s.members...)
		crashMembers(s.members)
		deliverVotes()
		s.startSealSender(0, func() protocol.Seal { return seal })
		s.config.EarlierUptime = s.world.Now().Sub(startedAt)
		unstaged := append(s.drawAbsentMembers(peer.Consensus), s.drawAbsentMembers(peer.Executor)...)
		for _, m := range s.members {
			if !slices.Contains(unstaged, m) {
				m.Restart()
			}
		}
		s.waitForSeals(10)
	})
}
