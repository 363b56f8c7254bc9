package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// historyResponse is a ListTransactionsResponse or a ListItemHistoryResponse.
type historyResponse interface {
	GetEvents() []*remintv1.Event
	GetNextCursor() string
	GetIndexedHeight() uint64
	GetCompleteness() *remintv1.HistoryProof
}

// historyCheck verifies one page of a history. It derives the next cursor from proofs, so every page before the end
// passes a real event or write of the account or item. sdk/src/network/history.ts is its twin.
type historyCheck struct {
	*Client
	ctx     context.Context
	history market.History
	proof   *remintv1.HistoryProof
	// start is the location of the cursor. isLatest is set if the gateway has chosen it.
	start    protocol.Location
	isLatest bool
	// events is verified, in descending order, and ends with the chunk of start.
	events []Event
	// claimsEnd is set if the gateway has returned no cursor.
	claimsEnd bool
}

// pageEnd is the result of a historyCheck. next is nil at the end of the list.
type pageEnd struct {
	next       *protocol.Location
	isComplete bool
}

func (c *Client) verifyHistoryPage(ctx context.Context, history market.History, request PageRequest, response historyResponse) (_ Page[Event], err error) {
	h := historyCheck{
		Client: c, ctx: ctx, history: history, proof: response.GetCompleteness(), isLatest: request.Cursor == "",
		start: protocol.MakeEndLocation(min(response.GetIndexedHeight(), protocol.MaxLocationHeight)), claimsEnd: response.GetNextCursor() == "",
	}
	if !h.isLatest {
		if h.start, err = protocol.ParseCursor(request.Cursor); err != nil {
			return Page[Event]{}, finalError{err}
		}
	}
	if err := h.verifyRows(response.GetEvents()); err != nil {
		return Page[Event]{}, err
	}
	end, err := h.findEnd()
	if err != nil {
		return Page[Event]{}, err
	}
	rows := slices.DeleteFunc(h.events, func(event Event) bool { return h.start.IsBefore(event.location) })
	if limit := int(cmp.Or(request.Limit, defaultPageRows)); len(rows) > limit {
		rows, end.next = rows[:limit], new(rows[limit-1].location.GetPrevious())
	}
	page := Page[Event]{Rows: rows, IndexedHeight: response.GetIndexedHeight(), IsComplete: end.isComplete}
	if end.next != nil {
		page.NextCursor = end.next.FormatCursor()
	}
	return page, nil
}

func (h *historyCheck) verifyRows(messages []*remintv1.Event) (err error) {
	if maxCount := maxPageRows + 2*protocol.MaxChunkTransactions; len(messages) > maxCount {
		return newProofError("a page has %d events, expected at most %d", len(messages), maxCount)
	}
	h.events, err = h.verifyEvents(messages, EventFilter{})
	previous := h.start.GetChunkEnd()
	for _, event := range h.events {
		if !event.location.IsBefore(previous) {
			return newProofError("event %s is out of order in the page at cursor %s", event.Cursor, h.start.FormatCursor())
		}
		if previous = event.location; !h.history.Contains(event.convertToMarket()) {
			return newProofError("event %s does not belong to the history", event.Cursor)
		}
	}
	return err
}

func (h *historyCheck) findEnd() (pageEnd, error) {
	counters, err := h.verifyLeafAfter("upper", h.proof.GetUpper(), h.history.MakeCountersKey(), h.start, h.isLatest)
	if err != nil {
		return pageEnd{}, err
	}
	count := h.history.CountEvents(counters.Value)
	unknownIndex := slices.IndexFunc(h.events, hasUnknownOperation)
	switch {
	case count > 0:
		// The counters prove the number of rows, but only a later version can tell whether an unknown one belongs to them.
		end, err := h.checkCountedEvents(count)
		end.isComplete = end.isComplete && unknownIndex < 0
		return end, err
	case unknownIndex < 0:
		return h.checkOlderEvents()
	case len(h.events) == 1 && h.mayBeMint(h.events[0]):
		return pageEnd{}, nil
	}
	return pageEnd{}, newProofError("event %s has an unknown operation, but is not counted", h.events[unknownIndex].Cursor)
}

// mayBeMint reports whether event has an unknown operation that may have minted the item. The counters include any other
// unknown event, because its rules are later than theirs.
func (h *historyCheck) mayBeMint(event Event) bool {
	return h.history.Item != nil && hasUnknownOperation(event)
}

func hasUnknownOperation(event Event) bool {
	return event.Operation.IsUnknown() || slices.ContainsFunc(event.Steps, hasUnknownOperation)
}

// checkCountedEvents requires as many events as the counters, which have upperCount at start, gained above proof.Lower.
func (h *historyCheck) checkCountedEvents(upperCount uint64) (pageEnd, error) {
	lower, oldValue, err := h.verifyWrite("lower", h.proof.GetLower(), h.history.MakeCountersKey())
	if err != nil {
		return pageEnd{}, err
	}
	lowerCount, count := h.history.CountEvents(oldValue), uint64(0)
	for index := range h.events {
		switch event := &h.events[index]; {
		case !event.location.IsBefore(lower) && (h.history.IsCounted(event.convertToMarket()) || hasUnknownOperation(*event)):
			count++
		case event.location.IsBefore(lower) && (lowerCount > 0 || index < len(h.events)-1):
			return pageEnd{}, newProofError("event %s is below the counters at %s", event.Cursor, lower.FormatCursor())
		case event.location.IsBefore(lower) && !h.mayBeMint(*event):
			if isMint, err := h.isRecentMint(event); err != nil || !isMint {
				return pageEnd{}, cmp.Or(err, newProofError("event %s precedes the counters", event.Cursor))
			}
		}
	}
	if lowerCount == 0 && count > 0 && h.mayBeMint(*h.getOldest()) {
		if isBelow := h.getOldest().location.IsBefore(lower); isBelow && count == upperCount || !isBelow && count-1 == upperCount {
			return pageEnd{}, nil
		}
	}
	if count == 0 || lowerCount+count != upperCount {
		return pageEnd{}, newProofError("the page has %d events, expected those from number %d to %d", count, lowerCount+1, upperCount)
	}
	end, continued := pageEnd{isComplete: true}, pageEnd{next: new(lower.GetPrevious()), isComplete: true}
	switch {
	case lowerCount > 0:
		return continued, h.checkHasRow()
	case h.hasBeginning(), h.history.Item == nil && !h.hasOlderRules():
		return end, nil
	case h.history.Item == nil:
		return continued, nil
	}
	// The next page must not start below the mint.
	item, err := h.verifyOrigin()
	switch {
	case err != nil:
		return pageEnd{}, err
	case len(item.Value) == 0 || item.Height >= lower.Height:
		return pageEnd{}, newProofError("the page lacks the mint at height %d", lower.Height)
	case item.Height == 0 && !h.hasOlderRules():
		return end, nil
	}
	return continued, nil
}

// checkOlderEvents checks a page below all counted events. It has a mint, or events from before rules version 6.
func (h *historyCheck) checkOlderEvents() (end pageEnd, err error) {
	isItem, isEmpty := h.history.Item != nil, len(h.events) == 0
	switch {
	case h.hasBeginning():
		end.isComplete, err = h.isRecentMint(&h.events[0])
	case isItem && (h.claimsEnd || isEmpty):
		// Only an item that is absent or in the genesis has no mint.
		var item state.Leaf
		if item, err = h.verifyOrigin(); err == nil && item.Height > 0 {
			err = newProofError("the history ends without the mint, but height %d wrote the item", item.Height)
		}
		end.isComplete = isEmpty && (len(item.Value) == 0 || !h.hasOlderRules())
	case !isEmpty:
		return h.endAfterRows()
	case !h.hasOlderRules():
		end.isComplete = true
	case !h.claimsEnd:
		var searched protocol.Location
		if searched, _, err = h.verifyWrite("progress", h.proof.GetProgress(), h.history.MakeRecordKey()); err == nil {
			end.next = new(searched.GetPrevious())
		}
	}
	return end, err
}

func (h *historyCheck) getOldest() *Event { return &h.events[len(h.events)-1] }

// endAfterRows returns the end of a page that has events and is a claim.
func (h *historyCheck) endAfterRows() (pageEnd, error) {
	if h.claimsEnd {
		return pageEnd{}, nil
	}
	return pageEnd{next: new(h.getOldest().location.GetPrevious())}, h.checkHasRow()
}

// checkHasRow requires that the events, of which there is at least one, do not all follow start.
func (h *historyCheck) checkHasRow() error {
	if h.start.IsBefore(h.getOldest().location) {
		return newProofError("the page has no event up to cursor %s, but does not end the list", h.start.FormatCursor())
	}
	return nil
}

func (h *historyCheck) hasBeginning() bool {
	return len(h.events) > 0 && h.history.BeginsWith(h.getOldest().convertToMarket())
}

// isRecentMint reports whether event minted the item under rules that count its changes.
func (h *historyCheck) isRecentMint(event *Event) (bool, error) {
	if h.history.Item == nil || !h.history.BeginsWith(event.convertToMarket()) {
		return false, nil
	}
	if !h.hasOlderRules() {
		return true, nil
	}
	leaf, err := h.verifyLeafAfter("status", h.proof.GetStatus(), market.MakeCounterStatusKey(), h.start, false)
	if err != nil {
		return false, err
	}
	status, err := market.DecodeCounterStatus(leaf.Value)
	return event.location.Height >= status.FirstHeight, err
}

// verifyOrigin returns the item before the chunk of the oldest event, or at start if there is no event.
func (h *historyCheck) verifyOrigin() (state.Leaf, error) {
	location, isLatest := h.start, h.isLatest
	if len(h.events) > 0 {
		location, isLatest = h.getOldest().location.GetChunkStart().GetPrevious(), false
	}
	return h.verifyLeafAfter("origin", h.proof.GetOrigin(), h.history.MakeRecordKey(), location, isLatest)
}

// verifyLeafAfter is state.GetLeafAfter for the field name of the HistoryProof. With isLatest, its seal must be recent.
func (h *historyCheck) verifyLeafAfter(name string, data []byte, key state.Key, location protocol.Location, isLatest bool) (state.Leaf, error) {
	proof, err := h.openListProof(name, data)
	if err != nil {
		return state.Leaf{}, err
	}
	leaf, err := state.GetLeafAfter(proof, key, location)
	if err != nil {
		return state.Leaf{}, newProofError("%s proof: %w", name, err)
	}
	if isLatest {
		err = h.checkAge(h.ctx, time.UnixMilli(int64(proof.Seal.Header.TimeMs)))
	}
	return leaf, err
}

// verifyWrite returns the chunk, which is at most that of start, in which data proves a write of key, and the value before it.
func (h *historyCheck) verifyWrite(name string, data []byte, key state.Key) (chunk protocol.Location, oldValue []byte, _ error) {
	proof, err := h.openListProof(name, data)
	if err != nil {
		return chunk, nil, err
	}
	if chunk = proof.GetLocation(); proof.NextWrite == nil || h.start.IsBefore(chunk) {
		return chunk, nil, newProofError("%s proof: expected a write up to cursor %s", name, h.start.FormatCursor())
	}
	if err := proof.NextWrite.Check(key, &proof.Seal.Header); err != nil {
		return chunk, nil, newProofError("%s proof: %w", name, err)
	}
	return chunk, proof.NextWrite.Write.Old.Value, nil
}

// openListProof decodes a value proof of a list's completeness, and verifies its seal.
func (c *Client) openListProof(name string, data []byte) (*protocol.ValueProof, error) {
	var proof protocol.ValueProof
	seal, err := protocol.DecodeProof(data, &proof)
	if err != nil {
		return nil, newProofError("%s proof: %w", name, err)
	}
	return &proof, c.verifyProofSeal(seal)
}

// hasOlderRules reports whether the ledger began before rules version 6, which introduced the counters.
func (c *Client) hasOlderRules() bool { return c.genesis.Parameters.RulesVersion < protocol.Rules6 }
