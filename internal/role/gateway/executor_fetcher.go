package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// An executor has fetchReplyTimeout before the next is asked. Each timeout doubles that for all fetches, up to
// maxFetchReplyTimeout and until a reply is as fast again, because further copies would delay the first on a slow link.
const fetchReplyTimeout, maxFetchReplyTimeout = time.Second, 4 * time.Second

var errExecutorTimeout = errors.New("the executors did not reply in time")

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
	// deliver is called once, on the loop: with valid data, or once all executors have failed. The error is absenceErr
	// if all but f have refused, and otherwise errExecutorTimeout.
	deliver    func([]byte, error)
	absenceErr error
	// executors holds those that have not failed. The first one has been asked.
	executors []peer.ID
	// unanswered holds those that were asked and have not replied. Their replies are accepted after a timeout too.
	unanswered []peer.ID
	// refusalCount is the number of executors that replied without valid data.
	refusalCount  int
	sentAt        time.Time
	cancelTimeout func()
}

type executorFetcher struct {
	env       node.Env
	committee *protocol.Committee
	fetches   []*executorFetch
	timeout   time.Duration
}

func newExecutorFetcher(env node.Env, committee *protocol.Committee) *executorFetcher {
	f := &executorFetcher{env: env, committee: committee, timeout: fetchReplyTimeout}
	node.Handle(env, func(sender peer.ID, reply *protocol.ChunkReply) {
		f.handleReply(sender, fetchSubject{resultID: reply.ResultID, chunkIndex: reply.ChunkIndex}, reply.Data)
	}, peer.Executor)
	node.Handle(env, func(sender peer.ID, reply *replica.OldSealReply) {
		f.handleReply(sender, fetchSubject{sealHeight: reply.Height}, reply.Seal)
	}, peer.Executor)
	return f
}

// FetchChunkData calls deliver once, on the loop, with the encoded protocol.ChunkData of a chunk of
// the sealed result, or with ErrNotFound or errExecutorTimeout.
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
// replica.ErrNotRetained or errExecutorTimeout.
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

// startFetch joins a fetch of the same subject, if there is one, so that a client's retry adds no copy.
func (f *executorFetcher) startFetch(fetch *executorFetch) {
	if index := slices.IndexFunc(f.fetches, func(other *executorFetch) bool { return other.subject == fetch.subject }); index >= 0 {
		deliverEarlier := f.fetches[index].deliver
		f.fetches[index].deliver = func(data []byte, err error) {
			deliverEarlier(data, err)
			fetch.deliver(data, err)
		}
		return
	}
	executors := f.committee.ListIDs(peer.Executor)
	start := f.env.Random().IntN(len(executors))
	fetch.executors = slices.Concat(executors[start:], executors[:start])
	fetch.unanswered, fetch.refusalCount = nil, 0
	f.fetches = append(f.fetches, fetch)
	f.sendRequest(fetch)
}

func (f *executorFetcher) sendRequest(fetch *executorFetch) {
	f.env.Send(fetch.request, fetch.executors[0])
	fetch.unanswered = append(fetch.unanswered, fetch.executors[0])
	fetch.sentAt = f.env.Now()
	fetch.cancelTimeout = f.env.After(f.timeout, func() {
		f.timeout = backoff.DoubleDelay(f.timeout, fetchReplyTimeout, maxFetchReplyTimeout)
		f.skipExecutor(fetch)
	})
}

func (f *executorFetcher) skipExecutor(fetch *executorFetch) {
	fetch.executors = fetch.executors[1:]
	executorCount := len(f.committee.Executors)
	switch {
	case len(fetch.executors) > 0:
		f.sendRequest(fetch)
	case fetch.refusalCount >= executorCount-f.committee.GetFaultBound(peer.Executor):
		f.finishFetch(fetch, nil, fetch.absenceErr)
	default:
		f.finishFetch(fetch, nil, fmt.Errorf("%w: %d of %d are silent or slow", errExecutorTimeout, executorCount-fetch.refusalCount, executorCount))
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
		if f.env.Now().Sub(fetch.sentAt) < fetchReplyTimeout {
			f.timeout = fetchReplyTimeout
		}
	}
	var isValid bool
	f.env.Go(func() { isValid = fetch.isValid(data) }, func() {
		switch {
		case !slices.Contains(f.fetches, fetch):
		case isValid:
			f.finishFetch(fetch, data, nil)
		default:
			if fetch.refusalCount++; !isLate {
				f.skipExecutor(fetch)
			}
		}
	})
}
