package replica

import (
	"cmp"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// maxOldRecords bounds a reply from the external archive, each of whose records costs the verification of its block.
const maxOldRecords = 64

// oldRecordServer answers the SealRequests of consensus nodes, which need every record of the chain that they have
// recovered from the executors. It has its own quota for the heights that are only in the external archive.
type oldRecordServer struct {
	core         *core
	local        *server
	pendingReads *requestQuota
}

func startOldRecordServer(c *core, local *server) {
	s := &oldRecordServer{core: c, local: local, pendingReads: newRequestQuota(c.env, 1)}
	node.Handle(c.env, s.handleRequest, peer.Consensus)
}

func (s *oldRecordServer) handleRequest(sender peer.ID, request *protocol.SealRequest) {
	if request.FromHeight == 0 || !s.core.IsRemote(request.FromHeight) {
		s.local.handleSealRequest(sender, request)
		return
	}
	if !s.pendingReads.hasCapacity(sender) {
		return
	}
	env, closeRequest := s.core.env, s.pendingReads.openRequest(sender)
	var reply protocol.SealRecords
	cmp.Or(s.core.config.History.WorkEnv, env).Go(func() {
		for chunkCount := 0; len(reply.Records) < maxOldRecords && chunkCount < maxHistoryChunks; {
			head, err := s.core.GetHead(request.FromHeight + uint64(len(reply.Records)))
			if err != nil {
				return
			}
			reply.Records, chunkCount = append(reply.Records, head.Record), chunkCount+len(head.Record.Approved.Result.Chunks)
		}
	}, func() {
		if len(reply.Records) > 0 {
			env.Send(&reply, sender)
		}
		closeRequest()
	})
}
