package epoch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

const endTimeMs = 1000

var lateTip, continuedTip = protocol.BlockHeader{TimeMs: endTimeMs - 1}, protocol.BlockHeader{TimeMs: endTimeMs + 1}

// runAheadOfNetwork returns the failure of a node of role in epoch 2, or nil. The consensus nodes are in networkEpoch, and have tips.
func runAheadOfNetwork(t *testing.T, role peer.Role, networkEpoch uint64, tips [4]protocol.BlockHeader) error {
	largeGenesis, keys := devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: len(tips), Executors: 1, Verifiers: 1})
	committee, err := protocol.NewCommittee(largeGenesis)
	require.NoError(t, err)
	for range 2 {
		// The nodes have saved this epoch, so nothing verifies its transition.
		next := *committee
		next.Epoch, next.Previous, next.Transition = committee.Epoch+1, committee, &protocol.Transition{}
		getLastResult(next.Transition).TimeMs, committee = endTimeMs, &next
	}
	world := simulation.NewWorld(1, simulation.Options{})
	addNode := func(id peer.ID, config Config, register func(node.Env)) {
		if id.Role != peer.Gateway {
			config.NodeKey = keys[id].NodeKey.Public()
		}
		config.Host, config.StartRole = &testNode{}, func(env node.Env, _ *protocol.Committee, _ protocol.Identity) error {
			register(env)
			return nil
		}
		world.AddNode(id, func(env node.Env) error { return NewSupervisor(env, config).Start() })
	}
	for index, id := range committee.ListIDs(peer.Consensus) {
		addNode(id, Config{Committee: committee.FindByEpoch(networkEpoch)}, func(env node.Env) {
			node.Handle(env, func(sender peer.ID, _ *protocol.Subscribe) { env.Send(&protocol.ChainStatus{Tip: tips[index]}, sender) }, role)
		})
	}
	addNode(peer.ID{Role: role}, Config{Committee: committee, IsCurrent: func() bool { return false }}, func(env node.Env) {
		node.Handle(env, func(peer.ID, *protocol.ChainStatus) {}, peer.Consensus)
	})
	world.RunFor(time.Minute)
	return world.Err()
}

func TestGatewayFailsOnlyIfMoreThanFNodesContinueAnEndedEpoch(t *testing.T) {
	endedTip := continuedTip
	endedTip.ChainState.EndHeight = 1
	for epoch := range uint64(2) {
		run := func(tips ...protocol.BlockHeader) error {
			return runAheadOfNetwork(t, peer.Gateway, epoch, [4]protocol.BlockHeader(tips))
		}
		require.NoError(t, run(lateTip, lateTip, lateTip, lateTip), "restored nodes")
		require.NoError(t, run(endedTip, endedTip, endedTip, endedTip), "nodes that end the epoch")
		require.NoError(t, run(continuedTip, lateTip, lateTip, lateTip), "f faulty nodes")
		require.ErrorContains(t, run(continuedTip, continuedTip, lateTip, lateTip), "another ledger with this genesis")
	}
}

func TestMemberInAGivenUpEpochFails(t *testing.T) {
	for _, role := range []peer.Role{peer.Collector, peer.Executor, peer.Verifier} {
		err := runAheadOfNetwork(t, role, 0, [4]protocol.BlockHeader{continuedTip, continuedTip, continuedTip, continuedTip})
		require.ErrorContains(t, err, "another ledger with this genesis", role)
		require.NoError(t, runAheadOfNetwork(t, role, 0, [4]protocol.BlockHeader{continuedTip, lateTip, lateTip, lateTip}), role)
	}
}

// endEpochAt returns the epoch after committee, whose last block has height and timeMs.
func endEpochAt(t *testing.T, committee *protocol.Committee, height, timeMs uint64) *protocol.Committee {
	transition := makeTransition(committee, encodeEmptyChange(committee, 0))
	transition.Block.Header.Height, transition.Block.Header.TimeMs = height, timeMs
	transition.Record = makeRecord(committee, &transition.Block.Header)
	next, err := committee.Changes().ApplyTransition(transition)
	require.NoError(t, err)
	return next
}

// runStaleGateway returns the failure of a gateway in saved that verifies no block, or nil. The members are in current.
func runStaleGateway(t *testing.T, saved, current *protocol.Committee) error {
	world := simulation.NewWorld(1, simulation.Options{})
	startNode(t, world, consensusID, executorID, current)
	startNode(t, world, executorID, consensusID, current)
	world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) error {
		return NewSupervisor(env, Config{
			Committee: saved, Host: &testNode{}, IsCurrent: func() bool { return false },
			StartRole: func(node.Env, *protocol.Committee, protocol.Identity) error { return nil },
		}).Start()
	})
	world.RunFor(time.Minute)
	return world.Err()
}

func TestGatewayInAGivenUpEpochFailsAfterAnotherChange(t *testing.T) {
	first := makeFirstEpoch(t)
	givenUp, second := endEpochAt(t, first, 100, endTimeMs), endEpochAt(t, first, 10, endTimeMs+1)
	for name, current := range map[string]*protocol.Committee{
		"same epoch number":                 second,
		"later epoch below the base height": endEpochAt(t, second, 20, endTimeMs+2),
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, runStaleGateway(t, second, current), "a gateway of the members' ledger")
			require.ErrorContains(t, runStaleGateway(t, givenUp, current), "another ledger with this genesis")
		})
	}
}

// The members' transition into epoch 2 verifies in the given-up epoch 1, and the role then has recent blocks.
func TestNodeFailsAlthoughALaterTransitionFitsItsGivenUpEpoch(t *testing.T) {
	first := makeFirstEpoch(t)
	givenUp, third := endEpochAt(t, first, 100, endTimeMs), endEpochAt(t, endEpochAt(t, first, 10, endTimeMs+1), 200, endTimeMs+2)
	world := simulation.NewWorld(1, simulation.Options{})
	startNode(t, world, executorID, verifierID, third)
	verifier := startNode(t, world, verifierID, executorID, givenUp)
	world.RunFor(time.Minute)
	require.NoError(t, world.Err())
	require.Equal(t, third.Epoch, verifier.Committee.Epoch)
	startNode(t, world, consensusID, executorID, third)
	world.RunFor(time.Minute)
	require.ErrorContains(t, world.Err(), "epoch 1 is of another ledger with this genesis")
}

func TestRestartedNodeFailsWithAGivenUpEpochBeforeMatchingOnes(t *testing.T) {
	first := makeFirstEpoch(t)
	third := endEpochAt(t, endEpochAt(t, first, 10, endTimeMs+1), 200, endTimeMs+2)
	saved := *third
	saved.Previous = endEpochAt(t, first, 100, endTimeMs)
	world := simulation.NewWorld(1, simulation.Options{})
	startNode(t, world, consensusID, verifierID, third)
	startNode(t, world, verifierID, consensusID, &saved)
	world.RunFor(time.Minute)
	require.ErrorContains(t, world.Err(), "epoch 1 is of another ledger with this genesis")
}

func TestNodeThatAGivenUpChangeRemovedFails(t *testing.T) {
	first := makeFirstEpoch(t)
	second := endEpochAt(t, first, 10, endTimeMs+1)
	run := func(saved *protocol.Committee) error {
		world := simulation.NewWorld(1, simulation.Options{})
		startNode(t, world, consensusID, executorID, second)
		// No member has the zero NodeKey, so no role starts.
		world.AddNode(verifierID, func(env node.Env) error {
			return NewSupervisor(env, Config{Committee: saved, Host: &testNode{}}).Start()
		})
		world.RunFor(time.Minute)
		return world.Err()
	}
	require.NoError(t, run(second))
	require.ErrorContains(t, run(endEpochAt(t, first, 100, endTimeMs)), "another ledger with this genesis")
}

// runAmongTransitions returns the failure of a stale node of role in epoch 1, which began at endTimeMs, or nil.
// The consensus nodes have transitions with timesMs, or are in epoch 0 with a late tip for a time of 0.
func runAmongTransitions(t *testing.T, seed uint64, role peer.Role, timesMs []uint64) error {
	largeGenesis, keys := devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: len(timesMs), Executors: 1, Verifiers: 1})
	first, err := protocol.NewCommittee(largeGenesis)
	require.NoError(t, err)
	world, subject := simulation.NewWorld(seed, simulation.Options{}), peer.ID{Role: role}
	world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		// The transitions have no signatures, so only the subject gets them.
		_, isNotice := message.(*transitionNotice)
		return !isNotice || to == subject
	})
	addNode := func(id peer.ID, timeMs uint64) {
		config := Config{Committee: first, Host: &testNode{}, IsCurrent: func() bool { return id != subject }}
		if timeMs > 0 {
			next := *first
			next.Epoch, next.Previous, next.Transition = 1, first, makeTransition(makeFirstEpoch(t), nil)
			getLastResult(next.Transition).TimeMs, config.Committee = timeMs, &next
		}
		if id.Role != peer.Gateway {
			config.NodeKey = keys[id].NodeKey.Public()
		}
		config.StartRole = func(env node.Env, _ *protocol.Committee, _ protocol.Identity) error {
			node.Handle(env, func(sender peer.ID, _ *protocol.Subscribe) { env.Send(&protocol.ChainStatus{Tip: lateTip}, sender) }, role)
			return nil
		}
		world.AddNode(id, func(env node.Env) error {
			s := NewSupervisor(env, config)
			if id != subject {
				// The other nodes only answer.
				s.givenUp.isAsked = map[peer.ID]bool{}
			}
			return s.Start()
		})
	}
	for index, timeMs := range timesMs {
		if id := (peer.ID{Role: peer.Consensus, Index: index}); id != subject {
			addNode(id, timeMs)
		}
	}
	addNode(subject, endTimeMs)
	world.RunFor(time.Minute)
	return world.Err()
}

func TestNodeFailsOnlyIfMoreThanFNodesHaveALaterTransition(t *testing.T) {
	const faultBound = 5
	makeTimes := func(otherTimeMs uint64, laterCount int) []uint64 {
		return slices.Concat(slices.Repeat([]uint64{otherTimeMs}, 3*faultBound+1-laterCount), slices.Repeat([]uint64{endTimeMs + 1}, laterCount))
	}
	for _, role := range []peer.Role{peer.Collector, peer.Consensus, peer.Executor, peer.Verifier, peer.Gateway} {
		for seed := range uint64(3) {
			for name, otherTimeMs := range map[string]uint64{"the same epoch": endTimeMs, "no epoch": 0, "a given-up epoch": endTimeMs - 1} {
				err := runAmongTransitions(t, seed, role, makeTimes(otherTimeMs, faultBound))
				require.NoError(t, err, "%s, seed %d: f nodes lie, and the others have %s", role, seed, name)
			}
			err := runAmongTransitions(t, seed, role, makeTimes(endTimeMs, 3*faultBound))
			require.ErrorContains(t, err, "another ledger with this genesis", "%s, seed %d", role, seed)
		}
	}
}
