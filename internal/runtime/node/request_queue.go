package node

import (
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// maxActiveRequests bounds the peers of one role that are served at a time.
	maxActiveRequests = 16
	// maxWaitingRequests bounds the waiting peers of one role. No registered role has more nodes.
	maxWaitingRequests = 4096
)

// RequestQueue serves the latest request of each peer, round-robin within each role, so that neither
// a role nor the faulty part of one can exclude another peer. It may be used only from the loop.
type RequestQueue[R any] struct {
	env   Env
	serve func(sender peer.ID, request *R) (delay time.Duration)
	// pending has an entry for each active or waiting peer: its unserved request, or nil.
	pending      map[peer.ID]*R
	waiting      [peer.RoleCount][]peer.ID
	activeCounts [peer.RoleCount]int
}

// NewRequestQueue returns a queue that calls serve off the loop. The sender stays active for the
// delay that serve returns, which limits its rate.
func NewRequestQueue[R any](env Env, serve func(sender peer.ID, request *R) (delay time.Duration)) *RequestQueue[R] {
	return &RequestQueue[R]{env: env, serve: serve, pending: map[peer.ID]*R{}}
}

// AddRequest queues request, or replaces the unserved request of sender.
func (q *RequestQueue[R]) AddRequest(sender peer.ID, request *R) {
	if _, isKnown := q.pending[sender]; isKnown {
		q.pending[sender] = request
	} else if len(q.waiting[sender.Role]) < maxWaitingRequests {
		q.pending[sender], q.waiting[sender.Role] = request, append(q.waiting[sender.Role], sender)
		q.serveNext(sender.Role)
	}
}

func (q *RequestQueue[R]) serveNext(role peer.Role) {
	if len(q.waiting[role]) == 0 || q.activeCounts[role] == maxActiveRequests {
		return
	}
	sender := q.waiting[role][0]
	request := q.pending[sender]
	q.pending[sender], q.waiting[role] = nil, q.waiting[role][1:]
	q.activeCounts[role]++
	var delay time.Duration
	q.env.Go(func() { delay = q.serve(sender, request) }, func() {
		q.env.After(delay, func() { q.finishRequest(sender) })
	})
}

func (q *RequestQueue[R]) finishRequest(sender peer.ID) {
	q.activeCounts[sender.Role]--
	if q.pending[sender] == nil {
		delete(q.pending, sender)
	} else {
		q.waiting[sender.Role] = append(q.waiting[sender.Role], sender)
	}
	q.serveNext(sender.Role)
}
