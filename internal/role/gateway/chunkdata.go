package gateway

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// Chunk data comes from executors, whose bandwidth belongs to the verifiers.
	chunkFetchesPerSecond = 50
	maxChunkFetches       = 32
	chunkReplyTimeout     = time.Second
)

// chunkFetch asks one executor after another for one chunk.
type chunkFetch struct {
	request  protocol.ChunkRequest
	dataHash protocol.Hash
	// executors holds those that have not failed. The first one has been asked.
	executors []peer.ID
	// cancelTimeout is nil while no reply is expected.
	cancelTimeout func()
	deliver       func([]byte, error)
}

type chunkFetcher struct {
	env       node.Env
	committee *protocol.Committee
	budget    *rate.Limiter
	fetches   []*chunkFetch
}

func newChunkFetcher(env node.Env, committee *protocol.Committee) *chunkFetcher {
	f := &chunkFetcher{env: env, committee: committee, budget: rate.NewLimiter(chunkFetchesPerSecond, chunkFetchesPerSecond)}
	node.Handle(env, f.handleReply, peer.Executor)
	return f
}

// FetchChunkData calls deliver once, on the loop, with the encoded protocol.ChunkData of a chunk of
// the sealed result, or with ErrNotFound or ErrRateLimited.
func (g *Gateway) FetchChunkData(result *protocol.Result, chunkIndex int, deliver func([]byte, error)) {
	f := g.chunks
	if chunkIndex < 0 || chunkIndex >= len(result.Chunks) {
		deliver(nil, fmt.Errorf("%w: chunk_index=%d, but height %d has %d chunks", ErrNotFound, chunkIndex, result.Header.Height, len(result.Chunks)))
		return
	}
	if len(f.fetches) >= maxChunkFetches || !f.budget.AllowN(f.env.Now(), 1) {
		deliver(nil, fmt.Errorf("%w: at most %d chunks per second and %d at a time", ErrRateLimited, chunkFetchesPerSecond, maxChunkFetches))
		return
	}
	executors := f.committee.ListIDs(peer.Executor)
	start := f.env.Random().IntN(len(executors))
	fetch := &chunkFetch{
		request:  protocol.ChunkRequest{Height: result.Header.Height, ResultID: result.Header.ComputeID(), ChunkIndex: chunkIndex},
		dataHash: result.Chunks[chunkIndex].DataHash, executors: slices.Concat(executors[start:], executors[:start]), deliver: deliver,
	}
	f.fetches = append(f.fetches, fetch)
	f.sendRequest(fetch)
}

func (f *chunkFetcher) sendRequest(fetch *chunkFetch) {
	f.env.Send(&fetch.request, fetch.executors[0])
	fetch.cancelTimeout = f.env.After(chunkReplyTimeout, func() { f.skipExecutor(fetch) })
}

func (f *chunkFetcher) skipExecutor(fetch *chunkFetch) {
	if fetch.executors = fetch.executors[1:]; len(fetch.executors) > 0 {
		f.sendRequest(fetch)
		return
	}
	f.finishFetch(fetch, nil, fmt.Errorf("%w: no executor serves chunk %d of height %d, and they keep only recent chunks",
		ErrNotFound, fetch.request.ChunkIndex, fetch.request.Height))
}

func (f *chunkFetcher) finishFetch(fetch *chunkFetch, data []byte, err error) {
	f.fetches = slices.DeleteFunc(f.fetches, func(other *chunkFetch) bool { return other == fetch })
	fetch.deliver(data, err)
}

func (f *chunkFetcher) handleReply(sender peer.ID, reply *protocol.ChunkReply) {
	index := slices.IndexFunc(f.fetches, func(fetch *chunkFetch) bool {
		return fetch.cancelTimeout != nil && fetch.executors[0] == sender &&
			fetch.request.ResultID == reply.ResultID && fetch.request.ChunkIndex == reply.ChunkIndex
	})
	if index < 0 {
		return
	}
	fetch := f.fetches[index]
	fetch.cancelTimeout()
	fetch.cancelTimeout = nil
	var isValid bool
	f.env.Go(func() { isValid = protocol.HashChunkData(reply.Data) == fetch.dataHash }, func() {
		if isValid {
			f.finishFetch(fetch, reply.Data, nil)
		} else {
			f.skipExecutor(fetch)
		}
	})
}
