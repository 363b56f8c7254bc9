package market

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// ItemID names an item.
type ItemID struct{ Drop, Serial uint64 }

// Event is an executed transaction.
type Event struct {
	Account, Nonce uint64
	Operation      Operation
	Raw            protocol.RawTransaction
	Outcome        protocol.Outcome
	// Sponsor is nil if Account paid the fee.
	Sponsor *protocol.Sponsorship
	// Index is the transaction's index in its chunk.
	Index int
	// Sold is the item just before a successful BuyItem. Otherwise it is zero, and so not Listed.
	Sold Item
}

func (e *Event) getItemID() ItemID { return ItemID{e.Operation.Drop, e.Operation.Serial} }

// chunkHistory is what a chunk shows about the state just before one of its events.
type chunkHistory struct {
	writes []protocol.Write
	// listings holds the latest listing of each item among the earlier events.
	listings map[ItemID]Item
}

// findListing returns the latest listing in the chunk, or else the item from before the chunk.
func (h *chunkHistory) findListing(id ItemID) Item {
	item, found := h.listings[id]
	if found {
		return item
	}
	if index, found := protocol.SearchWrites(h.writes, MakeItemKey(id.Drop, id.Serial)); found {
		item, _ = DecodeItem(h.writes[index].Old.Value) // Sealed records are valid.
	}
	return item
}

// AppendEvents appends the events of a sealed chunk to events. They alias effects.
func AppendEvents(events []Event, effects *protocol.ChunkEffects) []Event {
	events = slices.Grow(events, len(effects.Outcomes))
	chunk := &chunkHistory{writes: effects.Writes, listings: map[ItemID]Item{}}
	for index, raw := range protocol.ListTransactions(effects.Batches) {
		outcome := effects.Outcomes[index]
		if outcome.Reason.Status() == protocol.StatusSkipped {
			continue
		}
		envelope, _ := raw.DecodeEnvelope() // A malformed transaction is skipped, so this one decodes.
		events = append(events, Event{Account: envelope.Account, Nonce: envelope.Nonce, Sponsor: envelope.Sponsor, Raw: raw, Outcome: outcome, Index: index})
		event := &events[len(events)-1]
		event.Operation.decodePayload(envelope.Payload)
		if complete := event.Operation.Kind.getDefinition().completeEvent; complete != nil && outcome.Reason == protocol.CodeNone {
			complete(event, chunk)
		}
	}
	return events
}

// GetCounterparty returns the recipient, the seller or the created account of a successful
// operation, and otherwise the sender.
func (e *Event) GetCounterparty() uint64 {
	if get := e.Operation.Kind.getDefinition().getCounterparty; get != nil && e.Outcome.Reason == protocol.CodeNone {
		return get(e)
	}
	return e.Account
}

// MatchesFilter reports whether e belongs to the history of account, and operates on drop or one of
// its items. A nil argument matches every event, and an UnknownOperation matches every argument.
func (e *Event) MatchesFilter(account, drop *uint64) bool {
	if e.Operation.IsUnknown() {
		return true
	}
	if account != nil && e.Account != *account && e.GetCounterparty() != *account {
		return false
	}
	return drop == nil || e.Operation.Drop == *drop && e.Operation.hasField("drop")
}
