package market

import (
	"math"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

var createDropDefinition = definition{
	name: "create_drop", summary: "Create a drop",
	layouts: []layout{{prefix: []byte{4}, fields: []string{"drop", "supply", "price", "limit", "royalty_bps", "start_time_ms", metadataField}}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeDropKey(o.Drop), contract.AccessWrite)
	},
	run: func(c runContext, o Operation) protocol.Code {
		key := MakeDropKey(o.Drop)
		switch {
		case o.Supply == 0 || o.RoyaltyBps > maxRoyaltyBps:
			return CodeInvalidArgument
		case c.Exists(key):
			return CodeDropExists
		}
		c.Write(key, Drop{
			Creator: c.sender, Supply: o.Supply, Price: o.Price, Limit: o.Limit,
			RoyaltyBps: o.RoyaltyBps, StartTimeMs: o.StartTimeMs, Metadata: o.Metadata,
		}.Encode())
		return protocol.CodeNone
	},
}

var buyDropDefinition = definition{
	name: "buy_drop", summary: "Mint the next item of a drop",
	layouts: []layout{
		{prefix: []byte{5}, fields: []string{"drop"}},
		{
			prefix: []byte{10, 0}, fields: []string{"drop", "max_price"}, rules: protocol.Rules2,
			selects: func(o Operation) bool { return o.HasMaxPrice }, preset: Operation{HasMaxPrice: true},
		},
		{
			prefix: []byte{10, 1}, fields: []string{"drop", "max_price", "creator"}, rules: protocol.Rules2,
			selects: func(o Operation) bool { return o.HasMaxPrice && o.HasCreator }, preset: Operation{HasMaxPrice: true, HasCreator: true},
		},
	},
	allocatedName: "serial",
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		d.AddInput(MakeDropKey(o.Drop), contract.AccessRead)
		d.AddInput(MakeMintedKey(o.Drop), contract.AccessAllocate)
		d.AddInput(MakePurchasesKey(sender, o.Drop), contract.AccessIncrement)
		if d.MaxPayment = math.MaxUint64; o.HasMaxPrice {
			d.MaxPayment = o.MaxPrice
		}
	},
	run: func(c runContext, o Operation) protocol.Code {
		drop, err := DecodeDrop(c.Read(MakeDropKey(o.Drop)))
		switch {
		case err != nil || o.HasCreator && o.Creator != drop.Creator:
			return CodeUnknownDrop
		case !c.HasTimeReached(drop.StartTimeMs):
			return CodeNotStarted
		case o.HasMaxPrice && drop.Price > o.MaxPrice:
			return CodeOverMaxPrice
		case !c.Allocate(MakeMintedKey(o.Drop), drop.Supply, Item{Owner: c.sender}.Encode()):
			return CodeSoldOut
		case drop.Limit > 0 && !c.Add(MakePurchasesKey(c.sender, o.Drop), 1, drop.Limit):
			return CodeOverLimit
		case !c.chargeSender(drop.Price):
			return CodeInsufficientFunds
		}
		c.payAccount(drop.Creator, drop.Price)
		return protocol.CodeNone
	},
}
