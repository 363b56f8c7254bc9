package node

import (
	"net/netip"

	"github.com/remint/remint/internal/protocol/peer"
)

// Party is the holder of one share of a resource (I14): a member, or all gateways with one address.
// A gateway's key costs nothing, so it has no share of its own.
type Party struct {
	id      peer.ID
	address netip.Addr
}

// GetParty returns the party of the connected peer id.
func GetParty(env Env, id peer.ID) Party {
	if id.Role == peer.Gateway {
		if address := env.GetLink(id).Address; address.IsValid() {
			return Party{address: address}
		}
	}
	return Party{id: id}
}
