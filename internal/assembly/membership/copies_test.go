//go:build !fakecrypto

package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func TestReadyNodeHasItsRecoveredShareInItsKeys(t *testing.T) {
	f := newFixture(t, 1)
	f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4)
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	f.enterReplacement(next)
	restored := f.machines[1]
	f.restoreOldKeys(restored)
	f.waitUntilReady(restored)
	backup, err := nodedir.Load(restored.directory.Path)
	require.NoError(t, err)
	require.Equal(t, next.ShareKeys[1].Bytes(), backup.Identity.ShareKey.Public().Bytes())
}

func TestVoteWaitsForTheCopyOfAnHonestExecutor(t *testing.T) {
	f := newFixture(t, 1)
	for _, executor := range f.executors[1:] {
		executor.Crash()
	}
	f.approveProposal(makeProposal(f.makeChange()), 0, 1, 2, 3, 4)
	f.RunFor(20 * time.Second)
	require.Empty(t, f.listVoters())
	require.Equal(t, &Count{1, 2, []string{"executor-1", "executor-2", "executor-3"}}, f.getReport(1).Proposals[0].Copies)
	f.executors[1].Restart()
	f.waitForQuorum(resharingTimeout)
}

// Every consensus node returns with the backup from before the change, whose decision the chain has.
func TestExecutorsRestoreADecidedChangeAndItsShares(t *testing.T) {
	f := newFixture(t, 1)
	f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4)
	changeData := f.waitForQuorum(resharingTimeout)
	for _, m := range f.machines {
		m.Crash()
	}
	f.RunFor(time.Second)
	f.canRequestCopies, f.decidedID = true, protocol.MakeEndDecision(changeData).ChangeID
	for _, m := range f.machines {
		f.restoreOldKeys(m)
	}
	require.Equal(t, changeData, f.waitForQuorum(resharingTimeout))

	next := f.makeNextCommittee(changeData)
	f.decidedID = protocol.Hash{}
	f.enterReplacement(next)
	require.Empty(t, f.listHolders(next))
	for _, m := range f.machines[1:] {
		f.waitUntilReady(m)
	}
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, joinerIndex}, f.listHolders(next))
}

// Machine 6 is absent from the resharing, and machine 1 relays wrong copies.
func TestRestoresInTurnKeepTheShareOfAnAbsentHolder(t *testing.T) {
	const absent, faulty = 6, 1
	f := newFixture(t, 1)
	f.machines[absent].Isolate()
	approval := &Approval{Proposal: *f.makeReplacement(), Absent: []eddsa.PublicKey{f.committee.Consensus[absent].NodeKey}}
	for _, m := range f.machines[:absent] {
		require.NoError(t, m.directory.WriteApproval(1, wire.Encode(approval)))
	}
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	f.enterReplacement(next)
	f.RunFor(resharingTimeout)
	wrong := f.machines[faulty].agent.board.shares.encrypted[0]
	areRelaysLost := false
	f.alterUpdate = func(sender, _ int, message *update) bool {
		if sender == faulty {
			message.relayedIndex, message.relayedShare, message.share = absent, &wrong, nil
		} else if areRelaysLost {
			message.relayedShare = nil
		}
		return true
	}
	for _, m := range slices.Concat(f.machines[faulty+1:absent], f.machines[joinerIndex:]) {
		// The node stores the holders' own copies, and restarts before any relay arrives.
		areRelaysLost = true
		f.restoreOldKeys(m)
		f.RunFor(resharingTimeout + stateLifetime)
		m.Restart()
		areRelaysLost = false
		f.RunFor(resharingTimeout)
		require.NoError(t, m.agent.CheckReady())
	}
	require.NotContains(t, f.listHolders(next), absent)
	f.Heal()
	f.RunFor(resharingTimeout)
	require.Contains(t, f.listHolders(next), absent)
}
