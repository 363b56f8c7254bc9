package consensus

import (
	"slices"
	"testing"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestOnlyRolesWithStateGetBlocksAndSeals(t *testing.T) {
	source := simulation.NewWorld(1, simulation.Options{}).AddNode(peer.ID{Role: peer.Consensus}, func(node.Env) error { return nil })
	f := newFeed(source.Env(), func() *protocol.ChainStatus { return &protocol.ChainStatus{} })
	f.start()
	subscribers := []peer.ID{{Role: peer.Executor}, {Role: peer.Gateway}, {Role: peer.Collector}, {Role: peer.Verifier}}
	for _, id := range subscribers {
		f.handleSubscribe(id, &protocol.Subscribe{Blocks: true, Seals: true, Status: true})
	}
	if actual := f.listSubscribers(func(topics protocol.Subscribe) bool { return topics.Blocks || topics.Seals }); !slices.Equal(actual, subscribers[:2]) {
		t.Errorf("%v get blocks or seals, expected %v", actual, subscribers[:2])
	}
}
