package replica

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// The faultyGateways share one address, and honestGateway has another.
var (
	faultyGateways = peer.ListIDs(peer.Gateway, maxGatewayHolders-1)
	honestGateway  = peer.ID{Role: peer.Gateway, Index: len(faultyGateways)}
)

// twoAddressEnv has a clock that does not advance.
type twoAddressEnv struct {
	node.Env
	random *rand.Rand
}

func (twoAddressEnv) Now() time.Time       { return time.Unix(1, 0) }
func (e twoAddressEnv) Random() *rand.Rand { return e.random }
func (twoAddressEnv) GetLink(id peer.ID) node.Link {
	return node.Link{Up: true, Address: netip.AddrFrom4([4]byte{192, 0, 2, byte(id.Index / len(faultyGateways))})}
}

func TestFaultyPeersLeaveAShareOfRequests(t *testing.T) {
	quota := newRequestQuota(twoAddressEnv{}, maxPendingReads)
	for name, admitRequest := range map[string]func(peer.ID) bool{
		"rate":  NewLimiter(twoAddressEnv{}, pageBytesPerSecond).AdmitRequest,
		"quota": func(sender peer.ID) bool { return quota.hasCapacity(sender) && quota.openRequest(sender) != nil },
	} {
		executors := peer.ListIDs(peer.Executor, 4)
		for _, sender := range append(executors[1:], faultyGateways...) {
			for admittedCount := 0; admitRequest(sender); admittedCount++ {
				if admittedCount > 1000 {
					t.Fatalf("%s: admittedCount=%d for %s, expected a refusal", name, admittedCount, sender)
				}
			}
		}
		for _, sender := range []peer.ID{executors[0], honestGateway} {
			if !admitRequest(sender) {
				t.Errorf("%s: the first request of %s is refused", name, sender)
			}
		}
	}
}

func TestClaimsOfOneAddressCountOnce(t *testing.T) {
	h, honest := &holders{env: twoAddressEnv{random: rand.New(rand.NewPCG(1, 1))}}, &holder{id: honestGateway}
	candidates, honestCount := []*holder{honest}, 0
	for _, id := range faultyGateways {
		candidates = append(candidates, &holder{id: id})
	}
	for range 1000 {
		selected, _ := h.selectHolder(candidates, getClaimed, func(heights.Set) (heights.Range, bool) {
			return heights.Range{}, true
		})
		if selected == honest {
			honestCount++
		}
	}
	if honestCount < 400 {
		t.Errorf("honestCount=%d of 1000 selections, expected about half", honestCount)
	}
}
