package executor

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
)

// result is one of the executor's own results, from its execution until its seal or rollback.
type result struct {
	// output and id are immutable.
	output    *execution.Output
	id        protocol.Hash
	byteCount int
	// readyAt is the later of the execution's end and finalizedAt. Both hold the execution's end until
	// the block is finalized.
	finalizedAt, readyAt time.Time
	// signed is nil until the signature is synced, and draw until the shares are combined.
	signed      *protocol.SignedResult
	draw        *drawnSample
	isCombining bool
	// sentAt is the time of the last of sendCount sends, and repeatAt that of the next.
	sentAt, repeatAt time.Time
	sendCount        int
}

func newResult(output *execution.Output, executedAt time.Time) *result {
	r := &result{output: output, id: output.Executed.Result.Header.ComputeID(), finalizedAt: executedAt, readyAt: executedAt}
	for index, data := range output.ChunkData {
		r.byteCount += len(data) + blockstore.EstimateEffectsBytes(&output.Executed.Effects[index])
	}
	for _, data := range output.Executed.EncodedEffects {
		r.byteCount += len(data)
	}
	return r
}

func (r *result) getHeight() uint64 { return r.output.Executed.Result.Header.Height }

// resultList holds the unsealed results, at consecutive heights.
type resultList struct {
	results   []*result
	byteCount int
}

// getResult returns the result at height, or nil.
func (l *resultList) getResult(height uint64) *result {
	if len(l.results) == 0 || height < l.results[0].getHeight() || height-l.results[0].getHeight() >= uint64(len(l.results)) {
		return nil
	}
	return l.results[height-l.results[0].getHeight()]
}

// isLive reports whether r is neither sealed nor rolled back.
func (l *resultList) isLive(r *result) bool { return l.getResult(r.getHeight()) == r }

func (l *resultList) addResult(r *result) {
	l.results = append(l.results, r)
	l.byteCount += r.byteCount
}

// takeSealed removes and returns the result at height, the lowest unsealed one, or returns nil.
func (l *resultList) takeSealed(height uint64) *result {
	r := l.getResult(height)
	l.removeResults(func(other *result) bool { return other == r })
	return r
}

func (l *resultList) discardAbove(height uint64) {
	l.removeResults(func(r *result) bool { return r.getHeight() > height })
}

func (l *resultList) removeResults(isRemoved func(*result) bool) {
	l.results = slices.DeleteFunc(l.results, func(r *result) bool {
		if isRemoved(r) {
			l.byteCount -= r.byteCount
			return true
		}
		return false
	})
}
