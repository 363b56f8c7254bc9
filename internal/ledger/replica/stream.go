package replica

import (
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxStreams bounds an executor's leases, each of which costs about 10 MB/s at 25,000 tx/s.
	maxStreams            = 12
	streamRenewalInterval = streamLease / 3
	// A source is replaced after maxMissCount consecutive heights were sealed before it pushed them,
	// but not within streamWarmUp of its lease, when it had executed those heights already.
	maxMissCount = 3
	streamWarmUp = time.Second
	// streamPenalty is the time for which a replaced source is only a last resort.
	streamPenalty = 20 * time.Second
	// saturationPause is the time without a lease after one was cancelled for a saturated link.
	saturationPause = 5 * time.Second
	// streamJitter spreads the gateways of a region over its executors.
	streamJitter = 5 * time.Millisecond
)

// stream keeps a lease on one nearby executor, which pushes each block as it executes it. One is
// enough, because a missing part is pulled from another executor within a round trip of the seal.
type stream struct {
	env         node.Env
	window      *window
	leasedAt    time.Time
	renewedAt   time.Time
	saturatedAt time.Time
	missCount   int
	// isLeased is true from a renewal to the next cancellation.
	isLeased bool
	// replacedAt holds the time at which each executor was last replaced.
	replacedAt map[peer.ID]time.Time
}

// maintainLease renews the lease, or takes one if there is no usable source. It cancels the lease if isLagging, and on a
// saturated link, where pushes arrive after their seals and are pulled as well.
func (s *stream) maintainLease(isLagging bool) {
	now, current := s.env.Now(), s.window.streamSource
	isSaturated := s.window.hasBacklog && s.window.isLinkSaturated()
	if isSaturated && s.isLeased {
		s.saturatedAt = now
	}
	if isLagging || isSaturated || now.Sub(s.saturatedAt).Abs() < saturationPause {
		if s.isLeased {
			s.isLeased, s.window.streamEndsAt = false, time.Time{}
			s.env.Send(&StreamRequest{Cancel: true}, *current)
		}
		return
	}
	if current == nil || !s.env.GetLink(*current).Up || (s.missCount >= maxMissCount && now.Sub(s.leasedAt) >= streamWarmUp) {
		s.replaceSource(now)
	}
	if current = s.window.streamSource; current != nil && now.Sub(s.renewedAt) >= streamRenewalInterval {
		s.renewedAt, s.isLeased, s.window.streamEndsAt = now, true, now.Add(streamLease)
		s.env.Send(&StreamRequest{}, *current)
	}
}

func (s *stream) replaceSource(now time.Time) {
	previous, fetcher := s.window.streamSource, s.window.fetcher
	var next *peer.ID
	var nextCost time.Duration
	for _, id := range s.window.sources.executors {
		link := s.env.GetLink(id)
		cost := link.RoundTrip + max(0, streamPenalty-now.Sub(s.replacedAt[id])) + time.Duration(s.env.Random().Int64N(int64(streamJitter)))
		if !fetcher.IsResponsive(id) {
			cost += streamPenalty
		}
		if link.Up && !fetcher.IsBanned(fetch.Part, id) && (previous == nil || id != *previous) && (next == nil || cost < nextCost) {
			next, nextCost = &id, cost
		}
	}
	if next == nil {
		return
	}
	if previous != nil {
		s.replacedAt[*previous] = now
		s.env.Send(&StreamRequest{Cancel: true}, *previous)
	}
	s.window.streamSource, s.leasedAt, s.renewedAt, s.missCount = next, now, time.Time{}, 0
}

// recordSeal notes whether the source had pushed the height of sealed before its seal.
func (s *stream) recordSeal(sealed *slot) {
	if sealed.hasAllParts((*partState).isReceived) {
		s.missCount = 0
	} else {
		s.missCount++
	}
}

// streamServer pushes an executor's blocks to the gateways that hold a lease.
type streamServer struct {
	env    node.Env
	leases *node.Leases[struct{}]
}

func newStreamServer(env node.Env) *streamServer {
	s := &streamServer{env: env, leases: node.NewLeases[struct{}](env, streamLease, maxStreams)}
	node.Handle(env, func(sender peer.ID, request *StreamRequest) {
		if request.Cancel {
			s.leases.CancelLease(sender)
		} else {
			s.leases.RenewLease(sender, struct{}{})
		}
	}, peer.Gateway)
	return s
}

func (s *streamServer) pushBlock(executed *protocol.ExecutedBlock) {
	gateways := s.leases.ListHolders(nil)
	if len(gateways) == 0 {
		return
	}
	s.env.Go(func() {
		for partIndex := range countParts(len(executed.Effects)) {
			s.env.Send(makePart(executed, partIndex), gateways...)
		}
	}, nil)
}
