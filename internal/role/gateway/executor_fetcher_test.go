package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect"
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

func TestSlowRepliesAreNotRequestedAgain(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	chain, err := chaintest.New(world, func(*protocol.Genesis) {})
	require.NoError(t, err)
	chunk, requestCount, deliveryCount := []byte("chunk"), 0, 0
	for _, id := range chain.Committee.ListIDs(peer.Executor) {
		env := world.AddNode(id, nil).Env()
		node.Handle(env, func(sender peer.ID, request *protocol.ChunkRequest) {
			requestCount++
			env.After(3*fetchReplyTimeout/2, func() { env.Send(&protocol.ChunkReply{ResultID: request.ResultID, Data: chunk}, sender) })
		}, peer.Gateway)
	}
	g := &Gateway{fetcher: newExecutorFetcher(world.AddNode(peer.ID{Role: peer.Gateway}, nil).Env(), chain.Committee)}
	for _, expectedRequestCount := range []int{2, 1} {
		requestCount, deliveryCount = 0, 0
		for range 3 {
			g.FetchChunkData(&protocol.Result{Chunks: []protocol.Chunk{{DataHash: protocol.HashChunkData(chunk)}}}, 0, func(data []byte, err error) {
				require.NoError(t, err)
				require.Equal(t, chunk, data)
				deliveryCount++
			})
		}
		world.RunFor(time.Minute)
		require.Equal(t, 3, deliveryCount)
		require.Equal(t, expectedRequestCount, requestCount)
	}
}

func TestAbsenceOfAChunkNeedsRefusals(t *testing.T) {
	chunk := []byte("chunk")
	for name, test := range map[string]struct {
		silentCount  int
		replyData    []byte
		replyDelay   time.Duration
		expectedCode connect.Code
	}{
		"all refuse":            {expectedCode: connect.CodeNotFound},
		"all refuse late":       {replyDelay: 3 * fetchReplyTimeout / 2, expectedCode: connect.CodeNotFound},
		"f are silent":          {silentCount: 1, expectedCode: connect.CodeNotFound},
		"f+1 are silent":        {silentCount: 2, expectedCode: connect.CodeUnavailable},
		"all reply after 6 s":   {replyData: chunk, replyDelay: 6 * time.Second},
		"all reply after 1 min": {replyData: chunk, replyDelay: time.Minute, expectedCode: connect.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			world := simulation.NewWorld(1, simulation.Options{})
			chain, err := chaintest.New(world, func(*protocol.Genesis) {})
			require.NoError(t, err)
			require.Len(t, chain.Committee.Executors, 4)
			for _, id := range chain.Committee.ListIDs(peer.Executor)[test.silentCount:] {
				env := world.AddNode(id, nil).Env()
				node.Handle(env, func(sender peer.ID, request *protocol.ChunkRequest) {
					env.After(test.replyDelay, func() { env.Send(&protocol.ChunkReply{ResultID: request.ResultID, Data: test.replyData}, sender) })
				}, peer.Gateway)
			}
			g := &Gateway{fetcher: newExecutorFetcher(world.AddNode(peer.ID{Role: peer.Gateway}, nil).Env(), chain.Committee)}
			var codes []connect.Code
			g.FetchChunkData(&protocol.Result{Chunks: []protocol.Chunk{{DataHash: protocol.HashChunkData(chunk)}}}, 0, func(_ []byte, err error) {
				var code connect.Code
				if err != nil {
					code = connect.CodeOf(ConvertError(err))
				}
				codes = append(codes, code)
			})
			world.RunFor(2 * time.Minute)
			require.Equal(t, []connect.Code{test.expectedCode}, codes)
		})
	}
}
