package fetch

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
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
