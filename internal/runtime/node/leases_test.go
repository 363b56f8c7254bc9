package node

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// addressEnv has a manual clock, and gives the gateways with indexes 10n to 10n+9 the address 192.0.2.n.
type addressEnv struct {
	Env
	now time.Time
}

func (e *addressEnv) Now() time.Time { return e.now }

func (*addressEnv) GetLink(id peer.ID) Link {
	return Link{Address: netip.AddrFrom4([4]byte{192, 0, 2, byte(id.Index / 10)})}
}

func makeGatewayIDs(indexes ...int) (ids []peer.ID) {
	for _, index := range indexes {
		ids = append(ids, peer.ID{Role: peer.Gateway, Index: index})
	}
	return ids
}

func TestOneAddressDoesNotHoldAllGatewayLeases(t *testing.T) {
	leases := NewLeases[struct{}](&addressEnv{}, time.Second, 4)
	for range 3 {
		for _, id := range makeGatewayIDs(0, 1, 2, 3, 4, 5, 10, 20) {
			leases.RenewLease(id, struct{}{})
		}
		if actual, expected := leases.ListHolders(nil), makeGatewayIDs(0, 1, 10, 20); !slices.Equal(actual, expected) {
			t.Fatalf("holders=%v, expected %v", actual, expected)
		}
	}
}

func TestLeasesExpireAndMembersHaveNoLimit(t *testing.T) {
	env := &addressEnv{}
	leases := NewLeases[bool](env, time.Second, 1)
	gateways, verifier, executor := makeGatewayIDs(0, 10), peer.ID{Role: peer.Verifier}, peer.ID{Role: peer.Executor}
	for _, id := range []peer.ID{gateways[0], gateways[1], verifier, executor} {
		if granted := leases.RenewLease(id, id != verifier); granted != (id != gateways[1]) {
			t.Errorf("granted=%t for %s, expected the opposite", granted, id)
		}
	}
	if actual, expected := leases.ListHolders(func(value bool) bool { return value }), []peer.ID{executor, gateways[0]}; !slices.Equal(actual, expected) {
		t.Errorf("holders=%v, expected %v", actual, expected)
	}
	env.now = env.now.Add(2 * time.Second)
	if holders := leases.ListHolders(nil); len(holders) > 0 || !leases.RenewLease(gateways[1], true) {
		t.Errorf("holders=%v after the expiry, expected none and a free lease", holders)
	}
}
