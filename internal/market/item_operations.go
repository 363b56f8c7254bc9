package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// listItemNumber is also the index of the permission's bit.
const listItemNumber = 6

var listItemDefinition = definition{
	name: "list_item", summary: "Offer an item for sale, or change its price",
	layouts: []layout{{prefix: []byte{listItemNumber}, fields: []string{"drop", "serial", "price"}}},
	declare: declareListing,
	run: requireOwner(func(c runContext, o Operation, key state.Key) protocol.Code {
		if listed := (Item{Owner: c.sender, Listed: true, Price: o.Price}).Encode(); isListed(c, key) {
			c.Amend(key, listed)
		} else {
			c.Write(key, listed)
		}
		c.recordListingGrant(key)
		return protocol.CodeNone
	}),
}

var cancelListingDefinition = definition{
	name: "cancel_listing", summary: "Withdraw the offer of an item",
	layouts: []layout{{prefix: []byte{7}, fields: []string{"drop", "serial"}}},
	declare: declareItem,
	run: requireOwner(func(c runContext, _ Operation, key state.Key) protocol.Code {
		if !isListed(c, key) {
			return CodeNotListed
		}
		c.Write(key, Item{Owner: c.sender}.Encode())
		return protocol.CodeNone
	}),
}

var transferItemDefinition = definition{
	name: "transfer_item", summary: "Give an item to another account",
	layouts: []layout{{prefix: []byte{9}, fields: []string{"drop", "serial", "to"}}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareItem(d, sender, o)
		d.AddInput(contract.MakeAccountKey(o.To), contract.AccessDeferred)
	},
	run: requireOwner(func(c runContext, o Operation, key state.Key) protocol.Code {
		if !c.hasAccount(o.To) {
			return CodeUnknownRecipient
		}
		c.Write(key, Item{Owner: o.To}.Encode())
		return protocol.CodeNone
	}),
	getCounterparty: getRecipient,
}

var buyItemDefinition = definition{
	name: "buy_item", summary: "Buy a listed item",
	layouts: []layout{{prefix: []byte{8}, fields: []string{"drop", "serial", "max_price"}}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareListing(d, sender, o)
		d.AddInput(MakeDropKey(o.Drop), contract.AccessRead)
		d.AddInput(makeResaleNumberKey(), contract.AccessAllocate)
		d.MaxPayment = o.MaxPrice
	},
	run:             buyItem,
	amounts:         &amountRecord{locate: locateResale, decode: decodeResale},
	getCounterparty: func(e *Event) uint64 { return e.Sale.Seller },
}

func buyItem(c runContext, o Operation) protocol.Code {
	key := MakeItemKey(o.Drop, o.Serial)
	// The buyers who lose a race do not observe the new owner, so their runs are valid for any winner.
	if !isListed(c, key) {
		if c.Exists(key) {
			return CodeNotListed
		}
		return CodeUnknownItem
	}
	item, err := DecodeItem(c.Read(key))
	switch {
	case err != nil: // Only a forged start state has an invalid item.
		return CodeUnknownItem
	case c.hasListingEnded(key, item.Owner):
		return CodeNotListed
	case item.Price > o.MaxPrice:
		return CodeOverMaxPrice
	case !c.chargeSender(item.Price):
		return CodeInsufficientFunds
	}
	drop, err := DecodeDrop(c.Read(MakeDropKey(o.Drop)))
	if err != nil { // Only a forged start state has an item without its drop.
		return CodeUnknownItem
	}
	sale := c.makeResale(item, &drop)
	for _, share := range sale.listShares() {
		c.payAccount(share.account, share.amount)
	}
	if c.Rules >= protocol.Rules3 {
		c.logResale(sale)
	}
	c.Write(key, Item{Owner: c.sender}.Encode())
	return protocol.CodeNone
}

func declareItem(d *contract.Declaration, _ uint64, o Operation) {
	d.AddInput(MakeItemKey(o.Drop, o.Serial), contract.AccessWrite)
}

// requireOwner returns a run that calls update with the item's key if the sender owns the item. It never
// observes the price, so the run stays valid when the item is repriced.
func requireOwner(update func(runContext, Operation, state.Key) protocol.Code) func(runContext, Operation) protocol.Code {
	return func(c runContext, o Operation) protocol.Code {
		key := MakeItemKey(o.Drop, o.Serial)
		switch {
		case !c.Exists(key):
			return CodeUnknownItem
		case !c.HasPrefix(key, Item{Owner: c.sender}.Encode()):
			return CodeNotOwner
		}
		return update(c, o, key)
	}
}

func isListed(c runContext, key state.Key) bool { return c.IsLongerThan(key, unlistedItemBytes) }
