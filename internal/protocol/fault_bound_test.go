package protocol_test

import (
	"fmt"
	"slices"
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

func TestConsensusJoinersCountAgainstTheFaultBound(t *testing.T) {
	for _, test := range []struct {
		leavingCount, joiningCount, movingCount int
		expected                                string
	}{
		{1, 1, 0, ""},
		{0, 1, 0, ""},
		{2, 2, 0, "of 4 consensus nodes, 2 join"},
		{0, 2, 0, "of 6 consensus nodes, 2 join"},
		{2, 5, 0, "of 7 consensus nodes, 5 join"},
		{1, 1, 1, "1 join without replacing a convicted one and 1 move"},
		{2, 2, 1, "1 of 4 consensus nodes are from epoch 0"},
	} {
		change := makeMoves(peer.Consensus, test.movingCount)
		addLeaving(change, peer.Consensus, test.leavingCount)
		addJoining(change, peer.Consensus, test.joiningCount)
		change.ShareKeys = slices.Repeat(committee.ShareKeys[:1], len(committee.Consensus)-test.leavingCount+test.joiningCount)
		if err := committee.Changes().CheckChange(change, &ChainState{}); test.expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expected)
		}
	}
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

// Earlier releases approved such changes.
func TestSealedChangeWithTooManyConsensusJoinersStaysValid(t *testing.T) {
	change := makeChange()
	addLeaving(change, peer.Consensus, 2)
	addJoining(change, peer.Consensus, 2)
	change.ShareKeys = committee.ShareKeys
	_, err := committee.Changes().ApplyTransition(makeTransition(t, change))
	require.NoError(t, err)
}
