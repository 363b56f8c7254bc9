package replica

import (
	"cmp"
	"time"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// recordReplyInterval is the least time between two replies to one consensus node.
const recordReplyInterval = 20 * time.Millisecond

// serveConsensus answers the SealRequests of consensus nodes, which need every record of the chain that they have
// recovered from the executors.
func (c *core) serveConsensus() {
	env := detachedEnv{Env: c.env, workEnv: cmp.Or(c.config.History.WorkEnv, c.env)}
	node.Handle(c.env, node.NewRequestQueue(env, func(sender peer.ID, request *protocol.SealRequest) time.Duration {
		maxCount := maxHistoryRecords
		if c.IsRemote(request.FromHeight) {
			maxCount = maxArchivedRecords
		}
		if reply, err := readRecords(heights.Range{First: max(request.FromHeight, 1), Last: unknownHeight}, maxCount, c.GetHead); err == nil {
			env.Send(reply, sender)
		}
		return recordReplyInterval
	}).AddRequest, peer.Consensus)
}
