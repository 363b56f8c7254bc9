package follower

import (
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// idReplyInterval is the least time between two replies of one kind to one requester.
const idReplyInterval = 5 * time.Millisecond

// ServeIDs answers each IDRequest whose IsResult equals isResult. findID runs off the loop.
func ServeIDs(env node.Env, isResult bool, findID func(height uint64) (id protocol.Hash, isFound bool)) {
	requests := node.NewRequestQueue(env, func(sender peer.ID, request *protocol.IDRequest) time.Duration {
		if id, isFound := findID(request.Height); isFound {
			env.Send(&protocol.IDReply{Request: *request, ID: id}, sender)
		}
		return idReplyInterval
	})
	node.Handle(env, func(sender peer.ID, request *protocol.IDRequest) {
		if request.IsResult == isResult {
			requests.AddRequest(sender, request)
		}
	}, peer.Collector, peer.Executor, peer.Gateway)
}
