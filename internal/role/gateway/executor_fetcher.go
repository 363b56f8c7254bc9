package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// fetchReplyTimeout is the least time after which a further executor is asked.
	fetchReplyTimeout = time.Second
	// Once all but f executors have refused, the others have lastReplyTimeout, so that a slow one that is the only holder can reply.
	// It is below the 4.4 s for which clients wait.
	lastReplyTimeout = 3 * time.Second
	// A fetch that receives nothing for fetchIdleTimeout fails.
	fetchIdleTimeout = 10 * time.Second
	// expectedChunkDataBytes covers a usual chunk with its proof.
	expectedChunkDataBytes, maxSealBytes = 256 << 10, 4 << 10
)

var errExecutorsUnavailable = errors.New("the executors cannot serve the request now")

// fetchSubject identifies what a fetch obtains. It has either chunk or seal.
type fetchSubject struct {
	chunk protocol.ChunkRequest
	seal  replica.SealName
}

// executorFetch obtains data that the gateway does not hold, or decides that no executor does.
type executorFetch struct {
	subject fetchSubject
	// spec has the kind, the name and the sizes.
	spec fetch.Spec
	// checkData runs off the loop.
	checkData func(data []byte) error
	// deliver is called once, on the loop: with valid data, or once the executors have failed. The error is absenceErr
	// if all but f have refused and none is busy, and otherwise errExecutorsUnavailable.
	deliver    func([]byte, error)
	absenceErr error

	job *fetch.Job
	// unanswered holds the executors that have neither refused nor sent false data. busyCount counts the busy among the others.
	unanswered  []peer.ID
	busyCount   int
	cancelTimer func()
}

type executorFetcher struct {
	env       node.Env
	fetcher   *fetch.Fetcher
	committee *protocol.Committee
	fetches   []*executorFetch
}

// FetchChunkData calls deliver once, on the loop, with the encoded protocol.ChunkData of a chunk of
// the sealed result, or with ErrNotFound or errExecutorsUnavailable.
func (g *Gateway) FetchChunkData(result *protocol.Result, chunkIndex int, deliver func([]byte, error)) {
	height := result.Header.Height
	if chunkIndex < 0 || chunkIndex >= len(result.Chunks) {
		deliver(nil, fmt.Errorf("%w: chunk_index=%d, but height %d has %d chunks",
			ErrNotFound, chunkIndex, height, len(result.Chunks)))
		return
	}
	name := protocol.ChunkRequest{Height: height, ResultID: result.Header.ComputeID(), ChunkIndex: chunkIndex}
	g.fetcher.startFetch(&executorFetch{
		subject: fetchSubject{chunk: name},
		spec:    fetch.Spec{Kind: fetch.Chunk, GetName: fetch.UseName(&name), ExpectedBytes: expectedChunkDataBytes, MaxBytes: protocol.MaxChunkDataBytes},
		checkData: func(data []byte) error {
			if protocol.HashChunkData(data) != result.Chunks[chunkIndex].DataHash {
				return fmt.Errorf("chunk %d of height %d does not match its DataHash", chunkIndex, height)
			}
			return nil
		},
		deliver: deliver,
		absenceErr: fmt.Errorf("%w: no executor serves chunk %d of height %d, and they keep only recent chunks",
			ErrNotFound, chunkIndex, height),
	})
}

// FetchSeal calls deliver once, on the loop, with the encoded protocol.Seal of a sealed height, or with
// replica.ErrNotRetained or errExecutorsUnavailable.
func (g *Gateway) FetchSeal(height uint64, deliver func([]byte, error)) {
	committee, name := g.fetcher.committee, replica.SealName{Height: height}
	resultID, err := g.replica.GetResultID(height)
	if err != nil {
		deliver(nil, redactedError{errExecutorsUnavailable, errors.Join(errExecutorsUnavailable, err)})
		return
	}
	g.fetcher.startFetch(&executorFetch{
		subject: fetchSubject{seal: name},
		spec:    fetch.Spec{Kind: fetch.Seal, GetName: fetch.UseName(&name), ExpectedBytes: maxSealBytes, MaxBytes: maxSealBytes},
		checkData: func(data []byte) error {
			var seal protocol.Seal
			if err := wire.Decode(data, &seal); err != nil {
				return err
			}
			if sealedID := seal.Header.ComputeID(); sealedID != resultID {
				return fmt.Errorf("seal of result %s at height %d, expected %s at %d", sealedID, seal.Header.Height, resultID, height)
			}
			return committee.Signatures().VerifySeal(&seal)
		},
		deliver:    deliver,
		absenceErr: fmt.Errorf("%w, and no executor served the seal of height %d", replica.ErrNotRetained, height),
	})
}

// startFetch joins a fetch of the same subject, if there is one, so that a client's retry adds no copy.
func (f *executorFetcher) startFetch(started *executorFetch) {
	if index := slices.IndexFunc(f.fetches, func(other *executorFetch) bool { return other.subject == started.subject }); index >= 0 {
		deliverEarlier := f.fetches[index].deliver
		f.fetches[index].deliver = func(data []byte, err error) {
			deliverEarlier(data, err)
			started.deliver(data, err)
		}
		return
	}
	// A fetch from the previous epoch asks every executor again, so its earlier replies must not count.
	spec, executors := started.spec, slices.Clone(f.committee.ListIDs(peer.Executor))
	started.unanswered = slices.DeleteFunc(executors, func(id peer.ID) bool { return f.fetcher.IsBanned(spec.Kind, id) })
	started.busyCount, started.cancelTimer = 0, func() {}
	spec.Timeout, spec.ListSources = fetchReplyTimeout, func() []peer.ID { return started.unanswered }
	spec.OnFailure = func(source peer.ID, refusal *fetch.Refusal) {
		f.recordFailure(started, source, refusal != nil && refusal.IsBusy)
	}
	f.fetches = append(f.fetches, started)
	started.job = fetch.Start(f.fetcher, spec, func(_, data []byte) ([]byte, error) {
		return data, started.checkData(data)
	}, func(_ peer.ID, data []byte) { f.finishFetch(started, data, nil) })
	f.checkTimeout(started)
}

// hasQuorum reports whether all but f executors have answered open.
func (f *executorFetcher) hasQuorum(open *executorFetch) bool {
	return len(open.unanswered) <= f.committee.GetFaultBound(peer.Executor)
}

// recordFailure asks all other executors once all but f have answered, because those may all be silent.
func (f *executorFetcher) recordFailure(open *executorFetch, source peer.ID, isBusy bool) {
	if open.unanswered = slices.DeleteFunc(open.unanswered, func(id peer.ID) bool { return id == source }); isBusy {
		open.busyCount++
	}
	if f.hasQuorum(open) {
		open.job.AskAll()
	}
	f.checkTimeout(open)
}

// checkTimeout ends open if no executor is left or all are idle. It reports no absence while one is busy, because that one may be
// the only holder.
func (f *executorFetcher) checkTimeout(open *executorFetch) {
	timeout, err := fetchIdleTimeout, open.absenceErr
	if f.hasQuorum(open) {
		timeout = lastReplyTimeout
	}
	open.cancelTimer()
	if remaining := timeout - open.job.GetIdleTime(); remaining > 0 && len(open.unanswered) > 0 {
		open.cancelTimer = f.env.After(remaining, func() { f.checkTimeout(open) })
		return
	}
	if open.busyCount > 0 || !f.hasQuorum(open) {
		err = fmt.Errorf("%w: of %d, %d are busy and %d are silent or slow",
			errExecutorsUnavailable, len(f.committee.Executors), open.busyCount, len(open.unanswered))
	}
	f.finishFetch(open, nil, err)
}

func (f *executorFetcher) finishFetch(open *executorFetch, data []byte, err error) {
	open.job.Cancel()
	open.cancelTimer()
	f.fetches = slices.DeleteFunc(f.fetches, func(other *executorFetch) bool { return other == open })
	open.deliver(data, err)
}
