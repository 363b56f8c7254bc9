package launch

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// emulatedRegionCount is the number of regions of the reference network.
const emulatedRegionCount = 3

// Emulation delays messages as if the nodes of one machine were in three regions. It is off by
// default, because it only adds delay; turn it on to study latency without separate machines
// (journal/transport.md).
type Emulation struct {
	// RoundTrip is the round-trip time between regions.
	RoundTrip time.Duration
}

// GetEmulatedSite returns the label of the region in which an Emulation places the node id.
func GetEmulatedSite(id peer.ID) string { return fmt.Sprintf("region%d", getRegion(id)) }

func getRegion(id peer.ID) int {
	if id.Role == peer.Gateway {
		return 0
	}
	return id.Index % emulatedRegionCount
}

// makeDelayFunc places a registered node in the region of its index modulo three, and gateways in
// region 0. Workers are beside their executor.
func (e Emulation) makeDelayFunc(self peer.ID) func(peer.ID) time.Duration {
	if e.RoundTrip == 0 || self.Role == peer.Worker {
		return nil
	}
	return func(to peer.ID) time.Duration {
		if to.Role == peer.Worker || getRegion(to) == getRegion(self) {
			return 0
		}
		return e.RoundTrip / 2
	}
}
