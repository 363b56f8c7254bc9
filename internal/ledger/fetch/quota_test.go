package fetch

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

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

func TestFewAddressesLeaveAReserveOfBytes(t *testing.T) {
	const replyBytes, roundCount = 64 << 10, 20
	world := simulation.NewWorld(1, simulation.Options{})
	limiter := NewLimiter(world.AddNode(peer.ID{Role: peer.Executor}, nil).Env(), 1<<20)
	ids := peer.ListIDs(peer.Gateway, 7)
	honest, faulty := ids[0], ids[1:]
	for round := range roundCount {
		for range 100 {
			world.RunFor(5 * time.Millisecond)
			for _, id := range faulty {
				for limiter.AdmitRequest(id) {
					limiter.ChargeReply(id, replyBytes)
				}
			}
		}
		// The first rounds spend the bursts of the faulty addresses.
		if round < roundCount/2 {
			continue
		}
		if !limiter.AdmitRequest(honest) {
			t.Fatalf("round %d: the honest gateway is refused beside %d addresses", round, len(faulty))
		}
		limiter.ChargeReply(honest, replyBytes)
	}
}

func TestFewAddressesLeaveAReserveOfLoads(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	env, loads := world.AddNode(peer.ID{Role: peer.Executor}, nil).Env(), loadCounter{counts: map[node.Party]int{}}
	for index, id := range peer.ListIDs(peer.Gateway, 100) {
		party := node.GetParty(env, id)
		if index < 10 && !loads.hasCapacity(peer.Gateway, party, 1) {
			t.Fatalf("a gateway is refused beside %d addresses", index)
		}
		for loads.hasCapacity(peer.Gateway, party, 1) {
			loads.addCount(peer.Gateway, party, 1)
		}
	}
	if expected := gatewayShareCount + reservedLoadCount; loads.gatewayCount != expected {
		t.Fatalf("gatewayCount=%d, expected %d", loads.gatewayCount, expected)
	}
}
