package epoch

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/knownissue"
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
	var checkErr error
	if err := runAheadOfNetwork(t, peer.Executor, 0, [4]protocol.BlockHeader{continuedTip, continuedTip, continuedTip, continuedTip}); err == nil {
		checkErr = errors.New("an executor keeps running in an epoch that all consensus nodes contradict")
	} else {
		require.ErrorContains(t, err, "another ledger with this genesis")
	}
	knownissue.ExpectFailure(t, checkErr)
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
			var checkErr error
			if err := runStaleGateway(t, givenUp, current); err == nil {
				checkErr = errors.New("a gateway keeps running in epoch 1, although the members have another transition into it")
			} else {
				require.ErrorContains(t, err, "another ledger with this genesis")
			}
			knownissue.ExpectFailure(t, checkErr)
		})
	}
}
