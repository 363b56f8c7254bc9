package replica

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestClaimDeniesNoLaterHeight(t *testing.T) {
	other := peer.ID{Role: peer.Executor, Index: 1}
	h := &holders{executors: []*holder{{id: other, claimed: heights.MakeSet(5, 10), hasReported: true, localHeight: 10}}}
	require.NoError(t, h.checkUnavailable(heights.MakeSet(1, 4), getClaimed, 0))
	missing := heights.MakeSet(11, 90)
	require.Equal(t, &BackfillError{Missing: missing, Silent: []peer.ID{other}}, h.checkUnavailable(missing, getClaimed, 0))
}

// twoAddressEnv gives the last of maxGatewayHolders gateways an address of its own.
type twoAddressEnv struct {
	node.Env
	random *rand.Rand
}

func (e twoAddressEnv) Random() *rand.Rand { return e.random }
func (twoAddressEnv) GetLink(id peer.ID) node.Link {
	return node.Link{Address: netip.AddrFrom4([4]byte{192, 0, 2, byte(id.Index / (maxGatewayHolders - 1))})}
}

func TestClaimsOfOneAddressCountOnce(t *testing.T) {
	h, honestCount := &holders{env: twoAddressEnv{random: rand.New(rand.NewPCG(1, 1))}}, 0
	for _, id := range peer.ListIDs(peer.Gateway, maxGatewayHolders) {
		h.gateways = append(h.gateways, &holder{id: id})
	}
	for range 1000 {
		if h.listCandidates(func(*holder) bool { return true })[0] == h.gateways[maxGatewayHolders-1] {
			honestCount++
		}
	}
	if honestCount < 400 {
		t.Errorf("honestCount=%d of 1000 selections, expected about half", honestCount)
	}
}
