package chaincopy

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// maxDirectCount is the number of consensus nodes up to which each gets every SyncNotice at once.
const maxDirectCount = 16

// noticeSender reports an executor's heights to the consensus nodes. Each of those needs only f+1 reports, and those
// of its own site arrive early. So half of the distant nodes get a notice at once, and the others with the executor's next result,
// or else after one wide-area delay.
type noticeSender struct {
	env       node.Env
	consensus []peer.ID
	heights   protocol.SyncedHeights
	// deferred holds the nodes that lack heights, and get them from the timer of cancelTimer.
	deferred    []peer.ID
	cancelTimer func()
	// isRepeated is true if all nodes have been sent heights since the last call of repeatNotice.
	isRepeated bool
}

func (s *noticeSender) sendNotice(heights protocol.SyncedHeights) {
	s.heights = heights
	urgent, deferred, delay := s.splitRecipients()
	s.env.Send((*SyncNotice)(&heights), urgent...)
	if len(deferred) == 0 {
		s.clearDeferred()
		return
	}
	if s.deferred == nil {
		s.cancelTimer = s.env.After(delay, func() {
			s.env.Send((*SyncNotice)(&s.heights), s.deferred...)
			s.clearDeferred()
		})
	}
	s.deferred = deferred
}

// splitRecipients returns the nodes that get a notice at once, and those that get it after at most delay.
func (s *noticeSender) splitRecipients() (urgent, deferred []peer.ID, delay time.Duration) {
	if len(s.consensus) <= maxDirectCount {
		return s.consensus, nil, 0
	}
	var distantDelays []time.Duration
	for _, id := range s.consensus {
		link := s.env.GetLink(id)
		isDistant := link.Up && link.RoundTrip > protocol.MaxSiteRoundTrip
		if isDistant {
			distantDelays = append(distantDelays, link.RoundTrip/2)
		}
		if isDistant && s.env.Random().IntN(2) == 0 {
			urgent = append(urgent, id)
		} else {
			deferred = append(deferred, id)
		}
	}
	if len(distantDelays) == 0 {
		return s.consensus, nil, 0
	}
	return urgent, deferred, slices.Min(distantDelays)
}

func (s *noticeSender) clearDeferred() {
	if s.deferred != nil {
		s.cancelTimer()
	}
	s.deferred = nil
}

// repeatNotice is called periodically, in case a notice was lost.
func (s *noticeSender) repeatNotice() {
	if !s.isRepeated {
		s.env.Send((*SyncNotice)(&s.heights), s.consensus...)
	}
	s.isRepeated = false
}

// TakeHeights returns nil, or the heights that the caller must send to every consensus node with a SignedResult.
func (c *BlockCopy) TakeHeights() *protocol.SyncedHeights {
	s := c.notices
	if len(s.consensus) <= maxDirectCount {
		return nil
	}
	s.clearDeferred()
	s.isRepeated = true
	return new(s.heights)
}
