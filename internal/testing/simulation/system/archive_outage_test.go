//go:build fakecrypto

package system

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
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
		s.waitForSeals(10)
	})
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
