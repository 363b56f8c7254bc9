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

func TestGatewayFailsOnlyIfMoreThanFNodesContinueAnEndedEpoch(t *testing.T) {
	const endTimeMs = 1000
	largeGenesis, keys := devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 4, Executors: 1, Verifiers: 1})
	first, err := protocol.NewCommittee(largeGenesis)
	require.NoError(t, err)
	// The gateway has saved this epoch, so nothing verifies its transition.
	enterNextEpoch := func(previous *protocol.Committee) *protocol.Committee {
		next := *previous
		next.Epoch, next.Previous, next.Transition = previous.Epoch+1, previous, &protocol.Transition{}
		getLastResult(next.Transition).TimeMs = endTimeMs
		return &next
	}
	second := enterNextEpoch(first)
	late, continued := protocol.BlockHeader{TimeMs: endTimeMs - 1}, protocol.BlockHeader{TimeMs: endTimeMs + 1}
	ended := continued
	ended.ChainState.EndHeight = 1
	for name, test := range map[string]struct {
		network   *protocol.Committee
		tips      [4]protocol.BlockHeader
		isGivenUp bool
	}{
		"restored nodes": {first, [4]protocol.BlockHeader{late, late, late, late}, false},
		"ending nodes":   {first, [4]protocol.BlockHeader{ended, ended, ended, ended}, false},
		"f faulty nodes": {first, [4]protocol.BlockHeader{continued, late, late, late}, false},
		"given up":       {first, [4]protocol.BlockHeader{continued, continued, late, late}, true},
		"given up later": {second, [4]protocol.BlockHeader{continued, continued, late, late}, true},
	} {
		t.Run(name, func(t *testing.T) {
			world := simulation.NewWorld(1, simulation.Options{})
			addNode := func(id peer.ID, config Config, register func(node.Env)) {
				config.Host, config.StartRole = &testNode{}, func(env node.Env, _ *protocol.Committee, _ protocol.Identity) error {
					register(env)
					return nil
				}
				world.AddNode(id, func(env node.Env) error { return NewSupervisor(env, config).Start() })
			}
			for index, id := range first.ListIDs(peer.Consensus) {
				addNode(id, Config{Committee: test.network, NodeKey: keys[id].NodeKey.Public()}, func(env node.Env) {
					node.Handle(env, func(sender peer.ID, _ *protocol.Subscribe) {
						env.Send(&protocol.ChainStatus{Tip: test.tips[index]}, sender)
					}, peer.Gateway)
				})
			}
			addNode(peer.ID{Role: peer.Gateway}, Config{Committee: enterNextEpoch(second), IsCurrent: func() bool { return false }}, func(env node.Env) {
				node.Handle(env, func(peer.ID, *protocol.ChainStatus) {}, peer.Consensus)
			})
			world.RunFor(time.Minute)
			if test.isGivenUp {
				require.ErrorContains(t, world.Err(), "another ledger with this genesis")
			} else {
				require.NoError(t, world.Err())
			}
		})
	}
}
