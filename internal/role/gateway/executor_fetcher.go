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

// minLastReplyTimeout follows the last request of a fetch, so that a slow executor that is the only holder can reply. It is below
// the 4.4 s for which clients wait.
const minLastReplyTimeout = 3 * time.Second

var errExecutorsUnavailable = errors.New("the executors cannot serve the request now")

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
	// if all but f have refused and none is busy, and otherwise errExecutorsUnavailable.
	deliver    func([]byte, error)
	absenceErr error
	// unasked holds the executors that are still to be asked, and awaited those that were asked at sentAt.
	unasked, awaited []peer.ID
	// unanswered holds those that were asked and have not replied. Their replies are accepted after a timeout too.
	unanswered []peer.ID
	// Each reply without valid data counts in busyCount if it has IsBusy, and otherwise in refusalCount.
	refusalCount  int
	busyCount     int
	sentAt        time.Time
	cancelTimeout func()
}

type executorFetcher struct {
	env       node.Env
	committee *protocol.Committee
	fetches   []*executorFetch
	timeout   time.Duration
	// timedOutAt holds the last timeout of each executor that has not replied within fetchReplyTimeout since.
	timedOutAt map[peer.ID]time.Time
}

func newExecutorFetcher(env node.Env, committee *protocol.Committee) *executorFetcher {
	f := &executorFetcher{env: env, committee: committee, timeout: fetchReplyTimeout, timedOutAt: map[peer.ID]time.Time{}}
	node.Handle(env, func(sender peer.ID, reply *protocol.ChunkReply) {
		f.handleReply(sender, fetchSubject{resultID: reply.ResultID, chunkIndex: reply.ChunkIndex}, reply.Data, reply.IsBusy)
	}, peer.Executor)
	node.Handle(env, func(sender peer.ID, reply *replica.OldSealReply) {
		f.handleReply(sender, fetchSubject{sealHeight: reply.Height}, reply.Seal, reply.IsBusy)
	}, peer.Executor)
	return f
}

// FetchChunkData calls deliver once, on the loop, with the encoded protocol.ChunkData of a chunk of
// the sealed result, or with ErrNotFound or errExecutorsUnavailable.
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
// replica.ErrNotRetained or errExecutorsUnavailable.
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
	// A fetch from the previous epoch asks every executor again, so its earlier replies must not count.
	fetch.unasked, fetch.unanswered, fetch.refusalCount, fetch.busyCount = f.rankExecutors(), nil, 0, 0
	f.fetches = append(f.fetches, fetch)
	f.sendRequests(fetch)
}

// rankExecutors returns all executors from a random one on, but those with a timeout or without a link last. The faulty ones
// then do not delay every fetch.
func (f *executorFetcher) rankExecutors() []peer.ID {
	executors := f.committee.ListIDs(peer.Executor)
	start := f.env.Random().IntN(len(executors))
	var linked, unlinked []peer.ID
	for _, id := range slices.Concat(executors[start:], executors[:start]) {
		if f.env.GetLink(id).Up {
			linked = append(linked, id)
		} else {
			unlinked = append(unlinked, id)
		}
	}
	slices.SortStableFunc(linked, func(a, b peer.ID) int { return f.timedOutAt[a].Compare(f.timedOutAt[b]) })
	return append(linked, unlinked...)
}

func (f *executorFetcher) isQuorum(executorCount int) bool {
	return executorCount >= len(f.committee.Executors)-f.committee.GetFaultBound(peer.Executor)
}

// sendRequests asks the next executor. Once all but f have replied it asks all others, which may all be silent.
func (f *executorFetcher) sendRequests(fetch *executorFetch) {
	requestCount, timeout := 1, f.timeout
	if f.isQuorum(fetch.refusalCount + fetch.busyCount) {
		requestCount = len(fetch.unasked)
	}
	fetch.awaited, fetch.unasked = fetch.unasked[:requestCount], fetch.unasked[requestCount:]
	if len(fetch.unasked) == 0 {
		timeout = max(timeout, minLastReplyTimeout)
	}
	f.env.Send(fetch.request, fetch.awaited...)
	fetch.unanswered = append(fetch.unanswered, fetch.awaited...)
	fetch.sentAt = f.env.Now()
	fetch.cancelTimeout = f.env.After(timeout, func() { f.handleTimeout(fetch) })
}

func (f *executorFetcher) handleTimeout(fetch *executorFetch) {
	f.timeout = backoff.DoubleDelay(f.timeout, fetchReplyTimeout, maxFetchReplyTimeout)
	for _, id := range fetch.awaited {
		if slices.Contains(fetch.unanswered, id) {
			f.timedOutAt[id] = f.env.Now()
		}
	}
	if len(fetch.unasked) > 0 {
		f.sendRequests(fetch)
	} else {
		f.failFetch(fetch)
	}
}

// failFetch reports no absence while an executor is busy, because that one may be the only holder.
func (f *executorFetcher) failFetch(fetch *executorFetch) {
	err := fetch.absenceErr
	if fetch.busyCount > 0 || !f.isQuorum(fetch.refusalCount) {
		executorCount := len(f.committee.Executors)
		err = fmt.Errorf("%w: of %d, %d are busy and %d are silent or slow",
			errExecutorsUnavailable, executorCount, fetch.busyCount, executorCount-fetch.refusalCount-fetch.busyCount)
	}
	f.finishFetch(fetch, nil, err)
}

func (f *executorFetcher) finishFetch(fetch *executorFetch, data []byte, err error) {
	fetch.cancelTimeout()
	f.fetches = slices.DeleteFunc(f.fetches, func(other *executorFetch) bool { return other == fetch })
	fetch.deliver(data, err)
}

func (f *executorFetcher) handleReply(sender peer.ID, subject fetchSubject, data []byte, isBusy bool) {
	index := slices.IndexFunc(f.fetches, func(fetch *executorFetch) bool {
		return fetch.subject == subject && slices.Contains(fetch.unanswered, sender)
	})
	if index < 0 {
		return
	}
	fetch := f.fetches[index]
	fetch.unanswered = slices.DeleteFunc(fetch.unanswered, func(id peer.ID) bool { return id == sender })
	isAwaited := slices.Contains(fetch.awaited, sender)
	if isAwaited && f.env.Now().Sub(fetch.sentAt) < fetchReplyTimeout {
		f.timeout = fetchReplyTimeout
		delete(f.timedOutAt, sender)
	}
	// The timeout of the last requests keeps running, because it also covers the late replies to earlier ones.
	hasNextRequest := isAwaited && len(fetch.unasked) > 0
	if hasNextRequest {
		fetch.cancelTimeout()
	}
	var isValid bool
	f.env.Go(func() { isValid = fetch.isValid(data) }, func() {
		switch {
		case !slices.Contains(f.fetches, fetch):
			return
		case isValid:
			f.finishFetch(fetch, data, nil)
			return
		case isBusy:
			fetch.busyCount++
		default:
			fetch.refusalCount++
		}
		if hasNextRequest {
			f.sendRequests(fetch)
		} else if fetch.refusalCount+fetch.busyCount == len(f.committee.Executors) {
			f.failFetch(fetch)
		}
	})
}
