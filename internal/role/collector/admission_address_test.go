package collector

import (
	"net/netip"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// pairedAddressEnv gives gateways 2i and 2i+1 the same address.
type pairedAddressEnv struct{ node.Env }

func (e pairedAddressEnv) GetLink(id peer.ID) node.Link {
	link := e.Env.GetLink(id)
	link.Address = netip.AddrFrom4([4]byte{192, 0, 2, byte(id.Index / 2)})
	return link
}

func TestKeysOfOneAddressSharePendingBytes(t *testing.T) {
	f := newFixture(t)
	f.runFor(time.Second)
	c, gateways := f.collector, peer.ListIDs(peer.Gateway, 3)
	c.env = pairedAddressEnv{c.env}
	c.connectPeers()
	c.pendingBytes.add(node.GetParty(c.env, gateways[0]), maxPendingBytes/2)
	sameDelay, otherDelay := c.getRetryDelay(gateways[1]), c.getRetryDelay(gateways[2])
	if sameDelay != protocol.MinRetryDelay || otherDelay != 0 {
		t.Errorf("sameDelay=%s and otherDelay=%s, expected %s and 0", sameDelay, otherDelay, protocol.MinRetryDelay)
	}
}
