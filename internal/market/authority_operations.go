package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

var freezeItemDefinition = Definition{
	Name: "freeze_item", Summary: "Stop an item from moving, as its drop's authority",
	Doc:        "stops the owner from moving, listing or burning an item, and ends its listing or its auction. The drop's authority sends it.",
	ItemEffect: ChangesItem, Repetition: SetsValue, UnchangedCode: CodeItemFrozen,
	Advice:  map[protocol.Code]string{CodeItemFrozen: "the item is frozen already"},
	Layouts: []Layout{{Prefix: []byte{52}, Fields: []string{"drop", "serial"}, Rules: protocol.Rules6}},
	declare: declareAuthorityChange,
	run: requireAuthority(func(_ runContext, _ Operation, item Item) (Item, protocol.Code) {
		if item.Lock == LockFrozen {
			return item, CodeItemFrozen
		}
		return Item{Owner: item.Owner, Lock: LockFrozen}, protocol.CodeNone
	}),
	Amounts: &ownerRecord, Counterparties: []string{"event.owner"},
}

var unfreezeItemDefinition = Definition{
	Name: "unfreeze_item", Summary: "Let a frozen item move again, as its drop's authority",
	Doc:        "undoes FreezeItem. The item stays unlisted.",
	ItemEffect: ChangesItem, Repetition: SetsValue, UnchangedCode: CodeNotFrozen,
	Layouts: []Layout{{Prefix: []byte{53}, Fields: []string{"drop", "serial"}, Rules: protocol.Rules6}},
	declare: declareAuthorityChange,
	run: requireAuthority(func(_ runContext, _ Operation, item Item) (Item, protocol.Code) {
		if item.Lock != LockFrozen {
			return item, CodeNotFrozen
		}
		return Item{Owner: item.Owner}, protocol.CodeNone
	}),
	Amounts: &ownerRecord, Counterparties: []string{"event.owner"},
}

var forceTransferDefinition = Definition{
	Name: "force_transfer", Summary: "Move an item from its owner to another account, as its drop's authority",
	Doc:        "gives any item of a drop to the account to, and ends its freeze, listing or auction. The drop's authority sends it.",
	ItemEffect: ChangesItem,
	FieldHelp:  tradeFieldHelp,
	Layouts: []Layout{
		{Prefix: []byte{54}, Fields: []string{"drop", "serial", "to"}, Rules: protocol.Rules6},
		{Prefix: []byte{60, 5}, Fields: []string{"drop", "serial", "to"}, Options: []string{"accept_terms"}, Rules: protocol.Rules6},
	},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareItem(d, sender, o)
		declareTerms(d, o.Drop)
		declareTradeTerms(d, &o)
		declareLogRecord(d)
		d.AddInput(contract.MakeAccountKey(o.To), contract.AccessDeferred)
	},
	run: requireAuthority(func(c runContext, o Operation, item Item) (Item, protocol.Code) {
		if !c.hasAccount(o.To) {
			return item, CodeUnknownRecipient
		}
		return Item{Owner: o.To}, protocol.CodeNone
	}),
	Amounts: &ownerRecord, Counterparties: []string{"to", "event.owner"},
}

func declareAuthorityChange(d *contract.Declaration, sender uint64, o Operation) {
	declareItem(d, sender, o)
	declareTerms(d, o.Drop)
	declareLogRecord(d)
}

// requireAuthority returns a run that replaces the item with the result of update, if the sender is the authority of its drop.
// A sponsorship does not suffice, because the sender would choose the item.
func requireAuthority(update func(runContext, Operation, Item) (Item, protocol.Code)) func(runContext, Operation) protocol.Code {
	return func(c runContext, o Operation) protocol.Code {
		if authority := c.readTerms(o.Drop).Authority; authority == nil || *authority != c.sender {
			return CodeNotAuthority
		}
		key := MakeItemKey(o.Drop, o.Serial)
		item, err := DecodeItem(c.Read(key))
		if err != nil {
			return CodeUnknownItem
		}
		next, code := update(c, o, item)
		if code == protocol.CodeNone {
			c.Write(key, next.Encode())
			c.logResale(Sale{Seller: item.Owner})
		}
		return code
	}
}

// ownerRecord proves Event.Owner, which no field of the operation names. It has the form of a resale by that account.
var ownerRecord = AmountRecord{
	Name: "owner", locate: locateResale,
	decode: func(e *Event, value []byte) (Sale, error) {
		sale, err := decodeResale(e, value)
		e.Owner = sale.Seller
		return Sale{}, err
	},
}

// HasOwner reports whether the record of the amounts of e holds its Owner instead of a Sale.
func (e *Event) HasOwner() bool { return GetDefinition(e.Operation.Kind).Amounts == &ownerRecord }
