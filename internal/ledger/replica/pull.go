package replica

import (
	"slices"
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
//
// With a backlog on a saturated link, a pending request is repeated only after twice the link's latency. Some executor
// is usually timely there because its last part was small, and it would add a duplicate of a large one.
func (w *window) pullParts() {
	linkLatency, hadBacklog := w.estimateLinkLatency(), w.hasBacklog
	w.hasBacklog = false
	chunkCount := 0
	for height := w.baseHeight + 1; w.getRecord(height) != nil && chunkCount < maxPulledChunks; height++ {
		s := w.slots[height]
		chunkCount += s.countChunks()
		for partIndex := range countParts(s.countChunks()) {
			part := s.getPart(partIndex)
			if part.isReceived() || part.source != nil {
				continue
			}
			if hadBacklog && part.timeoutCount > 0 && w.env.Now().Sub(part.requestedAt) < 2*linkLatency && w.isReplyPending(height, partIndex) {
				w.scheduleRetry()
			} else if !w.requestPart(s, height, partIndex, linkLatency > 0) {
				w.scheduleRetry()
				// An executor that may not repeat a request may still take a new one.
				if part.timeoutCount == 0 {
					w.hasBacklog = true
					return
				}
			}
		}
	}
}

// isLinkSaturated reports whether more executors than may be faulty are sending requested parts, but late. That ends
// once the parts that they can serve within the window have arrived.
func (w *window) isLinkSaturated() bool {
	return len(w.listLateLatencies()) > w.committee.GetFaultBound(peer.Executor)
}

// listLateLatencies returns the latencies of the executors that are sending requested parts, but late.
func (w *window) listLateLatencies() (latencies []time.Duration) {
	now := w.env.Now()
	for index := range w.queues {
		if queue := &w.queues[index]; queue.isLate(now) && now.Sub(queue.repliedAt) < maxRequestTimeout {
			latencies = append(latencies, queue.estimateLatency(now))
		}
	}
	return latencies
}

// estimateLinkLatency returns the time that a reply takes on a saturated link. It is 0 unless 2f+1 executors were recently
// late, of which f+1 are honest. It ignores the f highest latencies, so faulty executors cannot raise it above an honest one's.
func (w *window) estimateLinkLatency() time.Duration {
	faultBound, latencies, lateCount := w.committee.GetFaultBound(peer.Executor), w.listLateLatencies(), 0
	for index := range w.queues {
		if w.queues[index].wasRecentlyLate(w.env.Now()) {
			lateCount++
		}
	}
	if len(latencies) <= faultBound || lateCount <= 2*faultBound {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)-1-faultBound]
}

// isReplyPending reports whether an executor has a request for the part that it has neither answered nor skipped.
func (w *window) isReplyPending(height uint64, partIndex int) bool {
	return slices.ContainsFunc(w.queues, func(queue pullQueue) bool { return queue.findRequest(height, partIndex) >= 0 })
}

// selectPartSource returns nil if no executor can be asked now. The stream source is avoided, because it has just failed to
// push the part, and so are executors that were asked before.
//
// Late executors come last. All are late if the node's own link is the bottleneck, and a repeated request would then only
// add a duplicate. So a late executor gets one only if it has answered in half the time that the previous request has taken.
// If isSaturated, and their least limits add up to over baseRequestLimit, each gets one request at a time. A common bound
// would let faulty executors take the others' share.
func (w *window) selectPartSource(part *partState, height uint64, partIndex int, isSaturated bool) *source {
	now := w.env.Now()
	return w.sources.selectSource(func(candidate *source, roundTrip time.Duration) (time.Duration, bool) {
		queue, cost := &w.queues[candidate.id.Index], candidate.estimateWait(roundTrip)
		if candidate == w.streamSource || part.asked.Has(candidate.id.Index) {
			cost += time.Second
		}
		hasCapacity := max(candidate.requestCount, len(queue.requests)) < queue.getLimit(now)
		if queue.isProbeDue(now) {
			hasCapacity = true
		} else if queue.isLate(now) {
			if isSaturated && len(queue.requests) > 0 && len(w.queues)*minRequestLimit > baseRequestLimit {
				hasCapacity = false
			}
			isFaster := now.Sub(part.requestedAt) > 2*queue.estimateLatency(now)
			hasCapacity = hasCapacity && (part.timeoutCount == 0 || isFaster) && queue.findRequest(height, partIndex) < 0
			cost += maxRequestTimeout + time.Duration(len(queue.requests))*partServiceTime
		}
		return cost, hasCapacity && !candidate.lacksHeight(height, now)
	})
}

// requestPart returns false if no executor can be asked now.
func (w *window) requestPart(s *slot, height uint64, partIndex int, isSaturated bool) bool {
	part := s.getPart(partIndex)
	target := w.selectPartSource(part, height, partIndex, isSaturated)
	if target == nil {
		return false
	}
	now, queue, roundTrip := w.env.Now(), &w.queues[target.id.Index], w.env.GetLink(target.id).RoundTrip
	timeout := backoff.ComputeDelay(baseRequestTimeout+roundTrip+target.estimateWait(roundTrip), part.timeoutCount, maxRequestTimeout)
	target.requestCount++
	queue.addRequest(sentRequest{height: height, partIndex: partIndex, sentAt: now, deadline: now.Add(timeout)})
	part.source, part.requestedAt = target, now
	part.asked.Set(target.id.Index)
	part.cancelTimeout = w.env.After(timeout, func() {
		expired := s.getPart(partIndex)
		expired.finishRequest()
		expired.timeoutCount++
		queue.recordTimeout(w.env.Now())
		if queue.findRequest(height, partIndex) < 0 {
			// Its reply was false, or it has skipped the request.
			w.sources.reportFailure(target.id, timeoutPenalty)
		}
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
	w.queues[sender.Index].dropRequest(message.Request.Height, message.Request.PartIndex)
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
