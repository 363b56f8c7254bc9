package gateway

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/runtime/node"
)

// responder collects, counts and delivers the updates of submissions. It belongs to the loop, unless documented otherwise.
type responder struct {
	env     node.Env
	metrics *metrics
	forger  *forger
}

// refuseRange answers the transactions of s from start to end, which may return after retryDelay.
func (r *responder) refuseRange(s *submission, start, end int, refusal string, retryDelay time.Duration) {
	retryDelay = max(retryDelay, minRetryDelay) + r.drawDelay(minRetryDelay)
	s.unsent = slices.Grow(s.unsent, end-start)
	for index := start; index < end; index++ {
		s.unsent = append(s.unsent, Update{Index: index, Refusal: refusal, RetryDelay: retryDelay})
	}
	r.metrics.refused.WithLabelValues(refusal).Add(float64(end - start))
	r.sendUpdates(s)
}

func (r *responder) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(r.env.Random().Int64N(int64(limit)))
}

// sendUpdates delivers what has been collected for each of submissions, which may repeat.
func (r *responder) sendUpdates(submissions ...*submission) {
	for _, s := range submissions {
		updates := s.unsent
		if s.unsent = nil; len(updates) == 0 || s.deliver == nil {
			continue
		}
		for index := range updates {
			r.forger.alterUpdate(&updates[index])
		}
		s.deliver(updates)
	}
}

// addUpdate collects the answer to w, for a later sendUpdates.
func (r *responder) addUpdate(w waiter, update Update) {
	update.Index = w.index
	w.submission.unsent = append(w.submission.unsent, update)
	r.countUpdate(&update)
}

func (r *responder) countUpdate(update *Update) {
	if update.Receipt == nil {
		r.metrics.refused.WithLabelValues(update.Refusal).Inc()
	} else {
		r.metrics.sealed.Inc()
	}
}

// answerWaiters collects update for each waiter of p, which has ended. It appends the submissions that need a sendUpdates.
func (r *responder) answerWaiters(submissions []*submission, p *pendingTransaction, update Update) []*submission {
	for _, w := range p.waiters {
		if len(w.submission.unsent) == 0 {
			submissions = append(submissions, w.submission)
		}
		r.addUpdate(w, update)
	}
	return submissions
}

// deliverDirectly delivers updates that bypass the loop. It is safe for concurrent use.
func (r *responder) deliverDirectly(deliver func([]Update), updates ...Update) {
	for index := range updates {
		r.countUpdate(&updates[index])
		r.forger.alterUpdate(&updates[index])
	}
	if len(updates) > 0 {
		deliver(updates)
	}
}
