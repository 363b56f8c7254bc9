package protocol_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	. "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// makeMoves returns a change that moves the last count nodes of role.
func makeMoves(role peer.Role, count int) *Change {
	change, members := makeChange(), committee.GetMembers(role)
	for index, member := range members[len(members)-count:] {
		member.Address = fmt.Sprintf("moved.invalid:%d", index+1)
		change.Entries = append(change.Entries, Entry{Role: role, Member: member})
	}
	return change
}

func TestMovesCountAgainstTheFaultBound(t *testing.T) {
	for role := range peer.Gateway {
		faultBound := committee.GetFaultBound(role)
		require.NoError(t, committee.Changes().CheckChange(makeMoves(role, faultBound), &ChainState{}))
		require.ErrorContains(t, committee.Changes().CheckChange(makeMoves(role, faultBound+1), &ChainState{}), fmt.Sprintf("%d move", faultBound+1))
	}
	change := makeMoves(peer.Executor, 2)
	addLeaving(change, peer.Executor, 2)
	require.ErrorContains(t, committee.Changes().CheckChange(change, &ChainState{}), "2 executor nodes leave without a conviction and 2 move")

	change = makeMoves(peer.Executor, 1)
	addLeaving(change, peer.Executor, 6)
	addJoining(change, peer.Executor, 6)
	require.ErrorContains(t, committee.Changes().CheckChange(change, &ChainState{ConvictedExecutors: bitmap.New(0, 1, 2, 3, 4, 5)}), "3 of 10 executor nodes")
}

func TestNewSitesDoNotCountAgainstTheFaultBound(t *testing.T) {
	change := makeChange()
	for _, member := range committee.Consensus {
		member.Site = "renamed"
		change.Entries = append(change.Entries, Entry{Role: peer.Consensus, Member: member})
	}
	require.NoError(t, committee.Changes().CheckChange(change, &ChainState{}))
}

func TestConsensusJoinersDoNotCountAgainstTheFaultBound(t *testing.T) {
	change := makeChange()
	addLeaving(change, peer.Consensus, 2)
	addJoining(change, peer.Consensus, 2)
	change.ShareKeys = committee.ShareKeys
	require.NoError(t, committee.Changes().CheckChange(change, &ChainState{}))

	change.Entries = append(change.Entries, makeMoves(peer.Consensus, 1).Entries...)
	require.ErrorContains(t, committee.Changes().CheckChange(change, &ChainState{}), "1 of 4 consensus nodes are from epoch 0")
}

func TestJoinersCountAgainstTheFaultBound(t *testing.T) {
	for joiningCount, expected := range map[int]string{4: "", 5: "of 15 executor nodes, 5 join without", 6: "expected at most 5"} {
		change := makeChange()
		addJoining(change, peer.Executor, joiningCount)
		if err := committee.Changes().CheckChange(change, &ChainState{}); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
	change := makeMoves(peer.Executor, 2)
	addJoining(change, peer.Executor, 2)
	require.ErrorContains(t, committee.Changes().CheckChange(change, &ChainState{}), "2 join without replacing a convicted one and 2 move")

	change = makeChange()
	addLeaving(change, peer.Executor, 5)
	addJoining(change, peer.Executor, 5)
	require.NoError(t, committee.Changes().CheckChange(change, &ChainState{ConvictedExecutors: bitmap.New(0, 1, 2, 3, 4)}))
}
