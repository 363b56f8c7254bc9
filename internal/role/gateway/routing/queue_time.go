package routing

import "time"

// GetAuthorQueueTime returns the time for which requests now wait for the signature checks of their authors.
func (r *Router) GetAuthorQueueTime() time.Duration {
	for _, q := range r.unordered {
		if q.isInWindow {
			return max(min(r.replyStage.median, r.env.Now().Sub(q.sentAt))-r.env.GetLink(q.author.id).RoundTrip, 0)
		}
	}
	return 0
}
