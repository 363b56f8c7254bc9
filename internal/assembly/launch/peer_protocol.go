package launch

import (
	"context"
	"sync"
	"time"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/transport"
)

const protocolPollInterval = 5 * time.Second

// watchPeerProtocol calls onLater whenever the consensus nodes of committee speak a later peer protocol than required, until
// ctx ends. A node that has missed several activations verifies only the first, but needs the binary of the last.
func watchPeerProtocol(ctx context.Context, committee *protocol.Committee, required protocol.Versions, onLater func(protocol.Versions)) {
	nodes := membership.NewClient(committee).Nodes
	for ticks := time.Tick(protocolPollInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		spoken := make([]uint64, len(nodes))
		var requests sync.WaitGroup
		for index, entry := range nodes {
			requests.Go(func() {
				client := membership.Client{Committee: committee, Nodes: []transport.Peer{entry}}
				spoken[index], _ = client.FetchPeerProtocol(ctx) // A node that does not answer counts for none.
			})
		}
		requests.Wait()
		if common := findCommonProtocol(spoken); common > max(required.PeerProtocol, protocol.Implemented.PeerProtocol) {
			required.PeerProtocol = common
			onLater(required)
		}
	}
}

// findCommonProtocol returns the latest peer protocol that more than f of the consensus nodes have in spoken, or 0.
func findCommonProtocol(spoken []uint64) (common uint64) {
	counts := map[uint64]int{}
	for _, version := range spoken {
		if counts[version]++; counts[version] > peer.ComputeFaultBound(len(spoken)) {
			common = max(common, version)
		}
	}
	return common
}
