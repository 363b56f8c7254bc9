package index

import (
	"slices"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/protocol"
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

// AppendEvents appends the events of a sealed chunk to events. They alias effects.
func AppendEvents(events []Event, effects *protocol.ChunkEffects) []Event {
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

// getCounterparty returns the recipient, the seller or the created account of a successful
// operation, and otherwise the sender.
func (e *Event) getCounterparty() uint64 {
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

// InvolvesAccount reports whether e belongs to the history of account.
func (e *Event) InvolvesAccount(account uint64) bool {
	return e.Account == account || e.getCounterparty() == account
}

// InvolvesDrop reports whether e operates on drop or on one of its items.
func (e *Event) InvolvesDrop(drop uint64) bool {
	kind := e.Operation.Kind
	return e.Operation.Drop == drop && kind != protocol.Transfer && kind != protocol.CreateAccount && kind != protocol.RotateKey
}
