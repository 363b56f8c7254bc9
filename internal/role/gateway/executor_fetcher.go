package gateway

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const fetchReplyTimeout = time.Second

// fetchSubject matches a reply to its request. It has either resultID and chunkIndex, or sealHeight.
type fetchSubject struct {
	resultID   protocol.Hash
	chunkIndex int
	sealHeight uint64
}

// executorFetch asks one executor after another for data that the gateway does not hold.
type executorFetch struct {
	subject fetchSubject
	request node.Message
	// isValid checks the data of a reply, off the loop.
	isValid func(data []byte) bool
	// deliver is called once, on the loop: with valid data, or absenceErr if all executors fail.
	deliver    func([]byte, error)
	absenceErr error
	// executors holds those that have not failed. The first one has been asked.
	executors []peer.ID
	// unanswered holds those that were asked and have not replied. Their replies are accepted after a timeout too.
	unanswered    []peer.ID
	cancelTimeout func()
}

type executorFetcher struct {
	env       node.Env
	committee *protocol.Committee
	fetches   []*executorFetch
}

func newExecutorFetcher(env node.Env, committee *protocol.Committee) *executorFetcher {
	f := &executorFetcher{env: env, committee: committee}
	node.Handle(env, func(sender peer.ID, reply *protocol.ChunkReply) {
		f.handleReply(sender, fetchSubject{resultID: reply.ResultID, chunkIndex: reply.ChunkIndex}, reply.Data)
	}, peer.Executor)
	node.Handle(env, func(sender peer.ID, reply *replica.OldSealReply) {
		f.handleReply(sender, fetchSubject{sealHeight: reply.Height}, reply.Seal)
	}, peer.Executor)
	return f
}

// FetchChunkData calls deliver once, on the loop, with the encoded protocol.ChunkData of a chunk of
// the sealed result, or with ErrNotFound.
func (g *Gateway) FetchChunkData(result *protocol.Result, chunkIndex int, deliver func([]byte, error)) {
	height, resultID := result.Header.Height, result.Header.ComputeID()
	if chunkIndex < 0 || chunkIndex >= len(result.Chunks) {
		deliver(nil, fmt.Errorf("%w: chunk_index=%d, but height %d has %d chunks",
			ErrNotFound, chunkIndex, height, len(result.Chunks)))
		return
	}
	g.fetcher.startFetch(&executorFetch{
		subject: fetchSubject{resultID: resultID, chunkIndex: chunkIndex},
		request: &protocol.ChunkRequest{Height: height, ResultID: resultID, ChunkIndex: chunkIndex},
		isValid: func(data []byte) bool { return protocol.HashChunkData(data) == result.Chunks[chunkIndex].DataHash },
		deliver: deliver,
		absenceErr: fmt.Errorf("%w: no executor serves chunk %d of height %d, and they keep only recent chunks",
			ErrNotFound, chunkIndex, height),
	})
}

// FetchSeal calls deliver once, on the loop, with the encoded protocol.Seal of a sealed height, or with
// replica.ErrNotRetained.
func (g *Gateway) FetchSeal(height uint64, deliver func([]byte, error)) {
	committee := g.fetcher.committee
	g.fetcher.startFetch(&executorFetch{
		subject: fetchSubject{sealHeight: height},
		request: &replica.OldSealRequest{Height: height},
		isValid: func(data []byte) bool {
			var seal protocol.Seal
			return wire.Decode(data, &seal) == nil && seal.Header.Height == height && committee.VerifySeal(&seal) == nil
		},
		deliver:    deliver,
		absenceErr: fmt.Errorf("%w, and no executor served the seal of height %d", replica.ErrNotRetained, height),
	})
}

func (f *executorFetcher) startFetch(fetch *executorFetch) {
	executors := f.committee.ListIDs(peer.Executor)
	start := f.env.Random().IntN(len(executors))
	fetch.executors = slices.Concat(executors[start:], executors[:start])
	f.fetches = append(f.fetches, fetch)
	f.sendRequest(fetch)
}

func (f *executorFetcher) sendRequest(fetch *executorFetch) {
	f.env.Send(fetch.request, fetch.executors[0])
	fetch.unanswered = append(fetch.unanswered, fetch.executors[0])
	fetch.cancelTimeout = f.env.After(fetchReplyTimeout, func() { f.skipExecutor(fetch) })
}

func (f *executorFetcher) skipExecutor(fetch *executorFetch) {
	fetch.executors = fetch.executors[1:]
	if len(fetch.executors) > 0 {
		f.sendRequest(fetch)
	} else {
		f.finishFetch(fetch, nil, fetch.absenceErr)
	}
}

func (f *executorFetcher) finishFetch(fetch *executorFetch, data []byte, err error) {
	fetch.cancelTimeout()
	f.fetches = slices.DeleteFunc(f.fetches, func(other *executorFetch) bool { return other == fetch })
	fetch.deliver(data, err)
}

func (f *executorFetcher) handleReply(sender peer.ID, subject fetchSubject, data []byte) {
	index := slices.IndexFunc(f.fetches, func(fetch *executorFetch) bool {
		return fetch.subject == subject && slices.Contains(fetch.unanswered, sender)
	})
	if index < 0 {
		return
	}
	fetch := f.fetches[index]
	fetch.unanswered = slices.DeleteFunc(fetch.unanswered, func(id peer.ID) bool { return id == sender })
	isLate := sender != fetch.executors[0]
	if !isLate {
		fetch.cancelTimeout()
	}
	var isValid bool
	f.env.Go(func() { isValid = fetch.isValid(data) }, func() {
		switch {
		case !slices.Contains(f.fetches, fetch):
		case isValid:
			f.finishFetch(fetch, data, nil)
		case !isLate:
			f.skipExecutor(fetch)
		}
	})
}
