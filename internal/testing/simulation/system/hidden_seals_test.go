//go:build fakecrypto

package system

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// The copies have the block of a lost batch and later ones, but not the block that voids the batch. The only witness has the seal of
// one of those later blocks.
func TestRestoredNetworkSignsNothingAgainstTheVoidBelowASeal(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		height, deliverReports := s.orderLostBatch()
		s.waitUntil("further blocks are finalized", func() bool { return uint64(len(s.checker.chain)) > height+10 })
		backups := map[*member]simulation.Disk{}
		for _, m := range s.members {
			backups[m] = m.SaveDisk()
		}
		deliverReports()
		s.waitUntil("the next height is sealed", func() bool { return s.checker.getSealedHeight() > height })
		require.Positive(s.t, s.checker.results[s.checker.sealed[height]].Header.Voided.Count())
		seal := s.signSeal(s.checker.results[s.checker.sealed[height+1]].Header)
		crashMembers(s.members)
		s.runFor(time.Second)
		s.filters = nil
		s.startSealSender(0, func() protocol.Seal { return seal })
		for _, m := range s.members {
			m.hadOldDisk = true
			m.RestoreDisk(backups[m])
			m.Restart()
		}
		knownissue.ExpectFailure(s.t, s.checkNoVotes(15*time.Second))
	})
}

// A clone that shares the archive has replaced its head, and the operators reject the one seal that the nodes name.
func TestRestoredNetworkFindsItsSealBehindTheHeadOfAClone(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		var cloneSeal protocol.Seal
		s.restoreNetwork(evidenceKinds["executors' archive"], func() {}, func() {
			cloneSeal = s.makeCloneSeal(1000)
			require.NoError(s.t, s.listMembers(peer.Executor)[0].archive.WriteHead(wire.Encode(wire.AddVersion("archive head", 1, &cloneSeal))))
		})
		s.requireNoVotes(5 * time.Second)
		s.signRejections(outsideseal.Rejection{ResultIDs: []protocol.Hash{cloneSeal.Header.ComputeID()}}, s.listMembers(peer.Consensus)...)
		knownissue.ExpectFailure(s.t, s.checkNoVotes(15*time.Second))
	})
}

// checkNoVotes runs for duration, and returns an error if any consensus node votes. It delivers no vote.
func (s diskScenario) checkNoVotes(duration time.Duration) (err error) {
	defer s.addFilter(func(_ peer.ID, message node.Message) bool {
		votes, isVotes := message.(*simplex.Votes)
		if isVotes && len(votes.Votes) > 0 {
			err = fmt.Errorf("%+v was signed, expected no vote", votes.Votes[0].Ballot)
		}
		return isVotes
	})()
	s.world.RunFor(duration)
	return err
}
