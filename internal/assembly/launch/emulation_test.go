package launch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/topology"
	"github.com/remint/remint/internal/runtime/transport"
)

func TestEmulationDelaysByTrueSite(t *testing.T) {
	makePeer := func(role peer.Role, index int, keyByte byte) transport.Peer {
		return transport.Peer{ID: peer.ID{Role: role, Index: index}, Key: [32]byte{keyByte}}
	}
	self := makePeer(peer.Executor, 1, 0)
	require.Nil(t, makeDelayFunc(nil, self))
	sites := &topology.Topology{
		Sites:        []string{"a", "b", "c"},
		RoundTripsMs: [][]float64{{0, 80, 20}, {80, 0, 200}, {20, 200, 0}},
		Placements:   []topology.Placement{{NodeKey: [32]byte{1}, Site: 2}},
	}
	getDelay := makeDelayFunc(sites, self)
	for to, expectedMs := range map[transport.Peer]time.Duration{
		makePeer(peer.Verifier, 4, 0): 0, makePeer(peer.Verifier, 5, 0): 100,
		makePeer(peer.Gateway, 1, 1): 100, makePeer(peer.Gateway, 1, 2): 40,
		makePeer(peer.Worker, 0, 1): 100, makePeer(peer.Worker, 0, 2): 0,
	} {
		require.Equal(t, expectedMs*time.Millisecond, getDelay(to), "to=%v", to)
	}
	require.Equal(t, 100*time.Millisecond, makeDelayFunc(sites, makePeer(peer.Gateway, 0, 1))(self))
}
