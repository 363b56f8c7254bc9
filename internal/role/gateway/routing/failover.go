package routing

import (
	"cmp"
	"slices"
	"time"
)

const (
	// checkInterval is the resolution of timeouts. No timer runs while nothing waits.
	checkInterval = 25 * time.Millisecond
	// A request is late once it has been overtaken for half the stage's median plus minGrace, and for
	// longer than recent requests that passed after all. maxReordering bounds what slow authors can add.
	minGrace      = 150 * time.Millisecond
	maxReordering = 750 * time.Millisecond
	// maxQueueGrace bounds the grace for a network with a queue, in which a copy would only displace other work.
	maxQueueGrace = 2 * time.Second
	// reorderingMemory is the number of passes over which an observed reordering decays by a factor e.
	reorderingMemory = 512
	// The medians that apply until there are samples.
	initialReplyDuration = 100 * time.Millisecond
	initialOrderDuration = 500 * time.Millisecond
	sampleCount          = 31
	// retention is how long a request without transactions is kept, so that its late completion
	// still lengthens the timeouts.
	retention = 10 * time.Second
)

// stage tracks how requests pass one step: the reply or the finalization. It uses the median, which
// a minority of slow authors cannot raise.
type stage struct {
	samples      []time.Duration
	median       time.Duration
	lastPassedID uint64
	// reordering is the decaying maximum of the time from being overtaken to passing.
	reordering time.Duration
}

func (s *stage) recordPass(q *request, now time.Time) {
	s.lastPassedID = max(s.lastPassedID, q.id)
	if s.reordering -= s.reordering / reorderingMemory; !q.overtakenAt.IsZero() {
		s.reordering = max(s.reordering, min(now.Sub(q.overtakenAt)*5/4, maxReordering))
	}
	if s.samples = append(s.samples, now.Sub(q.sentAt)); len(s.samples) > sampleCount {
		s.samples = s.samples[1:]
	}
	var buffer [sampleCount]time.Duration
	sorted := append(buffer[:0], s.samples...)
	slices.Sort(sorted)
	s.median = sorted[len(sorted)/2]
}

func (s *stage) getGrace() time.Duration { return max(s.median/2+minGrace, s.reordering) }

// recordPass notes that q has passed s. That is progress for the newer requests to its author, which wait behind it.
func (r *Router) recordPass(s *stage, q *request, now time.Time) {
	s.recordPass(q, now)
	for _, other := range r.unordered {
		if other.author == q.author && other.id > q.id && other.hasReply == q.hasReply {
			other.progressedAt = now
		}
	}
}

func (q *request) releaseWindow() {
	if q.isInWindow {
		q.isInWindow = false
		q.author.unansweredCount--
	}
}

func compareID(q *request, id uint64) int { return cmp.Compare(q.id, id) }

func (q *request) hasUnfinished() bool {
	return slices.ContainsFunc(q.transactions, func(t *Transaction) bool { return !t.isFinished })
}

func (r *Router) scheduleCheck() {
	if r.isCheckScheduled || len(r.unordered) == 0 {
		return
	}
	r.isCheckScheduled = true
	r.env.After(checkInterval, func() {
		r.isCheckScheduled = false
		r.checkRequests()
		r.flushQueue()
		r.scheduleCheck()
	})
}

func (r *Router) checkRequests() {
	now := r.env.Now()
	r.unordered = slices.DeleteFunc(r.unordered, func(q *request) bool {
		return q.isClosed || !q.isInWindow && now.Sub(q.sentAt) > retention && !q.hasUnfinished()
	})
	for _, q := range r.unordered {
		if q.hasUnfinished() {
			r.checkRequest(q, now)
		} else {
			q.releaseWindow()
		}
	}
}

func (r *Router) checkRequest(q *request, now time.Time) {
	current := &r.replyStage
	if q.hasReply {
		current = &r.orderStage
	}
	if q.overtakenAt.IsZero() && current.lastPassedID > q.id {
		q.overtakenAt = now
	}
	link, grace := r.env.GetLink(q.author.id), current.getGrace()
	expected := max(current.median, link.RoundTrip)
	if !q.overtakenAt.IsZero() && now.Sub(q.overtakenAt) >= grace && now.Sub(q.sentAt) >= expected+grace {
		q.author.lastLateAt = now
	}
	grace += r.queueGrace
	timeout := expected + grace
	// The request may be lost, and the author can only overtake it with a free window.
	if now.Sub(q.sentAt) >= timeout {
		q.releaseWindow()
	}
	switch {
	case q.wasLinkUp && !link.Up:
		r.failRequest(q)
	case now.Sub(q.sentAt) < timeout || now.Sub(q.progressedAt).Abs() < grace:
	case !q.overtakenAt.IsZero():
		if now.Sub(q.overtakenAt) >= grace {
			r.failLateRequest(q)
		}
	case now.Sub(r.lastBlindRetryAt) >= timeout:
		r.lastBlindRetryAt = now
		r.failRequest(q)
	}
}

// failLateRequest also fails the newer requests to the same author, unless one of them was ordered.
func (r *Router) failLateRequest(late *request) {
	r.failRequest(late)
	if late.author.lastOrderedID > late.id {
		return
	}
	for _, q := range r.unordered {
		if q.author == late.author && q.id > late.id {
			r.failRequest(q)
		}
	}
}

// failRequest queues the unfinished transactions of q again. If there are any, it penalizes the
// author, once for all requests that were in flight together.
func (r *Router) failRequest(q *request) {
	if q.hasUnfinished() && !q.sentAt.Before(q.author.lastFailedAt) {
		r.pool.penalize(q.author)
		q.hasPenalized = true
	}
	r.requeueTransactions(q, 0)
}

// revokePenalty turns the failure of q, if any, into an absence, because its author was only slow.
func (q *request) revokePenalty() {
	if a := q.author; q.hasPenalized {
		a.failureCount, a.absenceCount = max(a.failureCount-1, 0), a.absenceCount+1
		q.hasPenalized, a.cluster.penaltyUntil = false, time.Time{}
	}
}

// requeueTransactions moves the transactions of q from firstIndex to the queue.
func (r *Router) requeueTransactions(q *request, firstIndex int) {
	for _, transaction := range q.transactions[firstIndex:] {
		if !transaction.isFinished && transaction.ShouldRetry() {
			r.queue = append(r.queue, transaction)
			r.retryCounter.Inc()
		}
	}
	q.transactions = slices.Delete(q.transactions, firstIndex, len(q.transactions))
}
