package statesync

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// heldPage is a page whose seal is valid, but may be a clone's. It waits for the node's own result of that height.
type heldPage struct {
	CheckedPage
	// keys is the requested range.
	keys       state.KeyRange
	source     peer.ID
	receivedAt time.Time
}

// AddResult takes a sealed result from the node's consensus nodes. During a sync, the caller passes each one above the base.
func (c *Client) AddResult(header *protocol.ResultHeader) {
	if s := c.current; s != nil {
		if s.stateRoots[header.Height] = header.StateRoot; len(s.held) > 0 {
			c.advanceSync()
		}
	}
}

// releaseHeldPages queues the writes of the held pages that are of this ledger, and requests the ranges of the false and the overdue
// ones again.
func (c *Client) releaseHeldPages() {
	s := c.current
	s.held = slices.DeleteFunc(s.held, func(page heldPage) bool {
		switch root, isKnown := s.stateRoots[page.height]; {
		case isKnown && root == page.stateRoot:
			s.pages = append(s.pages, page.CheckedPage)
			return true
		case isKnown:
			c.env.Logger().Warn("a snapshot page is of another ledger with this genesis", "source", page.source, "height", page.height)
			c.fetcher.BanSource(fetch.Page, page.source)
		case c.env.Now().Sub(page.receivedAt).Abs() < PageTimeout:
			return false
		case !slices.Contains(s.suspects, page.source):
			// The node's own results may be late, so this is no reason for a ban.
			s.suspects = append(s.suspects, page.source)
			s.suspects = s.suspects[max(0, len(s.suspects)-c.committee.GetFaultBound(peer.Executor)):]
		}
		s.missing = append(s.missing, page.keys)
		return true
	})
}
