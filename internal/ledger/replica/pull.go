package replica

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

const (
	// partTimeout, and two round trips, is the least time after which a part is requested from a further executor.
	partTimeout = 120 * time.Millisecond
	// A part is expected to be below expectedHeadBytes, and expectedTransactionBytes for each transaction that its chunks may have.
	expectedHeadBytes, expectedTransactionBytes = 32 << 10, 768
	// maxWaitingPulls bounds the parts that wait for an executor with a free window.
	maxWaitingPulls = 16
)

// pullParts fetches the missing parts of the lowest sealed heights.
func (w *window) pullParts() {
	chunkCount, waitingCount := 0, 0
	for height := w.baseHeight + 1; w.getRecord(height) != nil && chunkCount < maxPulledChunks && waitingCount < maxWaitingPulls; height++ {
		s := w.slots[height]
		chunkCount += s.countChunks()
		for partIndex := 0; partIndex < countParts(s.countChunks()) && waitingCount < maxWaitingPulls; partIndex++ {
			part := s.getPart(partIndex)
			if !part.isReceived() && part.pull == nil {
				part.pull = w.startPull(s, PartName{Height: height, ResultID: s.resultID, PartIndex: partIndex})
			}
			if part.pull != nil && part.pull.IsWaiting() {
				waitingCount++
			}
		}
	}
}

// getPullAge returns the time since the seal of the lowest height that lacks a part, or 0.
func (w *window) getPullAge() time.Duration {
	for height := w.baseHeight + 1; w.getRecord(height) != nil; height++ {
		if s := w.slots[height]; !s.hasAllParts((*partState).isReceived) {
			return w.env.Now().Sub(s.recordedAt)
		}
	}
	return 0
}

func (w *window) startPull(s *slot, name PartName) *fetch.Job {
	start, end := getPartRange(name.PartIndex, s.countChunks())
	spec := fetch.Spec{
		Kind: fetch.Part, GetName: fetch.UseName(&name), Timeout: partTimeout, MaxBytes: maxPartBytes,
		ExpectedBytes: expectedHeadBytes + (end-start)*w.committee.Parameters.GetMaxChunkTransactions()*expectedTransactionBytes,
		ListSources: func() []peer.ID {
			if !w.isPulling {
				return nil
			}
			return w.sources.listSources(name.Height)
		},
		OnFailure: w.handleFailure,
	}
	if w.stream != nil {
		w.stream.recordMiss(s)
		spec.LastResort = w.stream.listLastResorts()
	}
	w.pulledCounter.Inc()
	return fetch.Start(w.fetcher, spec, func(_, data []byte) (*checkedPart, error) {
		return decodePart(data, &name)
	}, func(_ peer.ID, data *checkedPart) {
		part := s.getPart(name.PartIndex)
		w.dropPart(part)
		w.storePart(name.Height, part, data)
	})
}

// decodePart returns the checked part with name.
func decodePart(data []byte, name *PartName) (*checkedPart, error) {
	var part BlockPart
	if err := wire.Decode(data, &part); err != nil {
		return nil, err
	}
	if part.PartIndex != name.PartIndex || !name.matchesResult(&part.Result) {
		return nil, fmt.Errorf("another part than %d of the sealed result of height %d", name.PartIndex, name.Height)
	}
	return checkPart(&part)
}

// handleFailure notes a pruned store, so that enough of them start a snapshot.
func (w *window) handleFailure(source peer.ID, refusal *fetch.Refusal) {
	w.sources.recordRefusal(source, refusal)
	w.onChange()
}

// isLinkSaturated reports whether more executors than may be faulty are sending requested objects, but late. That ends
// once the parts that they can serve within the window have arrived.
func (w *window) isLinkSaturated() bool {
	return w.fetcher.CountLateSources() > w.committee.GetFaultBound(peer.Executor)
}
