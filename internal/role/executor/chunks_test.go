package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/fetchtest"
)

func TestChunkReplyDistinguishesTheRateLimitFromAbsence(t *testing.T) {
	n := newNetwork(t)
	server, resultID := n.executors[0].chunks, protocol.Hash{1}
	server.cache.Add(resultID, [][]byte{[]byte("chunk")}, 1)
	gateway := n.world.AddNode(peer.ID{Role: peer.Gateway}, nil)
	requestChunk := func(chunkIndex int) uint64 {
		defer n.runFor(50 * time.Millisecond)
		return fetchtest.SendRequest(gateway.Env(), n.nodes[0].ID(), fetch.Chunk, &protocol.ChunkRequest{ResultID: resultID, ChunkIndex: chunkIndex})
	}
	requestChunk(0)
	absentID := requestChunk(1)
	for range 2 {
		server.limiter.ChargeReply(gateway.ID(), 1<<30)
	}
	busyID := requestChunk(0)
	fragments := listSent[*fetch.Fragment](n, 0, gateway.ID())
	require.Len(t, fragments, 1)
	require.Equal(t, []byte("chunk"), fragments[0].Data)
	require.Equal(t, []*fetch.Refusal{{ID: absentID}, {ID: busyID, IsBusy: true}}, listSent[*fetch.Refusal](n, 0, gateway.ID()))
}
