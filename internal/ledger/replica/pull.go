package replica

import (
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	// A request times out after baseRequestTimeout, two round trips and partServiceTime for each
	// request ahead of it. The timeout doubles with each attempt, up to maxRequestTimeout.
	baseRequestTimeout = 120 * time.Millisecond
	partServiceTime    = 15 * time.Millisecond
	maxRequestTimeout  = 5 * time.Second
	pullRetryDelay     = 50 * time.Millisecond
)

// pullParts requests the missing parts of the lowest sealed heights.
func (w *window) pullParts() {
	chunkCount := 0
	for height := w.baseHeight + 1; w.getRecord(height) != nil && chunkCount < maxPulledChunks; height++ {
		s := w.slots[height]
		chunkCount += s.countChunks()
		for partIndex := range countParts(s.countChunks()) {
			if part := s.getPart(partIndex); !part.isReceived() && part.source == nil && !w.requestPart(s, height, partIndex) {
				w.scheduleRetry()
				return
			}
		}
	}
}

// requestPart returns false if no executor can be asked now. The stream source comes last, because
// it has just failed to push the part, and so do executors that were asked before.
func (w *window) requestPart(s *slot, height uint64, partIndex int) bool {
	part := s.getPart(partIndex)
	target := w.sources.selectSource(func(candidate *source, roundTrip time.Duration) (time.Duration, bool) {
		cost := candidate.estimateWait(roundTrip)
		if candidate == w.streamSource || part.asked.Has(candidate.id.Index) {
			cost += time.Second
		}
		return cost, candidate.requestCount < maxSourceRequests && !candidate.lacksHeight(height, w.env.Now())
	})
	if target == nil {
		return false
	}
	roundTrip := w.env.GetLink(target.id).RoundTrip
	timeout := backoff.ComputeDelay(baseRequestTimeout+roundTrip+target.estimateWait(roundTrip), part.timeoutCount, maxRequestTimeout)
	target.requestCount++
	part.source = target
	part.asked.Set(target.id.Index)
	part.cancelTimeout = w.env.After(timeout, func() {
		expired := s.getPart(partIndex)
		expired.finishRequest()
		expired.timeoutCount++
		w.sources.reportFailure(target.id, timeoutPenalty)
		w.onChange()
	})
	w.pulledCounter.Inc()
	w.env.Send(&PartRequest{Height: height, ResultID: s.resultID, PartIndex: partIndex}, target.id)
	return true
}

func (w *window) scheduleRetry() {
	if !w.retryScheduled {
		w.retryScheduled = true
		w.env.After(pullRetryDelay, func() {
			w.retryScheduled = false
			w.onChange()
		})
	}
}

func (w *window) handleRefusal(sender peer.ID, message *PartRefusal) {
	s, from := w.slots[message.Request.Height], w.sources.members[sender.Index]
	if s == nil || message.Request.PartIndex >= len(s.parts) || s.parts[message.Request.PartIndex].source != from {
		return
	}
	s.parts[message.Request.PartIndex].finishRequest()
	from.firstHeight, from.refusedAt = message.FirstHeight, w.env.Now()
	w.sources.reportFailure(sender, refusalPenalty)
	w.onChange()
}

// countPrunedSources returns the number of executors that say that they do not keep the next height.
func (w *window) countPrunedSources() (count int) {
	for _, candidate := range w.sources.members {
		if candidate.lacksHeight(w.baseHeight+1, w.env.Now()) {
			count++
		}
	}
	return count
}
