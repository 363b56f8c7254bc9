package fetch

import (
	"net/netip"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// The faultyGateways share one address, and honestGateway has another.
var (
	faultyGateways = peer.ListIDs(peer.Gateway, 31)
	honestGateway  = peer.ID{Role: peer.Gateway, Index: len(faultyGateways)}
)

// twoAddressEnv has a clock that does not advance.
type twoAddressEnv struct{ node.Env }

func (twoAddressEnv) Now() time.Time { return time.Unix(1, 0) }
func (twoAddressEnv) GetLink(id peer.ID) node.Link {
	return node.Link{Up: true, Address: netip.AddrFrom4([4]byte{192, 0, 2, byte(id.Index / len(faultyGateways))})}
}

func TestFaultyPeersLeaveAShareOfRequests(t *testing.T) {
	loads := loadCounter{counts: map[node.Party]int{}}
	for name, admitRequest := range map[string]func(peer.ID) bool{
		"rate": NewLimiter(twoAddressEnv{}, 12<<20).AdmitRequest,
		"loads": func(sender peer.ID) bool {
			party := node.GetParty(twoAddressEnv{}, sender)
			hasCapacity := loads.hasCapacity(sender.Role, party, 64)
			if hasCapacity {
				loads.addCount(sender.Role, party, 1)
			}
			return hasCapacity
		},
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

func TestLimiterBoundsEachPeerAndAllGateways(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	limiter := NewLimiter(world.AddNode(peer.ID{Role: peer.Executor}, nil).Env(), 1<<20)
	countAdmitted := func(role peer.Role) (count int) {
		for _, id := range peer.ListIDs(role, 100) {
			for limiter.AdmitRequest(id) {
				limiter.ChargeReply(id, 1<<19)
				count++
			}
		}
		return count
	}
	for range 2 {
		if verifierCount, gatewayCount := countAdmitted(peer.Verifier), countAdmitted(peer.Gateway); verifierCount != 100 || gatewayCount != gatewayShareCount {
			t.Fatalf("admitted %d verifier and %d gateway requests, expected 100 and %d", verifierCount, gatewayCount, gatewayShareCount)
		}
		world.RunFor(time.Second)
	}
}
