//go:build fakecrypto

package system

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const transitionRequestType, transitionNoticeType = 160, 161

// runCloneWithAnEpochChange gives scenario a function that sends the clone's transition to recipients, from an anonymous
// gateway and from f members of each role.
func runCloneWithAnEpochChange(t *testing.T, scenario func(s cloneScenario, sendTransition func(recipients ...*member)) error) {
	var notice node.Message
	require.NoError(t, runScenarioAfterClone(t, func(s diskScenario) {
		s.world.AddObserver(func(_, _ peer.ID, message node.Message) {
			if message.Spec().Type == transitionNoticeType {
				notice = message
			}
		})
		require.NoError(t, s.requireEpochChange())
	}, func(s cloneScenario) error {
		anonymous := s.world.AddNode(peer.ID{Role: peer.Gateway, Index: gatewayCount + 10}, nil)
		return scenario(s, func(recipients ...*member) {
			for _, m := range recipients {
				anonymous.Env().Send(notice, m.ID())
				for role := range peer.Gateway {
					for _, faulty := range s.listMembers(role)[:s.committee.GetFaultBound(role)] {
						if faulty != m {
							faulty.Env().Send(notice, m.ID())
						}
					}
				}
			}
			s.world.RunFor(time.Second)
		})
	}))
}

func (s diskScenario) requireEpoch(expected uint64, members ...*member) {
	s.t.Helper()
	for _, m := range members {
		require.Equal(s.t, expected, m.committee.Epoch, "the epoch of %s", m.ID())
	}
}

func (s diskScenario) waitForLatestEpoch(members ...*member) {
	s.t.Helper()
	for _, m := range members {
		s.waitUntil(m.ID().String()+" is in the latest epoch", func() bool { return m.committee.Epoch == s.checker.committee.Epoch })
	}
}

func TestEpochChangeOfACloneIsRefusedByEveryRole(t *testing.T) {
	runCloneWithAnEpochChange(t, func(s cloneScenario, sendTransition func(...*member)) error {
		s.waitForSeals(20)
		sendTransition(s.members...)
		s.requireEpoch(0, s.members...)
		require.NoError(t, s.checkSealing(20))
		return s.requireEpochChange()
	})
}

// No node has a block after the fork, as if the network had changed its members meanwhile, and none hears an honest member.
func TestLaggingNodeRefusesTheEpochChangeOfAClone(t *testing.T) {
	runCloneWithAnEpochChange(t, func(s cloneScenario, sendTransition func(...*member)) error {
		s.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return message.Spec().Type == transitionNoticeType })
		for range 10 {
			sendTransition(s.members...)
			s.runFor(15 * time.Second)
		}
		s.requireEpoch(0, s.members...)
		s.world.SetFilter(nil)
		s.waitForSeals(20)
		require.NoError(t, s.requireEpochChange())
		s.waitForLatestEpoch(slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !s.isCurrent(m) })...)
		return s.checkSealing(20)
	})
}

// A restored network could see the same transition, so its seal delays a start like that of a gateway.
func TestEpochChangeOfACloneDelaysAStartUntilItIsRejected(t *testing.T) {
	runCloneWithAnEpochChange(t, func(s cloneScenario, sendTransition func(...*member)) error {
		crashMembers(s.members)()
		sendTransition(s.members...)
		s.rejectByQuorum(outsideseal.Rejection{RejectsAll: true}, "has a valid seal")
		s.requireEpoch(0, s.members...)
		return s.checkSealing(20)
	})
}

// replaceMembers ends the epoch with a change that replaces leaving, and then stops those.
func (s diskScenario) replaceMembers(leaving ...*member) {
	current := s.checker.committee
	change := &protocol.Change{Version: protocol.Version, GenesisHash: current.GenesisHash, Epoch: current.Epoch + 1, ClusterSize: 3}
	for _, m := range leaving {
		change.Leaving = append(change.Leaving, m.identity.NodeKey.Public())
		change.Entries = append(change.Entries, s.addJoiningMember(m.ID().Role))
	}
	for _, share := range s.dealShares(len(current.Consensus)) {
		change.ShareKeys = append(change.ShareKeys, share.Public())
	}
	data, err := json.Marshal(change)
	require.NoError(s.t, err)
	s.changes = append(s.changes, approvedChange{change.Epoch, data})
	s.waitUntil("the epoch ends", func() bool { return s.checker.committee != current })
	s.waitForSeals(40)
	crashMembers(leaving)
}

// A node of each role returns with the genesis and an empty disk. Only the collectors still have more than f members of the genesis.
func TestNodesReturnAfterAllButTheCollectorsWereReplaced(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 3*time.Second)
		s.waitForSeals(5)
		var late []*member
		var replaced [][]*member
		for _, role := range []peer.Role{peer.Consensus, peer.Executor, peer.Verifier, peer.Gateway} {
			members := s.listMembers(role)
			if late = append(late, members[0]); role != peer.Gateway {
				replaced = append(replaced, members[1:])
			}
		}
		for index := range replaced[0] {
			var leaving []*member
			for _, members := range replaced {
				leaving = append(leaving, members[min(index, len(members)):min(index+1, len(members))]...)
			}
			s.replaceMembers(leaving...)
		}
		collectors, faultBound := s.listMembers(peer.Collector), s.committee.GetFaultBound(peer.Collector)
		late = append(late, collectors[0])
		// Exactly f+1 collectors answer.
		restartCollectors := crashMembers(collectors[faultBound+2:])
		crashMembers(late)
		for _, m := range late {
			m.committee = s.committee
			m.RestartWithEmptyDisk()
		}
		s.waitForLatestEpoch(late...)
		restartCollectors()
		s.waitUntilReady(late[0])
		s.members = slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !s.isCurrent(m) })
	})
}

// readSealVoteHeight returns the first field of a seal vote.
func readSealVoteHeight(vote node.Message) uint64 {
	height, _ := binary.Uvarint(wire.Encode(vote))
	return height
}

// One consensus node combines the last seal and leaves the epoch. The others restart, and f of each role stay down, so no quorum is left.
func TestNodesFollowTheOnlyHolderOfATransition(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.waitForSeals(5)
		voters := s.shuffleMembers(peer.Consensus)
		holder := voters[0]
		s.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
			messageType := message.Spec().Type
			endHeight := s.checker.getChainState().EndHeight
			sealedHeight, _ := s.findMemberByID(from).getSealedHeight()
			isLastVote := messageType == sealVoteType && readSealVoteHeight(message) == endHeight
			return to == holder.ID() || endHeight == 0 || !isLastVote && sealedHeight < endHeight
		})
		s.enterNextEpoch()
		others := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m == holder })
		s.requireEpoch(0, others...)
		crashMembers(others)
		s.runFor(protocol.MinCloneDelay + time.Second)
		s.world.SetFilter(nil)
		absent := voters[1 : 1+s.committee.GetFaultBound(peer.Consensus)]
		for _, role := range []peer.Role{peer.Collector, peer.Executor, peer.Verifier} {
			absent = slices.Concat(absent, s.shuffleMembers(role)[:s.committee.GetFaultBound(role)])
		}
		running := slices.DeleteFunc(others, func(m *member) bool { return slices.Contains(absent, m) })
		for _, m := range running {
			m.Restart()
		}
		s.waitForLatestEpoch(running...)
		s.waitForSeals(10)
		crashMembers(absent)()
	})
}

// With f nodes of each role down, the pushes confirm a transition to every other node.
func TestEpochChangeNeedsNoRequest(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.waitForSeals(5)
		var absent []*member
		for role := range peer.Gateway {
			absent = append(absent, s.drawAbsentMembers(role)...)
		}
		restartAbsent := crashMembers(absent)
		s.waitForSeals(100)
		// The filter leaves only the pushes, because a message of the ended epoch would also get the transition as its answer.
		s.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
			return message.Spec().Type != transitionRequestType && (s.findMemberByID(to).committee.Epoch == 0 || message.Spec().Type == transitionNoticeType)
		})
		s.enterNextEpoch()
		s.waitForLatestEpoch(slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return slices.Contains(absent, m) })...)
		s.world.SetFilter(nil)
		restartAbsent()
	})
}
