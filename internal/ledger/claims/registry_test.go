package claims

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

type fixture struct {
	world    *simulation.World
	registry *registry
	// noticeTimes holds the times in the notices to each gateway.
	noticeTimes map[int][]uint64
}

func newFixture() *fixture {
	f := &fixture{world: simulation.NewWorld(1, simulation.Options{})}
	f.registry = newRegistry(f.world.AddNode(peer.ID{Role: peer.Collector}, nil).Env())
	for _, id := range peer.ListIDs(peer.Gateway, 3) {
		node.Handle(f.world.AddNode(id, nil).Env(), func(_ peer.ID, notice *protocol.ClaimNotice) {
			f.noticeTimes[id.Index] = append(f.noticeTimes[id.Index], notice.Claims[0].TimeNs)
		}, peer.Collector)
	}
	return f
}

// sendClaim claims one fixed transaction, and returns the times of the resulting notices.
func (f *fixture) sendClaim(gatewayIndex int, timeNs uint64) map[int][]uint64 {
	f.noticeTimes = map[int][]uint64{}
	request := &protocol.ClaimRequest{Claims: []protocol.Claim{protocol.MakeClaim(protocol.Hash{1}, timeNs)}}
	f.registry.handleRequest(peer.ID{Role: peer.Gateway, Index: gatewayIndex}, request)
	f.world.RunFor(10 * time.Millisecond)
	return f.noticeTimes
}

func TestLaterClaimGetsTheEarliestRecentOne(t *testing.T) {
	f := newFixture()
	require.Empty(t, f.sendClaim(0, 20))
	require.Equal(t, map[int][]uint64{1: {20}}, f.sendClaim(1, 30))
	require.Equal(t, map[int][]uint64{0: {10}}, f.sendClaim(2, 10))
	require.Empty(t, f.sendClaim(2, 40), "a gateway replaces its own claim")
	f.world.RunFor(generationTime)
	require.Equal(t, map[int][]uint64{1: {40}}, f.sendClaim(1, 70))
	f.world.RunFor(2 * generationTime)
	require.Nil(t, f.registry.previous)
	require.Empty(t, f.sendClaim(1, 80))
}

func (f *fixture) exhaustShare(gatewayIndex int) {
	for first := uint64(0); first < 2*maxGenerationClaims; first += protocol.MaxClaims {
		claims := make([]protocol.Claim, protocol.MaxClaims)
		for offset := range claims {
			binary.BigEndian.PutUint64(claims[offset].Key[:], first+uint64(offset))
		}
		f.registry.handleRequest(peer.ID{Role: peer.Gateway, Index: gatewayIndex}, &protocol.ClaimRequest{Claims: claims})
	}
}

func TestOneGatewayCannotFillTheRegistry(t *testing.T) {
	f := newFixture()
	f.exhaustShare(2)
	require.Len(t, f.registry.current, maxGenerationClaims/2)
	f.sendClaim(0, 20)
	require.Equal(t, map[int][]uint64{1: {20}}, f.sendClaim(1, 30))
}

// The gateway with the later claim would otherwise get a notice for each repetition, beyond its inbound rate.
func TestRepeatedClaimBeyondTheShareCausesOneNotice(t *testing.T) {
	for _, age := range []time.Duration{0, generationTime} {
		f := newFixture()
		f.sendClaim(0, 20)
		f.world.RunFor(age)
		f.exhaustShare(2)
		require.Equal(t, map[int][]uint64{0: {10}}, f.sendClaim(2, 10))
		require.Empty(t, f.sendClaim(2, 10), "age=%s", age)
	}
}
