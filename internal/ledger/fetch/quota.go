package fetch

import (
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// Quota is what one member may use of a Server for one kind. All gateways together get 3 times as much, and those of one
// address twice. Both limits have a reserve for addresses that use little (I14).
type Quota struct {
	// Limiter bounds the bytes.
	Limiter *Limiter
	// MaxLoads bounds the objects that are being loaded.
	MaxLoads int
}

// reservedLoadCount further loads are for the addresses of gateways that have none.
const reservedLoadCount = 8

// loadCounter counts the objects that are being loaded for each party.
type loadCounter struct {
	counts       map[node.Party]int
	gatewayCount int
}

// hasCapacity reports whether a peer with role and party may start another load.
func (c *loadCounter) hasCapacity(role peer.Role, party node.Party, maxLoads int) bool {
	if role != peer.Gateway {
		return c.counts[party] < maxLoads
	}
	if c.counts[party] == 0 {
		return c.gatewayCount < gatewayShareCount*maxLoads+reservedLoadCount
	}
	return c.counts[party] < addressShareCount*maxLoads && c.gatewayCount < gatewayShareCount*maxLoads
}

func (c *loadCounter) addCount(role peer.Role, party node.Party, change int) {
	if c.counts[party] += change; c.counts[party] == 0 {
		delete(c.counts, party)
	}
	if role == peer.Gateway {
		c.gatewayCount += change
	}
}
