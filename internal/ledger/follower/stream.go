package follower

import (
	"maps"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/backoff"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxBufferedHeights bounds the buffer of a stream, and lookaheadHeights its part above the limit.
	maxBufferedHeights = 1024
	lookaheadHeights   = 128

	// A request is repeated to another node after a timeout that doubles between these bounds.
	minRequestTimeout = 150 * time.Millisecond
	maxRequestTimeout = 2 * time.Second
)

// stream delivers verified blocks or seal records in order of height, and requests the missing ones.
type stream[T any] struct {
	follower *Follower
	kind     kind
	callback func(*T)

	// next is the height to deliver, or 0 before the first setRange.
	next, limit uint64
	buffer      map[uint64]*T
	// deliveryPending is true while a call of deliver is scheduled or running.
	deliveryPending bool

	// requestedHeight is the FromHeight of the request in progress, or 0.
	requestedHeight uint64
	cancelRetry     func()
	// deliveryTick is the tick of the last delivery.
	deliveryTick int
	// pacers is indexed by getSenderIndex.
	pacers []requestPacer
}

func newStream[T any](follower *Follower, k kind, callback func(*T)) *stream[T] {
	return &stream[T]{
		follower: follower, kind: k, callback: callback, buffer: map[uint64]*T{}, cancelRetry: func() {},
		pacers: make([]requestPacer, follower.config.countSenders()),
	}
}

func (s *stream[T]) setRange(next, limit uint64) {
	next = max(next, s.follower.config.Committee.GetBaseHeight()+1)
	if s.callback == nil || next == s.next && limit == s.limit {
		return
	}
	moved := next != s.next
	s.next, s.limit = next, limit
	if moved {
		maps.DeleteFunc(s.buffer, func(height uint64, _ *T) bool { return !s.isInWindow(height) })
	}
	if !s.deliveryPending && (moved || next <= s.follower.getHeight(s.kind)) {
		s.deliveryPending = true
		s.follower.env.After(0, s.deliver)
	}
}

func (s *stream[T]) isInWindow(height uint64) bool {
	return s.next > 0 && height >= s.next && height-s.next < maxBufferedHeights &&
		(height <= s.limit || height-max(s.limit, s.next) <= lookaheadHeights || height == s.next)
}

func (s *stream[T]) needs(height uint64) bool { return s.isInWindow(height) && s.buffer[height] == nil }

// add buffers the verified item if it is needed.
func (s *stream[T]) add(height uint64, item T) {
	if s.needs(height) {
		s.buffer[height] = &item
	}
}

func (s *stream[T]) deliver() {
	s.deliveryPending = true
	for s.next <= s.limit && s.buffer[s.next] != nil {
		item := s.buffer[s.next]
		delete(s.buffer, s.next)
		s.next, s.deliveryTick = s.next+1, s.follower.tickCount
		s.callback(item)
	}
	s.deliveryPending = false
	s.requestMissing()
}

// handleTick renews the ID queries. A consumer that stays at its limit may be waiting for the content of a clone's height.
func (s *stream[T]) handleTick() {
	var stalledHeight uint64
	if s.next > s.limit && s.limit > 0 && s.follower.tickCount-s.deliveryTick > lagTicks {
		if _, isAdopted := s.follower.lineages[s.kind].ids[s.next-1]; isAdopted {
			stalledHeight = s.next - 1
		}
	}
	s.follower.renewQueries(s.kind, s.next, stalledHeight)
	s.requestMissing()
}

// findMissing returns the lowest height that exists, is absent and is needed soon, or 0. It stops
// halfway through the window, so that a reply fills many heights.
func (s *stream[T]) findMissing() uint64 {
	height := s.next
	for s.buffer[height] != nil {
		height++
	}
	_, isBeingChecked := s.follower.waiting[claimKey{s.kind, height}]
	if isBeingChecked || height > s.follower.getRequestLimit(s.kind) || !s.isInWindow(height+lookaheadHeights/2) {
		return 0
	}
	return height
}

func (s *stream[T]) requestMissing() {
	if height := s.findMissing(); height != s.requestedHeight {
		s.cancelRetry()
		if s.requestedHeight = height; height > 0 {
			s.sendRequest(0)
		}
	}
}

func (s *stream[T]) sendRequest(attempt int) {
	var request node.Message = &protocol.BlockRequest{FromHeight: s.requestedHeight}
	if s.kind == sealKind {
		request = &protocol.SealRequest{FromHeight: s.requestedHeight}
	}
	f := s.follower
	if target := f.selectRequestPeer(attempt); s.pacers[f.getSenderIndex(target)].admitRequest(s.requestedHeight, f.getHeight(s.kind), f.env.Now()) {
		f.requests.Inc()
		f.env.Send(request, target)
	}
	timeout := backoff.ComputeDelay(minRequestTimeout, attempt, maxRequestTimeout)
	s.cancelRetry = f.env.After(timeout, func() { s.sendRequest(attempt + 1) })
}
