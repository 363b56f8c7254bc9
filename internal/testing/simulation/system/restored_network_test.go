//go:build fakecrypto

package system

import (
	"fmt"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/simulation"
)

// Every node is restored from a copy of one moment, so no node that answers can tell the start from one after a crash.
func TestNetworkRestoredFromCopiesSignsNothingAgainstALaterSeal(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		backups := map[*member]simulation.Disk{}
		for _, m := range s.members {
			backups[m] = m.SaveDisk()
		}
		s.waitForSeals(10)
		sealedView := s.checker.blocks[s.checker.chain[s.checker.getSealedHeight()]].Header.View
		crashMembers(s.members)
		s.runFor(time.Second)
		var voteErr error
		s.addFilter(func(sender peer.ID, message node.Message) bool {
			votes, isVotes := message.(*simplex.Votes)
			if isVotes && votes.View <= sealedView {
				voteErr = fmt.Errorf("%s votes in view %d, expected none up to the sealed view %d", sender, votes.View, sealedView)
			}
			return isVotes
		})
		for _, m := range s.members {
			m.hadOldDisk = true
			m.RestoreDisk(backups[m])
			m.Restart()
		}
		s.runFor(5 * time.Second)
		knownissue.ExpectFailure(s.t, voteErr)
	})
}
