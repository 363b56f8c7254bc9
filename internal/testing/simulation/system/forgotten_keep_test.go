//go:build fakecrypto

package system

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// decisionVotesType is that of a message which package sealing does not export.
const decisionVotesType wire.MessageType = 98

func isVoidProposal(message node.Message) bool {
	proposal, isProposal := message.(*simplex.Proposal)
	return isProposal && slices.ContainsFunc(proposal.Block.Payload.Decisions, func(certified protocol.CertifiedDecision) bool {
		return certified.Decision.Kind == protocol.VoidBatch
	})
}

// One node certifies the void of a batch and is cut off. The batch reappears, and the others keep and seal its height. They are
// then restored from before the keep, and the node with the void returns.
func TestRestoredDisksForgetNoSealedKeep(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		height, deliverReports := s.orderLostBatch()
		voters := s.shuffleMembers(peer.Consensus)
		holder, restored := voters[0], voters[1:]
		var isCertified bool
		dropVoids := func(to peer.ID, message node.Message) bool {
			isCertified = isCertified || isVoidProposal(message)
			return isVoidProposal(message) || to == holder.ID() && isCertified
		}
		s.addFilter(dropVoids)
		s.addFilter(func(to peer.ID, message node.Message) bool {
			return message.Spec().Type == decisionVotesType && to != holder.ID()
		})
		deliverReports()
		s.waitUntil("the void is certified", func() bool { return isCertified })

		// The others restart, after which they repeat no attestation of a batch that has a draw.
		s.filters = nil
		s.addFilter(dropVoids)
		s.dropMessages(new(protocol.BatchOffer).Spec().Type)
		s.dropMessages(new(protocol.CertificateNotice).Spec().Type)
		deliverDecisionVotes := s.dropMessages(decisionVotesType)
		s.runFor(5 * time.Second)
		crashMembers(restored)()
		s.runFor(5 * time.Second)
		require.Less(s.t, s.checker.getSealedHeight(), height)

		s.addFilter(func(to peer.ID, _ node.Message) bool { return to.Role == peer.Collector })
		deliverOffers := s.dropMessages(tipOfferType)
		backups := map[*member]simulation.Disk{}
		for _, m := range slices.Concat(restored, s.listMembers(peer.Executor)) {
			backups[m] = m.SaveDisk()
		}
		deliverDecisionVotes()
		isSealed := func() bool { return s.checker.getSealedHeight() >= height }
		_, err := s.runUntil(isSealed, 10*time.Second)
		require.NoError(s.t, err)
		deliverOffers()
		s.waitUntil("the height is sealed", isSealed)
		require.Positive(s.t, s.report.Counts["keep_height"])
		require.Zero(s.t, s.report.Counts["void_batch"])

		crashMembers(slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m == holder }))
		s.runFor(time.Second)
		s.filters = nil
		s.dropMessages(decisionVotesType)
		s.addFilter(func(_ peer.ID, message node.Message) bool {
			if status, isStatus := message.(*protocol.ChainStatus); isStatus && status.Tip.ChainState.GetVoided(height).Count() > 0 {
				s.t.Fatalf("block %d voids a batch of the sealed height %d", status.Tip.Height, height)
			}
			return false
		})
		for _, m := range s.members {
			if backup, isRestored := backups[m]; isRestored {
				m.hadOldDisk = true
				m.RestoreDisk(backup)
			}
			if m.ID().Role != peer.Gateway {
				m.restartIfStopped()
			}
		}
		// Unlike runFor, this continues after a fork of the empty blocks.
		s.world.RunFor(20 * time.Second)
		require.ErrorContains(s.t, checkReady(restored[0]), "a verifier has the finalized height")
		s.filters = nil
		s.resumeOrderingAfterFullStop(voters)
		s.waitUntilReady(voters...)
	})
}
