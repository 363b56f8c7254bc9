package gateway

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/testing/simulation"
)

func newExecutorFetcher(env node.Env, committee *protocol.Committee) *executorFetcher {
	return &executorFetcher{env: env, fetcher: fetch.NewFetcher(env), committee: committee}
}

func serveChunks(env node.Env, load func(*protocol.ChunkRequest, func(fetch.Result))) {
	fetchtest.Serve(env, fetch.NewServer(env), fetch.Chunk, load)
}

func TestLateChunkIsDeliveredOnce(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	chain, err := chaintest.New(world, func(*protocol.Genesis) {})
	require.NoError(t, err)
	data, requestCount := []byte("chunk"), 0
	for _, id := range chain.Committee.ListIDs(peer.Executor) {
		env := world.AddNode(id, nil).Env()
		serveChunks(env, func(_ *protocol.ChunkRequest, done func(fetch.Result)) {
			reply := fetch.Result{Data: data}
			if requestCount++; requestCount == 1 {
				reply.Data = []byte("false chunk")
			}
			env.After(3*fetchReplyTimeout/2, func() { done(reply) })
		})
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
		serveChunks(env, func(_ *protocol.ChunkRequest, done func(fetch.Result)) {
			requestCount++
			env.After(3*fetchReplyTimeout/2, func() { done(fetch.Result{Data: chunk}) })
		})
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
				serveChunks(env, func(_ *protocol.ChunkRequest, done func(fetch.Result)) {
					env.After(test.replyDelay, func() { done(fetch.Result{Data: test.replyData}) })
				})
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

// scriptedReply is an executor's reply to every ChunkRequest.
type scriptedReply struct {
	delay           time.Duration
	hasData, isBusy bool
}

// scriptedFetcher is a gateway with links to executors that send replies. An executor without an entry there is silent.
type scriptedFetcher struct {
	world     *simulation.World
	gateway   *Gateway
	executors []*simulation.Node
	replies   map[int]scriptedReply
}

var scriptedChunk = []byte("chunk")

// newScriptedFetcher gives each executor reply.
func newScriptedFetcher(t *testing.T, executorCount int, reply scriptedReply) *scriptedFetcher {
	f := &scriptedFetcher{world: simulation.NewWorld(1, simulation.Options{}), replies: map[int]scriptedReply{}}
	chain, err := chaintest.NewWithExecutors(f.world, executorCount, func(*protocol.Genesis) {})
	require.NoError(t, err)
	for index, id := range chain.Committee.ListIDs(peer.Executor) {
		f.executors, f.replies[index] = append(f.executors, f.world.AddNode(id, nil)), reply
		env := f.executors[index].Env()
		serveChunks(env, func(_ *protocol.ChunkRequest, done func(fetch.Result)) {
			if scripted, isPresent := f.replies[index]; isPresent {
				message := fetch.Result{IsBusy: scripted.isBusy}
				if scripted.hasData {
					message.Data = scriptedChunk
				}
				env.After(scripted.delay, func() { done(message) })
			}
		})
	}
	env := f.world.AddNode(peer.ID{Role: peer.Gateway}, nil).Env()
	env.Connect(chain.Committee.ListIDs(peer.Executor)...)
	f.gateway = &Gateway{fetcher: newExecutorFetcher(env, chain.Committee)}
	return f
}

// fetchChunk returns the code 0 for a success.
func (f *scriptedFetcher) fetchChunk(t *testing.T) (code connect.Code, duration time.Duration) {
	startTime, deliveryCount := f.world.Now(), 0
	result := &protocol.Result{Chunks: []protocol.Chunk{{DataHash: protocol.HashChunkData(scriptedChunk)}}}
	f.gateway.FetchChunkData(result, 0, func(_ []byte, err error) {
		duration = f.world.Now().Sub(startTime)
		if deliveryCount++; err != nil {
			code = connect.CodeOf(ConvertError(err))
		}
	})
	require.True(t, f.world.RunUntil(func() bool { return deliveryCount > 0 }, time.Minute))
	f.world.RunFor(4*fetchReplyTimeout + time.Second)
	require.Equal(t, 1, deliveryCount)
	return code, duration
}

func TestOnlyHolderOfAChunkIsNotOverruled(t *testing.T) {
	for name, test := range map[string]struct {
		reply        scriptedReply
		expectedCode connect.Code
	}{
		"busy":          {scriptedReply{isBusy: true}, connect.CodeUnavailable},
		"busy and slow": {scriptedReply{isBusy: true, delay: 2500 * time.Millisecond}, connect.CodeUnavailable},
		"slow":          {scriptedReply{hasData: true, delay: 2500 * time.Millisecond}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newScriptedFetcher(t, 4, scriptedReply{})
			f.replies[0] = test.reply
			for range 20 {
				code, _ := f.fetchChunk(t)
				require.Equal(t, test.expectedCode, code)
			}
		})
	}
}

// EnterEpoch starts each open fetch again.
func TestRestartedFetchCountsNoRefusalTwice(t *testing.T) {
	f := newScriptedFetcher(t, 4, scriptedReply{})
	delete(f.replies, 0)
	delete(f.replies, 1)
	fetcher := f.gateway.fetcher
	var errs []error
	result := &protocol.Result{Chunks: []protocol.Chunk{{DataHash: protocol.HashChunkData(scriptedChunk)}}}
	f.gateway.FetchChunkData(result, 0, func(_ []byte, err error) { errs = append(errs, err) })
	open := fetcher.fetches[0]
	require.True(t, f.world.RunUntil(func() bool { return len(open.unanswered) == 2 }, time.Minute))
	open.cancelTimer()
	open.job.Cancel()
	fetcher.fetches = nil
	fetcher.startFetch(open)
	require.True(t, f.world.RunUntil(func() bool { return len(errs) > 0 }, time.Minute))
	require.ErrorIs(t, errs[0], errExecutorsUnavailable)
}

func TestBusyExecutorsDoNotDenyAChunk(t *testing.T) {
	f := newScriptedFetcher(t, 4, scriptedReply{isBusy: true})
	code, duration := f.fetchChunk(t)
	require.Equal(t, connect.CodeUnavailable, code)
	require.Less(t, duration, fetchReplyTimeout)
	f.replies[0] = scriptedReply{hasData: true}
	for range 20 {
		code, _ := f.fetchChunk(t)
		require.Zero(t, code)
	}
}

func TestFaultyExecutorsDoNotDelayFetchesPastTheTimeoutOfClients(t *testing.T) {
	const clientTimeout = 4400 * time.Millisecond
	for name, test := range map[string]struct {
		injectFault func(f *scriptedFetcher, index int)
		// isLinked marks a fault that only a timeout reveals, so that each faulty executor may delay one fetch.
		isLinked bool
	}{
		"down":   {injectFault: func(f *scriptedFetcher, index int) { f.executors[index].Crash() }},
		"silent": {injectFault: func(f *scriptedFetcher, index int) { delete(f.replies, index) }, isLinked: true},
		"late": {
			injectFault: func(f *scriptedFetcher, index int) { f.replies[index] = scriptedReply{delay: 4 * fetchReplyTimeout} },
			isLinked:    true,
		},
	} {
		for _, faultBound := range []int{3, 10} {
			t.Run(fmt.Sprint(name, faultBound), func(t *testing.T) {
				f := newScriptedFetcher(t, 3*faultBound+1, scriptedReply{hasData: true})
				for index := range faultBound {
					test.injectFault(f, index)
				}
				delayedCount, maxDelayedCount := 0, 0
				if test.isLinked {
					maxDelayedCount = faultBound
				}
				for range 200 {
					code, duration := f.fetchChunk(t)
					require.Zero(t, code)
					if duration >= fetchReplyTimeout {
						delayedCount++
					}
				}
				require.LessOrEqual(t, delayedCount, maxDelayedCount)

				for index := faultBound; index < len(f.executors); index++ {
					f.replies[index] = scriptedReply{}
				}
				for range 20 {
					code, duration := f.fetchChunk(t)
					require.Equal(t, connect.CodeNotFound, code)
					require.Less(t, duration, clientTimeout)
				}
			})
		}
	}
}
