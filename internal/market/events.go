package market

import (
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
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
	// Sale is zero for NoAmounts. With UnprovenAmounts it lacks Creator and Royalty until ApplyRoyalty.
	Sale Sale
	// Outbid is set together with the Sale of a PlaceBid.
	Outbid Outbid
	// Owner is the account that had the item before an operation of its drop's authority. It is set with the amounts.
	Owner uint64
	// HasRepeatedRecord is set if the record of AmountsInWrite equals the one that it replaced, so that the chunk has no write of it.
	// Sale and Owner are then unset until ApplyAmounts gets the value from before the chunk. Only protocol.Rules6 allows that.
	HasRepeatedRecord bool
	// Steps has an event without Raw for each operation of an Atomic. All have the transaction's Outcome.Reason.
	Steps []Event
}

// VisitOperations iterates over the Steps of an Atomic, and otherwise yields e.
func (e *Event) VisitOperations(yield func(*Event) bool) {
	if e.Steps == nil {
		yield(e)
	}
	for index := range e.Steps {
		if !yield(&e.Steps[index]) {
			return
		}
	}
}

func (e *Event) getItemID() ItemID { return ItemID{e.Operation.Drop, e.Operation.Serial} }

// chunkHistory is what a chunk shows about the state just before one of its events.
type chunkHistory struct {
	writes []protocol.Write
	// listings holds the latest listing of each item among the earlier events.
	listings map[ItemID]Item
	// incompleteIndexes holds the Index of each earlier resale whose listing was not found.
	incompleteIndexes []int
}

// findListing returns the latest listing in the chunk, or else the item from before the chunk. It returns the zero
// Item, which is not listed, if the chunk has neither.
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

// completeResale sets the UnprovenAmounts of e.
func (h *chunkHistory) completeResale(e *Event) {
	listing := h.findListing(e.getItemID())
	e.Sale = Sale{Buyer: e.Account, Seller: listing.Owner, Price: listing.Price}
	if !listing.Listed {
		h.incompleteIndexes = append(h.incompleteIndexes, e.Index)
	}
}

// findWrittenValue returns the value that the chunk wrote to key, or nil.
func (h *chunkHistory) findWrittenValue(key state.Key) []byte {
	if index, found := protocol.SearchWrites(h.writes, key); found {
		return h.writes[index].Value
	}
	return nil
}

// completeEvent sets the amounts that the chunk shows of e, its next operation.
func (h *chunkHistory) completeEvent(e *Event) {
	switch key, source := e.LocateAmounts(); {
	case source == AmountsInWrite:
		value := h.findWrittenValue(key)
		if e.HasRepeatedRecord = value == nil; !e.HasRepeatedRecord {
			_ = e.ApplyAmounts(value) // Sealed records are valid.
		}
	case source == UnprovenAmounts:
		h.completeResale(e)
	case e.Operation.Kind == ListItem && e.Outcome.Reason == protocol.CodeNone:
		h.listings[e.getItemID()] = Item{Owner: e.Account, Listed: true, Price: e.Operation.Price}
	}
}

// decodeTransaction replaces e with the event of envelope, without Raw and amounts. readValue returns a value that
// the chunk has written.
func (e *Event) decodeTransaction(envelope *protocol.Transaction, index int, outcome protocol.Outcome, readValue func(state.Key) []byte) {
	*e = Event{Account: envelope.Account, Nonce: envelope.Nonce, Sponsor: envelope.Sponsor, Outcome: outcome, Index: index}
	if envelope.Atomic == nil {
		e.Operation.decodePayload(envelope.Payload)
		return
	}
	var result contract.AtomicResult
	if outcome.Reason == protocol.CodeNone {
		result, _ = contract.DecodeAtomicResult(readValue(contract.MakeAtomicResultKey(index))) // Sealed records are valid.
	}
	e.Operation, e.Steps = Operation{Kind: Atomic}, make([]Event, len(envelope.Atomic.Steps))
	for stepIndex := range e.Steps {
		step, fields := &e.Steps[stepIndex], envelope.ExtractStep(stepIndex)
		*step = Event{
			Account: fields.Account, Nonce: fields.Nonce, Operation: DecodeOperation(fields.Payload),
			Outcome: protocol.Outcome{Reason: outcome.Reason}, Sponsor: e.Sponsor, Index: index,
		}
		if stepIndex < len(result.Allocated) {
			step.Outcome.Allocated = result.Allocated[stepIndex]
		}
	}
}

// AppendEvents appends the events of a sealed chunk to events. They alias effects. Those with AmountsInDrop
// or HasRepeatedRecord lack their amounts.
func AppendEvents(events []Event, effects *protocol.ChunkEffects) []Event {
	firstOffset := len(events)
	events = slices.Grow(events, len(effects.Outcomes))
	chunk := &chunkHistory{writes: effects.Writes, listings: map[ItemID]Item{}}
	for index, raw := range protocol.ListTransactions(effects.Batches) {
		outcome := effects.Outcomes[index]
		if outcome.Reason.Status() == protocol.StatusSkipped {
			continue
		}
		envelope, _ := raw.DecodeEnvelope() // A malformed transaction is skipped, so this one decodes.
		events = append(events, Event{})
		event := &events[len(events)-1]
		event.decodeTransaction(&envelope, index, outcome, chunk.findWrittenValue)
		event.Raw = raw
		for operation := range event.VisitOperations {
			chunk.completeEvent(operation)
		}
	}
	// The chunk does not write an item that it leaves as it was, so the item began with its last listing.
	for _, index := range chunk.incompleteIndexes {
		offset := firstOffset + slices.IndexFunc(events[firstOffset:], func(e Event) bool { return e.Index == index })
		chunk.completeResale(&events[offset])
	}
	return events
}

// ApplyRoyalty completes the UnprovenAmounts of e from value, that of its drop. Their rules have no marketplace fee.
func (e *Event) ApplyRoyalty(value []byte) error {
	drop, err := DecodeDrop(value)
	e.Sale.Creator, e.Sale.Royalty = drop.Creator, computeShare(e.Sale.Price, drop.RoyaltyBps)
	return err
}

// ApplyDrop completes e, which is not an Atomic, if its amounts need the value of its drop, which load returns.
func (e *Event) ApplyDrop(load func(state.Key) ([]byte, error)) error {
	key, source := e.LocateAmounts()
	apply := e.ApplyAmounts
	if source == UnprovenAmounts {
		key, apply = MakeDropKey(e.Operation.Drop), e.ApplyRoyalty
	} else if source != AmountsInDrop {
		return nil
	}
	value, err := load(key)
	if err != nil {
		return err
	}
	return apply(value)
}

// EventFilter selects events. Its zero value selects all.
type EventFilter struct {
	// Account selects the transactions that it sent, and those of which it is the counterparty.
	Account *uint64
	// WithEarnings adds to those the sales that paid Account as a creator or as the marketplace.
	WithEarnings bool
	// WithSponsored adds the transactions whose fee Account paid as their sponsor.
	WithSponsored bool
	// Drop selects the operations on a drop and its items.
	Drop *uint64
}

// MatchesFilter reports whether filter selects e. An UnknownOperation matches every filter, and an Atomic those
// of its steps.
func (e *Event) MatchesFilter(filter EventFilter) bool {
	if e.Steps != nil {
		return slices.ContainsFunc(e.Steps, func(step Event) bool { return step.MatchesFilter(filter) })
	}
	if e.Operation.IsUnknown() {
		return true
	}
	if filter.Account != nil && !e.ConcernsAccount(filter) {
		return false
	}
	return filter.Drop == nil || e.Operation.Drop == *filter.Drop && e.Operation.hasField("drop") ||
		slices.ContainsFunc(e.Operation.Contents, func(item PackItem) bool { return item.Drop == *filter.Drop })
}

// VisitChangedItems iterates over the items that e, which is not an Atomic, has minted or changed.
func (e *Event) VisitChangedItems(yield func(ItemID) bool) {
	switch definition := GetDefinition(e.Operation.Kind); {
	case e.Outcome.Reason != protocol.CodeNone || definition.ItemEffect == "":
	case definition.AllocatedName == "serial":
		yield(ItemID{e.Operation.Drop, e.Outcome.Allocated})
	case len(e.Operation.Contents) == 0:
		yield(e.getItemID())
	default:
		for _, item := range e.Operation.Contents {
			if !yield(ItemID(item)) {
				return
			}
		}
	}
}

func (e *Event) hasChangedItem(item ItemID) bool {
	for changed := range e.VisitChangedItems {
		if changed == item {
			return true
		}
	}
	return false
}

func (e *Event) isMint() bool { return GetDefinition(e.Operation.Kind).ItemEffect == MintsItem }

// hasChange reports whether e has minted item if isMint, and otherwise whether it has changed item after the mint.
func (e *Event) hasChange(item ItemID, isMint bool) bool {
	for operation := range e.VisitOperations {
		if operation.hasChangedItem(item) && operation.isMint() == isMint {
			return true
		}
	}
	return false
}

// ChangesItem reports whether e succeeded and minted or changed item. An UnknownOperation may change any.
func (e *Event) ChangesItem(item ItemID) bool {
	if e.Steps != nil {
		return slices.ContainsFunc(e.Steps, func(step Event) bool { return step.ChangesItem(item) })
	}
	return e.hasChangedItem(item) || e.Outcome.Reason == protocol.CodeNone && e.Operation.IsUnknown()
}
