package market

import (
	"cmp"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// listItemNumber is also the index of the permission's bit.
const listItemNumber = 6

var listItemDefinition = Definition{
	Name: "list_item", Summary: "Offer an item for sale, or change its price",
	Doc:        "offers an item for price without an end time, or changes its price.",
	FieldHelp:  map[string]string{"end_time_ms": "the Unix time in milliseconds at which the listing expires (default: never)"},
	Advice:     map[protocol.Code]string{CodeInvalidArgument: "use a future --end-time-ms in Unix milliseconds"},
	ItemEffect: ChangesItem, Repetition: SetsValue,
	Layouts: []Layout{
		{Prefix: []byte{listItemNumber}, Fields: []string{"drop", "serial", "price"}},
		{Prefix: []byte{37}, Fields: []string{"drop", "serial", "price"}, Options: []string{"end_time_ms"}, Rules: protocol.Rules6},
	},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareListing(d, sender, o)
		declareTerms(d, o.Drop)
	},
	run: requireOwner(func(c runContext, o Operation, key state.Key) protocol.Code {
		if c.hasEnded(OrderEnd(o.EndTimeMs)) {
			return CodeInvalidArgument
		}
		if code := c.checkOrderTerms(o.Drop, o.Price, true); code != protocol.CodeNone {
			return code
		}
		if listed := (Item{Owner: c.sender, Listed: true, Price: o.Price, EndTimeMs: o.EndTimeMs}).Encode(); isListed(c, key) {
			c.Amend(key, listed)
		} else {
			c.Write(key, listed)
		}
		c.recordListingGrant(key)
		return protocol.CodeNone
	}),
}

var cancelListingDefinition = Definition{
	Name: "cancel_listing", Summary: "Withdraw the listing of an item",
	Doc:        "withdraws the listing of an item.",
	ItemEffect: ChangesItem, Repetition: SetsValue, UnchangedCode: CodeNotListed,
	Layouts: []Layout{{Prefix: []byte{7}, Fields: []string{"drop", "serial"}}},
	declare: declareItem,
	run: requireOwner(func(c runContext, _ Operation, key state.Key) protocol.Code {
		if !isListed(c, key) {
			return CodeNotListed
		}
		c.Write(key, Item{Owner: c.sender}.Encode())
		return protocol.CodeNone
	}),
}

var transferItemDefinition = Definition{
	Name: "transfer_item", Summary: "Give an item to another account",
	Doc:        "gives an item to the account to.",
	ItemEffect: ChangesItem,
	FieldHelp:  tradeFieldHelp,
	Layouts: []Layout{
		{Prefix: []byte{9}, Fields: []string{"drop", "serial", "to"}},
		{Prefix: []byte{60, 3}, Fields: []string{"drop", "serial", "to"}, Options: []string{"accept_terms"}, Rules: protocol.Rules6},
	},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareItem(d, sender, o)
		d.AddInput(contract.MakeAccountKey(o.To), contract.AccessDeferred)
		declareTerms(d, o.Drop)
		declareTradeTerms(d, &o)
	},
	run: requireOwner(func(c runContext, o Operation, key state.Key) protocol.Code {
		if !c.hasAccount(o.To) {
			return CodeUnknownRecipient
		}
		if code := c.checkGift(o.Drop); code != protocol.CodeNone {
			return code
		}
		c.Write(key, Item{Owner: o.To}.Encode())
		return protocol.CodeNone
	}),
	Counterparties: []string{"to"},
}

var buyItemDefinition = Definition{
	Name: "buy_item", Summary: "Buy a listed item",
	Doc:        "buys a listed item, unless its price exceeds maxPrice.",
	ItemEffect: ChangesItem,
	Layouts: []Layout{
		{Prefix: []byte{8}, Fields: []string{"drop", "serial", "max_price"}},
		{Prefix: []byte{60, 0}, Fields: []string{"drop", "serial", "max_price"}, Options: []string{"accept_terms"}, Rules: protocol.Rules6},
	},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareListing(d, sender, o)
		declareResale(d, o.Drop)
		d.MaxPayment = o.MaxPrice
	},
	run:            buyItem,
	Amounts:        &resaleAmounts,
	Counterparties: []string{"event.seller"},
}

func buyItem(c runContext, o Operation) protocol.Code {
	key := MakeItemKey(o.Drop, o.Serial)
	// The buyers who lose a race do not observe the new owner, so their runs are valid for any winner.
	if !isListed(c, key) {
		if c.hasItem(key) {
			return cmp.Or(c.checkLock(key), CodeNotListed)
		}
		return CodeUnknownItem
	}
	item, err := DecodeItem(c.Read(key))
	switch {
	case err != nil: // Only a forged start state has an invalid item.
		return CodeUnknownItem
	case c.hasEnded(OrderEnd(item.EndTimeMs)) || c.hasListingEnded(key, item.Owner):
		return CodeNotListed
	case item.Price > o.MaxPrice:
		return CodeOverMaxPrice
	case !c.chargeSender(item.Price):
		return CodeInsufficientFunds
	}
	if code := c.payResale(&o, c.sender, item.Owner, item.Price); code != protocol.CodeNone {
		return code
	}
	c.Write(key, Item{Owner: c.sender}.Encode())
	return protocol.CodeNone
}

func declareItem(d *contract.Declaration, _ uint64, o Operation) {
	d.AddInput(MakeItemKey(o.Drop, o.Serial), contract.AccessWrite)
}

// requireOwner returns a run that calls update with the item's key if checkOwnership succeeds.
func requireOwner(update func(runContext, Operation, state.Key) protocol.Code) func(runContext, Operation) protocol.Code {
	return func(c runContext, o Operation) protocol.Code {
		key := MakeItemKey(o.Drop, o.Serial)
		if code := c.checkOwnership(key); code != protocol.CodeNone {
			return code
		}
		return update(c, o, key)
	}
}

// hasItem is HasItem for a run.
func (c runContext) hasItem(key state.Key) bool {
	if c.Rules < protocol.Rules6 {
		return c.Exists(key)
	}
	return c.IsLongerThan(key, tombstoneBytes)
}

// isBurned reports whether the item at key was burned, or opened as a pack.
func (c runContext) isBurned(key state.Key) bool { return !c.hasItem(key) && c.Exists(key) }

// isListed gives the same answers under earlier rules, which have no value of lockedItemBytes.
func isListed(c runContext, key state.Key) bool { return c.IsLongerThan(key, lockedItemBytes) }
