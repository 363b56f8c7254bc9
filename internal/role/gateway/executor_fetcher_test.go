package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestLateChunkIsDeliveredOnce(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	chain, err := chaintest.New(world, func(*protocol.Genesis) {})
	require.NoError(t, err)
	data, requestCount := []byte("chunk"), 0
	for _, id := range chain.Committee.ListIDs(peer.Executor) {
		env := world.AddNode(id, nil).Env()
		node.Handle(env, func(sender peer.ID, request *protocol.ChunkRequest) {
			reply := &protocol.ChunkReply{ResultID: request.ResultID, Data: data}
			if requestCount++; requestCount == 1 {
				reply.Data = []byte("false chunk")
			}
			env.After(3*fetchReplyTimeout/2, func() { env.Send(reply, sender) })
		}, peer.Gateway)
	}
	g := &Gateway{fetcher: newExecutorFetcher(world.AddNode(peer.ID{Role: peer.Gateway}, nil).Env(), chain.Committee)}
	var delivered [][]byte
	g.FetchChunkData(&protocol.Result{Chunks: []protocol.Chunk{{DataHash: protocol.HashChunkData(data)}}}, 0, func(data []byte, err error) {
		require.NoError(t, err)
		delivered = append(delivered, data)
	})
	world.RunFor(time.Minute)
	require.Equal(t, [][]byte{data}, delivered)
}
