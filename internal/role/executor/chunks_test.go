package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestChunkReplyDistinguishesTheRateLimitFromAbsence(t *testing.T) {
	n := newNetwork(t)
	server, resultID := n.executors[0].chunks, protocol.Hash{1}
	server.cache.Add(resultID, [][]byte{[]byte("chunk")}, 1)
	// The burst covers one request.
	server.limiter = replica.NewLimiterWithBurst(server.env, 1, 10<<10)
	gateway := n.world.AddNode(peer.ID{Role: peer.Gateway}, nil)
	for _, chunkIndex := range []int{0, 0, 1} {
		gateway.Env().Send(&protocol.ChunkRequest{ResultID: resultID, ChunkIndex: chunkIndex}, n.nodes[0].ID())
		n.runFor(50 * time.Millisecond)
	}
	require.Equal(t, []*protocol.ChunkReply{
		{ResultID: resultID, Data: []byte("chunk")}, {ResultID: resultID, IsBusy: true}, {ResultID: resultID, ChunkIndex: 1},
	}, listSent[*protocol.ChunkReply](n, 0, gateway.ID()))
}
