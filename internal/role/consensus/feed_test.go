package consensus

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

func TestOnlyRolesWithStateGetBlocksAndSeals(t *testing.T) {
	source := simulation.NewWorld(1, simulation.Options{}).AddNode(peer.ID{Role: peer.Consensus}, func(node.Env) error { return nil })
	f := newFeed(source.Env(), nil, func() *protocol.ChainStatus { return &protocol.ChainStatus{} })
	f.start()
	subscribers := []peer.ID{{Role: peer.Executor}, {Role: peer.Gateway}, {Role: peer.Collector}, {Role: peer.Verifier}}
	for _, id := range subscribers {
		f.handleSubscribe(id, &protocol.Subscribe{Blocks: true, Seals: true, Status: true})
	}
	if actual := f.listSubscribers(func(topics protocol.Subscribe) bool { return topics.Blocks || topics.Seals }); !slices.Equal(actual, subscribers[:2]) {
		t.Errorf("%v get blocks or seals, expected %v", actual, subscribers[:2])
	}
}

func TestCombinedSealsSubscriberGetsOnlyTheHeightsThatTheNodeCombines(t *testing.T) {
	genesis, _ := devkeys.Deal(protocol.Hash{1}, makeSize(18))
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	world := simulation.NewWorld(1, simulation.Options{})
	source, gateway := world.AddNode(peer.ID{Role: peer.Consensus}, nil), world.AddNode(peer.ID{Role: peer.Gateway}, nil)
	var actual, expected []uint64
	node.Handle(gateway.Env(), func(_ peer.ID, message *protocol.SealRecords) {
		actual = append(actual, message.Records[0].Approved.Result.Header.Height)
	}, peer.Consensus)
	f := newFeed(source.Env(), committee, func() *protocol.ChainStatus { return &protocol.ChainStatus{} })
	f.start()
	f.handleSubscribe(gateway.ID(), &protocol.Subscribe{CombinedSeals: true})
	const heightCount = 20
	for height := range uint64(heightCount) {
		var record protocol.SealRecord
		record.Approved.Result.Header.Height = height
		f.pushSeal(&record)
		if slices.Contains(committee.Combiners().ListCombiners(height), source.ID()) {
			expected = append(expected, height)
		}
	}
	world.RunFor(time.Second)
	require.NotEmpty(t, expected)
	require.Less(t, len(expected), heightCount)
	require.ElementsMatch(t, expected, actual)
}

func TestStatusCarriesNewAncestorsOnlyToSubscribersWithoutBlocks(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	var tip protocol.BlockHeader
	f := newFeed(world.AddNode(peer.ID{Role: peer.Consensus}, nil).Env(), nil, func() *protocol.ChainStatus { return &protocol.ChainStatus{Tip: tip} })
	f.start()
	actual := map[peer.Role][]uint64{}
	for _, role := range []peer.Role{peer.Collector, peer.Executor} {
		env := world.AddNode(peer.ID{Role: role}, nil).Env()
		node.Handle(env, func(_ peer.ID, status *protocol.ChainStatus) {
			for _, header := range status.Ancestors {
				actual[role] = append(actual[role], header.Height)
			}
		}, peer.Consensus)
		node.Handle(env, func(peer.ID, *protocol.FinalizedBlocks) {}, peer.Consensus)
		f.handleSubscribe(env.Self(), &protocol.Subscribe{Blocks: true, Status: true})
	}
	runInterval := func(blockCount int) {
		for range blockCount {
			tip.Height++
			f.pushBlocks([]*protocol.Block{{Header: tip}}, protocol.QuorumSignature{})
		}
		world.RunFor(protocol.StatusInterval + 100*time.Millisecond)
	}
	runInterval(3)
	runInterval(3)
	require.Equal(t, map[peer.Role][]uint64{peer.Collector: {1, 2, 4, 5}}, actual)
	clear(actual)
	runInterval(2 * protocol.MaxStatusAncestors)
	require.Len(t, actual[peer.Collector], protocol.MaxStatusAncestors-1)
	require.Equal(t, tip.Height-1, slices.Max(actual[peer.Collector]))
}
