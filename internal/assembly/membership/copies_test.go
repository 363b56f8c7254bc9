//go:build !fakecrypto

package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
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
