package epoch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// emptiedNode has saved epochs, and no data.
type emptiedNode struct {
	testNode
	savedEpoch  uint64
	isConfirmed bool
	started     []*protocol.Committee
}

func (n *emptiedNode) GetRetainedEpochs() (uint64, RetainedEpochs) { return n.savedEpoch, n }

func (n *emptiedNode) ConfirmEpochs() error {
	n.isConfirmed = true
	return nil
}

func (n *emptiedNode) DiscardEpochsAfter(epoch uint64) error {
	n.savedEpoch = epoch
	return nil
}

func startEmptiedNode(world *simulation.World, id peer.ID, committee *protocol.Committee) *emptiedNode {
	n, config := &emptiedNode{savedEpoch: committee.Epoch}, Config{Committee: committee}
	if id.Role != peer.Gateway {
		config.NodeKey = identities[id].NodeKey.Public()
	}
	config.Host, config.StartRole = n, func(_ node.Env, committee *protocol.Committee, _ protocol.Identity) error {
		n.started = append(n.started, committee)
		return nil
	}
	world.AddNode(id, func(env node.Env) error {
		n.Supervisor = NewSupervisor(env, config)
		return n.Start()
	})
	return n
}

// endEpochDifferently returns the epoch after committee in another ledger than that of endEpoch.
func endEpochDifferently(t *testing.T, committee *protocol.Committee) *protocol.Committee {
	transition := makeTransition(committee, encodeEmptyChange(committee, 0))
	transition.Block.Header.TimeMs++
	transition.Record = makeRecord(committee, &transition.Block.Header)
	next, err := committee.Changes().ApplyTransition(transition)
	require.NoError(t, err)
	return next
}

func TestEmptiedNodeRunsOnlyInTheEpochsOfItsPeers(t *testing.T) {
	first := makeFirstEpoch(t)
	second := endEpoch(t, first)
	third := endEpoch(t, second)
	for name, test := range map[string]struct {
		saved, expected *protocol.Committee
		keptEpoch       uint64
	}{
		"same epoch":            {third, third, 2},
		"late":                  {second, third, 1},
		"other last epoch":      {endEpochDifferently(t, second), third, 1},
		"other epoch, and late": {endEpochDifferently(t, first), third, 0},
		"more epochs":           {endEpochDifferently(t, endEpochDifferently(t, first)), second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			world := simulation.NewWorld(1, simulation.Options{})
			startNode(t, world, executorID, consensusID, test.expected)
			n := startEmptiedNode(world, verifierID, test.saved)
			world.RunFor(time.Minute)
			require.NoError(t, world.Err())
			require.NoError(t, n.CheckRunning())
			require.Equal(t, test.expected.Epoch, n.Committee.Epoch)
			require.Equal(t, test.keptEpoch, n.savedEpoch)
			require.Equal(t, test.keptEpoch > 0, n.isConfirmed)
			for _, committee := range n.started {
				require.Equal(t, committee.Epoch, committee.FindCommonEpoch(test.expected))
			}
		})
	}
}

func TestEmptiedGatewayDiscardsAGivenUpEpochBeforeAMatchingOne(t *testing.T) {
	first := makeFirstEpoch(t)
	third := endEpoch(t, endEpoch(t, first))
	// The gateway has saved the members' transition into epoch 2 after a given-up one into epoch 1.
	saved := *third
	saved.Previous = endEpochDifferently(t, first)
	// The seed selects the queried epochs and the order of the answers.
	for seed := range uint64(8) {
		world := simulation.NewWorld(seed, simulation.Options{})
		startNode(t, world, executorID, consensusID, third)
		gateway := startEmptiedNode(world, peer.ID{Role: peer.Gateway}, &saved)
		world.RunFor(time.Minute)
		require.NoError(t, world.Err())
		require.NoError(t, gateway.CheckRunning())
		require.Equal(t, third.Epoch, gateway.Committee.Epoch)
		for _, committee := range gateway.started {
			require.Equal(t, committee.Epoch, committee.FindCommonEpoch(third), "seed %d", seed)
		}
	}
}

func TestEmptiedNodeComparesEachOfManyEpochs(t *testing.T) {
	const epochCount, givenUpEpoch = 40, 29
	current := makeFirstEpoch(t)
	for range epochCount {
		current = endEpoch(t, current)
	}
	mixed := endEpochDifferently(t, current.FindByEpoch(givenUpEpoch-1))
	for mixed.Epoch < epochCount {
		next := *current.FindByEpoch(mixed.Epoch + 1)
		next.Previous, mixed = mixed, &next
	}
	for saved, keptEpoch := range map[*protocol.Committee]uint64{current: epochCount, mixed: givenUpEpoch - 1} {
		world := simulation.NewWorld(1, simulation.Options{})
		startNode(t, world, executorID, consensusID, current)
		n := startEmptiedNode(world, verifierID, saved)
		require.True(t, world.RunUntil(func() bool { return n.CheckRunning() == nil && n.Committee.Epoch == epochCount }, 15*time.Second))
		require.Equal(t, keptEpoch, n.savedEpoch)
		require.EqualValues(t, epochCount, n.Committee.FindCommonEpoch(current))
	}
}

func TestEmptiedGatewayDiscardsEpochsThatConsensusNodesLack(t *testing.T) {
	first, world, tip := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{}), lateTip
	world.AddNode(consensusID, func(env node.Env) error {
		return NewSupervisor(env, Config{
			Committee: first, NodeKey: identities[consensusID].NodeKey.Public(), Host: &testNode{},
			StartRole: func(env node.Env, _ *protocol.Committee, _ protocol.Identity) error {
				node.Handle(env, func(sender peer.ID, _ *protocol.Subscribe) { env.Send(&protocol.ChainStatus{Tip: tip}, sender) }, peer.Gateway)
				return nil
			},
		}).Start()
	})
	gateway := startEmptiedNode(world, peer.ID{Role: peer.Gateway}, endEpochAt(t, endEpochAt(t, first, 10, endTimeMs), 20, endTimeMs+2))
	world.RunFor(time.Minute)
	require.EqualValues(t, 2, gateway.savedEpoch, "a lagging node has made the gateway discard an epoch")

	tip = continuedTip
	world.RunFor(time.Minute)
	require.NoError(t, world.Err())
	require.Equal(t, []*protocol.Committee{first}, gateway.started)
	require.Zero(t, gateway.savedEpoch)
}

func TestEmptiedMembersInformOnlyConsensusNodes(t *testing.T) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	second := endEpoch(t, first)
	verifier, collector := startEmptiedNode(world, verifierID, second), startEmptiedNode(world, peer.ID{Role: peer.Collector}, second)
	executor := startNode(t, world, executorID, verifierID, first)
	world.RunFor(time.Minute)
	require.Zero(t, executor.Committee.Epoch)
	require.ErrorContains(t, verifier.CheckRunning(), "epoch 1 is older than the data directory")
	require.Empty(t, append(verifier.started, collector.started...))

	restored := startNode(t, world, consensusID, executorID, first)
	require.True(t, world.RunUntil(func() bool { return restored.Committee.Epoch == 1 && verifier.CheckRunning() == nil }, 2*time.Second))
	require.NoError(t, world.Err())
}

// runEmptiedAmongTips returns the epoch that an emptied node of role keeps of its epoch 1. The consensus nodes are in epoch 0, and have tips.
func runEmptiedAmongTips(t *testing.T, role peer.Role, tips ...protocol.BlockHeader) uint64 {
	largeGenesis, keys := devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: len(tips), Executors: 1, Verifiers: 1})
	first, err := protocol.NewCommittee(largeGenesis)
	require.NoError(t, err)
	second := *first
	second.Epoch, second.Previous, second.Transition = 1, first, &protocol.Transition{}
	getLastResult(second.Transition).TimeMs = endTimeMs
	world := simulation.NewWorld(1, simulation.Options{})
	world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		// The transition has no signatures.
		_, isNotice := message.(*transitionNotice)
		return !isNotice
	})
	for index, id := range first.ListIDs(peer.Consensus) {
		config := Config{Committee: first, NodeKey: keys[id].NodeKey.Public(), Host: &testNode{}}
		config.StartRole = func(env node.Env, _ *protocol.Committee, _ protocol.Identity) error {
			node.Handle(env, func(sender peer.ID, _ *protocol.Subscribe) { env.Send(&protocol.ChainStatus{Tip: tips[index]}, sender) }, role)
			return nil
		}
		world.AddNode(id, func(env node.Env) error { return NewSupervisor(env, config).Start() })
	}
	emptied := startEmptiedNode(world, peer.ID{Role: role}, &second)
	world.RunFor(time.Minute)
	require.NoError(t, world.Err())
	return emptied.savedEpoch
}

func TestOnlyAGatewayDiscardsAnEpochAndOnlyForMoreThanFNodes(t *testing.T) {
	require.Zero(t, runEmptiedAmongTips(t, peer.Gateway, continuedTip, continuedTip, lateTip, lateTip))
	require.EqualValues(t, 1, runEmptiedAmongTips(t, peer.Gateway, continuedTip, lateTip, lateTip, lateTip), "f faulty nodes")
	require.EqualValues(t, 1, runEmptiedAmongTips(t, peer.Verifier, continuedTip, continuedTip, continuedTip, continuedTip), "a member")
}
