package follower

import "time"

// maxRequestSpacing bounds the time for which an unanswered request defers the next one to the same node.
const maxRequestSpacing = 8 * time.Second

// requestPacer spaces the requests of one stream to one consensus node whose replies are late. On a saturated link its
// pushes are late as well, and each would cause a request for all the heights that are queued behind it.
// Only that node's own messages change its requestPacer.
type requestPacer struct {
	// fromHeight is that of the oldest unanswered request, or 0. It was sent at sentAt, when knownHeight was the highest height.
	fromHeight, knownHeight uint64
	sentAt, lastSentAt      time.Time
	// latency is the time that the last answered request took.
	latency time.Duration
}

// admitRequest reports whether a request may be sent at now, and records it if so.
func (p *requestPacer) admitRequest(fromHeight, knownHeight uint64, now time.Time) bool {
	if p.fromHeight == 0 {
		p.fromHeight, p.knownHeight, p.sentAt = fromHeight, knownHeight, now
	} else if p.latency > minRequestTimeout && now.Sub(p.lastSentAt) < min(2*p.latency, maxRequestSpacing) {
		return false
	}
	p.lastSentAt = now
	return true
}

// recordMessage notes a message with the heights from firstHeight to lastHeight. A single height below knownHeight is
// a push that was queued before the request. One from knownHeight on ends the request, whose reply may be lost.
func (p *requestPacer) recordMessage(firstHeight, lastHeight uint64, now time.Time) {
	if p.fromHeight > 0 && (firstHeight >= p.fromHeight && lastHeight > firstHeight || lastHeight >= p.knownHeight) {
		p.fromHeight, p.latency = 0, now.Sub(p.sentAt)
	}
}
