package replica

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	// minRequestLimit lets an executor send one part while the request for the next is on its way.
	minRequestLimit = 2
	// baseRequestLimit is the least limit of an executor that has not been late for maxRequestTimeout.
	baseRequestLimit = 8
	// maxProbeInterval exceeds the time for which the transport queues a reply.
	maxProbeInterval = 16 * time.Second
)

// sentRequest is a PartRequest without a reply.
type sentRequest struct {
	height           uint64
	partIndex        int
	sentAt, deadline time.Time
}

// pullQueue tracks the replies that one executor owes. A reply uses the link also after its request has timed out, so
// that request still counts against the limit. Only the executor's own replies and timeouts change its pullQueue.
type pullQueue struct {
	// requests is in the order of sending.
	requests []sentRequest
	// limit bounds requests. A timeout halves it, and a timely reply adds one if half of it was in use.
	limit int
	// latency is the time that the last answered request took.
	latency              time.Duration
	repliedAt, lateUntil time.Time
	// probeCount counts the probes since the last timely reply.
	probeCount int
}

func (q *pullQueue) getLimit(now time.Time) int {
	if q.wasRecentlyLate(now) {
		return q.limit
	}
	return max(q.limit, baseRequestLimit)
}

// isProbeDue reports whether the executor has been silent for so long that its requests may be lost. It then gets one more
// request regardless of the limit, whose reply ends them.
func (q *pullQueue) isProbeDue(now time.Time) bool {
	cutoff := now.Add(-backoff.ComputeDelay(timeoutPenalty, q.probeCount, maxProbeInterval))
	return len(q.requests) > 0 && q.requests[len(q.requests)-1].deadline.Before(cutoff) && q.repliedAt.Before(cutoff)
}

func (q *pullQueue) addRequest(request sentRequest) {
	if q.isProbeDue(request.sentAt) {
		q.probeCount++
	}
	q.limit = q.getLimit(request.sentAt)
	q.requests = append(q.requests[max(len(q.requests)+1-maxSourceRequests, 0):], request)
}

// findRequest returns the index of the last request for a part, or -1. An earlier one was presumed lost.
func (q *pullQueue) findRequest(height uint64, partIndex int) int {
	for index, request := range slices.Backward(q.requests) {
		if request.height == height && request.partIndex == partIndex {
			return index
		}
	}
	return -1
}

// dropRequest ends a refused request. A refusal overtakes the queued parts, so it says nothing about them.
func (q *pullQueue) dropRequest(height uint64, partIndex int) {
	if index := q.findRequest(height, partIndex); index >= 0 {
		q.requests = slices.Delete(q.requests, index, index+1)
	}
}

// isLate reports whether a reply is overdue, or was within the last timeoutPenalty.
func (q *pullQueue) isLate(now time.Time) bool {
	return now.Before(q.lateUntil) || len(q.requests) > 0 && now.After(q.requests[0].deadline)
}

// wasRecentlyLate reports whether isLate has held within the last maxRequestTimeout.
func (q *pullQueue) wasRecentlyLate(now time.Time) bool {
	return q.isLate(now) || now.Sub(q.lateUntil) < maxRequestTimeout
}

// estimateLatency returns the time that the last answered request took, or the oldest open one has taken if that is longer.
func (q *pullQueue) estimateLatency(now time.Time) time.Duration {
	if len(q.requests) == 0 {
		return q.latency
	}
	return max(q.latency, now.Sub(q.requests[0].sentAt))
}

func (q *pullQueue) recordTimeout(now time.Time) {
	q.limit, q.lateUntil = max(q.limit/2, minRequestLimit), now.Add(timeoutPenalty)
}

// recordReply ends the request for a part that has arrived, if there is one.
func (q *pullQueue) recordReply(height uint64, partIndex int, now time.Time) {
	index := q.findRequest(height, partIndex)
	if index < 0 {
		return
	}
	answered, isLimitInUse := q.requests[index], 2*len(q.requests) >= q.limit
	// An executor answers roughly in order, so a request that was overdue before this one was sent is lost.
	q.requests = slices.DeleteFunc(slices.Delete(q.requests, index, index+1), func(request sentRequest) bool {
		return request.deadline.Before(answered.sentAt)
	})
	if q.repliedAt, q.latency = now, now.Sub(answered.sentAt); now.After(answered.deadline) {
		q.lateUntil = now.Add(timeoutPenalty)
	} else if q.probeCount = 0; isLimitInUse {
		q.limit = min(q.limit+1, maxSourceRequests)
	}
}
