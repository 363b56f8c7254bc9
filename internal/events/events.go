// Package events describes executed transactions and their positions, for gateways and clients.
package events

import (
	"slices"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/wire"
)

// ItemID names an item.
type ItemID struct{ Drop, Serial uint64 }

// Event is an executed transaction.
type Event struct {
	protocol.Transaction
	Raw     protocol.RawTransaction
	Outcome protocol.Outcome
	// Index is the transaction's index in its chunk.
	Index int
	// Sold is the item just before a successful BuyItem. Otherwise it is zero, and so not Listed.
	Sold contract.Item
}

// Append appends the events of a sealed chunk to events. They alias effects.
func Append(events []Event, effects *protocol.ChunkEffects) []Event {
	events = slices.Grow(events, len(effects.Outcomes))
	// A purchase takes the latest listing in the chunk, or else the one from before the chunk.
	listings := map[ItemID]contract.Item{}
	for index, raw := range protocol.ListTransactions(effects.Batches) {
		outcome := effects.Outcomes[index]
		if outcome.Reason.Status() == protocol.StatusSkipped {
			continue
		}
		events = append(events, Event{Raw: raw, Outcome: outcome, Index: index})
		event := &events[len(events)-1]
		// A malformed transaction is skipped, so this one decodes.
		if _ = wire.Decode(raw, &event.Transaction); outcome.Reason != protocol.CodeNone {
			continue
		}
		switch item := (ItemID{event.Operation.Drop, event.Operation.Serial}); event.Operation.Kind {
		case protocol.ListItem:
			listings[item] = contract.Item{Owner: event.Account, Listed: true, Price: event.Operation.Price}
		case protocol.BuyItem:
			if event.Sold = listings[item]; event.Sold.Listed {
				break
			}
			if writeIndex, found := SearchWrites(effects.Writes, contract.MakeItemKey(item.Drop, item.Serial)); found {
				event.Sold, _ = contract.DecodeItem(effects.Writes[writeIndex].Old.Value)
			}
		}
	}
	return events
}

// GetCounterparty returns the recipient, the seller or the created account of a successful
// operation, and otherwise the sender.
func (e *Event) GetCounterparty() uint64 {
	if e.Outcome.Reason == protocol.CodeNone {
		switch e.Operation.Kind {
		case protocol.Transfer, protocol.TransferItem:
			return e.Operation.To
		case protocol.BuyItem:
			return e.Sold.Owner
		case protocol.CreateAccount:
			return e.Outcome.Allocated
		}
	}
	return e.Account
}

// MatchesFilter reports whether e belongs to the history of account, and operates on drop or one of
// its items. A nil argument matches every event.
func (e *Event) MatchesFilter(account, drop *uint64) bool {
	if account != nil && e.Account != *account && e.GetCounterparty() != *account {
		return false
	}
	kind := e.Operation.Kind
	return drop == nil || e.Operation.Drop == *drop && kind != protocol.Transfer && kind != protocol.CreateAccount && kind != protocol.RotateKey
}

// SearchWrites returns the index of the write of key among the writes of one chunk.
func SearchWrites(writes []protocol.Write, key state.Key) (index int, found bool) {
	return slices.BinarySearchFunc(writes, key, func(write protocol.Write, key state.Key) int {
		return state.CompareKeys(write.Key, key)
	})
}
