package launch

import (
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/topology"
	"github.com/remint/remint/internal/runtime/transport"
)

// makeDelayFunc returns the delay from self to each peer in the emulated sites, or nil if sites is nil.
func makeDelayFunc(sites *topology.Topology, self transport.Peer) func(transport.Peer) time.Duration {
	if sites == nil {
		return nil
	}
	ownSite, hasOwnSite := findEmulatedSite(sites, self)
	if !hasOwnSite {
		return nil
	}
	return func(to transport.Peer) time.Duration {
		site, found := findEmulatedSite(sites, to)
		if !found {
			return 0
		}
		return sites.GetDelay(ownSite, site)
	}
}

// findEmulatedSite ignores the registered label, which may be absent or wrong. Without a placement, a
// gateway is in the first site and a worker is in none.
func findEmulatedSite(sites *topology.Topology, entry transport.Peer) (site int, found bool) {
	if entry.ID.Role < peer.Gateway {
		return sites.GetSite(entry.ID.Index), true
	}
	site, found = sites.FindPlacement(entry.Key)
	return site, found || entry.ID.Role == peer.Gateway
}
