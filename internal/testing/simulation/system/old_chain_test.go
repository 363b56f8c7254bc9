//go:build fakecrypto

package system

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// f nodes are emptied in turn and recover. After each deletion of blocks, they restart together while f others are down.
func TestOnceEmptiedNodesVoteAfterARestartOfAPrunedChain(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.config.History.RetainedHeights = testRetainedHeights
		nodes, faultBound := s.shuffleMembers(peer.Consensus), s.committee.GetFaultBound(peer.Consensus)
		crashMembers(nodes)()
		s.client = startClient(s.run, 0)
		s.waitForSeals(5)
		for _, m := range nodes[:faultBound] {
			m.RestartWithEmptyDisk()
			s.waitUntilReady(nodes...)
		}
		running := nodes[:len(nodes)-faultBound]
		crashMembers(nodes[len(running):])
		for range 2 {
			require.NoError(t, s.sealHeights(testRetainedHeights*3/2))
			crashMembers(running)()
			s.client.submitUnusedNonce()
			s.waitUntil("the transactions are answered", func() bool { return s.client.pendingCount == 0 })
		}
	})
}

// No block may end the epoch while more than protocol.MaxOmittedHeights are unsealed.
func TestChangeTakesEffectAfterALongHaltOfSealing(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.waitForSeals(5)
		returnVerifiers := crashMembers(s.listMembers(peer.Verifier))
		s.client.submitNew()
		for uint64(len(s.checker.chain)) < s.checker.getSealedHeight()+protocol.MaxOmittedHeights+50 {
			s.runFor(10 * time.Second)
		}
		s.approveChange(0)
		s.runFor(5 * time.Second)
		require.Zero(t, s.checker.getChainState().EndHeight)
		returnVerifiers()
		s.waitForEpoch(1)
	})
}
