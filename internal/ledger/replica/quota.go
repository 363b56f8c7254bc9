package replica

import (
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// requestQuota bounds the unanswered requests of peers, in the same shares as a Limiter. It may be
// used only from the loop.
type requestQuota struct {
	env node.Env
	// shareSize is the limit of one member.
	shareSize    int
	counts       map[node.Party]int
	gatewayCount int
}

func newRequestQuota(env node.Env, shareSize int) *requestQuota {
	return &requestQuota{env: env, shareSize: shareSize, counts: map[node.Party]int{}}
}

// hasCapacity reports whether sender may open another request.
func (q *requestQuota) hasCapacity(sender peer.ID) bool {
	count := q.counts[node.GetParty(q.env, sender)]
	if sender.Role != peer.Gateway {
		return count < q.shareSize
	}
	return count < addressShareCount*q.shareSize && q.gatewayCount < gatewayShareCount*q.shareSize
}

// openRequest counts a request of sender until closeRequest is called.
func (q *requestQuota) openRequest(sender peer.ID) (closeRequest func()) {
	party := node.GetParty(q.env, sender)
	addCount := func(change int) {
		if q.counts[party] += change; q.counts[party] == 0 {
			delete(q.counts, party)
		}
		if sender.Role == peer.Gateway {
			q.gatewayCount += change
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}
