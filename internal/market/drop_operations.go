package market

import (
	"math"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// listDropFields returns the fields that create a drop, followed by extraFields.
func listDropFields(extraFields ...string) []string {
	return append([]string{"drop", "supply", "price", "limit", "royalty_bps", "start_time_ms", metadataField}, extraFields...)
}

func makeCosignedLayout(prefix []byte, extraFields ...string) layout {
	return layout{
		prefix: prefix, fields: append(listDropFields(extraFields...), "cosigner"), rules: protocol.Rules3,
		selects: func(o Operation) bool { return o.HasCosigner }, preset: Operation{HasCosigner: true},
	}
}

var createDropDefinition = definition{
	name: "create_drop", summary: "Create a drop",
	layouts: []layout{{prefix: []byte{4}, fields: listDropFields()}, makeCosignedLayout([]byte{40})},
	declare: declareNewDrop,
	run:     createDrop,
}

func declareNewDrop(d *contract.Declaration, _ uint64, o Operation) {
	if d.AddInput(MakeDropKey(o.Drop), contract.AccessWrite); o.HasCosigner {
		d.AddInput(contract.MakeAccountKey(o.Cosigner), contract.AccessDeferred)
	}
}

func createDrop(c runContext, o Operation) protocol.Code {
	key := MakeDropKey(o.Drop)
	switch {
	case o.Supply == 0 || o.RoyaltyBps > protocol.MaxBps:
		return CodeInvalidArgument
	case c.Exists(key):
		return CodeDropExists
	case o.HasCosigner && !c.hasAccount(o.Cosigner):
		return CodeUnknownRecipient
	}
	c.Write(key, Drop{
		Creator: c.sender, Supply: o.Supply, Price: o.Price, Limit: o.Limit, RoyaltyBps: o.RoyaltyBps, StartTimeMs: o.StartTimeMs,
		Metadata: o.Metadata, Cosigner: protocol.OptionalAccount{ID: o.Cosigner, IsSet: o.HasCosigner}, EndTimeMs: o.EndTimeMs,
	}.Encode())
	return protocol.CodeNone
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
		declarePurchase(d, sender, &o, MakeMintedKey(o.Drop))
	},
	run: func(c runContext, o Operation) protocol.Code {
		var drop Drop
		if code := c.checkOffer(&o, &drop); code != protocol.CodeNone {
			return code
		}
		if !c.Allocate(MakeMintedKey(o.Drop), drop.Supply, Item{Owner: c.sender}.Encode()) {
			return CodeSoldOut
		}
		code := c.chargePurchase(o.Drop, &drop)
		if code == protocol.CodeNone {
			c.payAccount(drop.Creator, drop.Price)
		}
		return code
	},
	amounts: &amountRecord{locate: locateDrop, decode: decodePurchase},
}

// getPriceBound returns the highest price that a BuyDrop or an EnterRaffle accepts.
func (o *Operation) getPriceBound() uint64 {
	if o.Kind == BuyDrop && !o.HasMaxPrice {
		return math.MaxUint64
	}
	return o.MaxPrice
}

func declarePurchase(d *contract.Declaration, sender uint64, o *Operation, counter state.Key) {
	d.AddInput(MakeDropKey(o.Drop), contract.AccessRead)
	d.AddInput(counter, contract.AccessAllocate)
	d.AddInput(MakePurchasesKey(sender, o.Drop), contract.AccessIncrement)
	d.MaxPayment = o.getPriceBound()
}

// checkOffer reads the drop of a BuyDrop or an EnterRaffle into drop, and returns the first of its terms that o breaks.
func (c runContext) checkOffer(o *Operation, drop *Drop) protocol.Code {
	var err error
	switch *drop, err = DecodeDrop(c.Read(MakeDropKey(o.Drop))); {
	case err != nil || o.HasCreator && o.Creator != drop.Creator:
		return CodeUnknownDrop
	case drop.IsRaffle() != (o.Kind == EnterRaffle):
		return CodeWrongDropKind
	case drop.Status == DropEnded:
		return CodeDropEnded
	case drop.Status == DropPaused:
		return CodeDropPaused
	case drop.Cosigner.IsSet && !c.isSignedBy(drop.Cosigner):
		return CodeCosignerRequired
	case !c.HasTimeReached(drop.StartTimeMs):
		return CodeNotStarted
	case drop.IsRaffle() && c.HasTimeReached(drop.EndTimeMs):
		return CodeRaffleClosed
	case drop.Price > o.getPriceBound():
		return CodeOverMaxPrice
	}
	return protocol.CodeNone
}

// chargePurchase counts a purchase or an entry towards the sender's limit, and takes its price.
func (c runContext) chargePurchase(dropID uint64, drop *Drop) protocol.Code {
	switch {
	case drop.Limit > 0 && !c.Add(MakePurchasesKey(c.sender, dropID), 1, drop.Limit):
		return CodeOverLimit
	case !c.chargeSender(drop.Price):
		return CodeInsufficientFunds
	}
	return protocol.CodeNone
}

var (
	pauseDropDefinition = defineStatusChange("pause_drop",
		"Suspend a drop's purchases, as its creator", 42, DropPaused)
	resumeDropDefinition = defineStatusChange("resume_drop", "Resume a paused drop, as its creator", 43, DropActive)
	endDropDefinition    = defineStatusChange("end_drop", "End a drop for good or cancel a raffle, as its creator or after the raffle's expiry", 44, DropEnded)
)

func defineStatusChange(name, summary string, number byte, status DropStatus) definition {
	return definition{
		name: name, summary: summary,
		layouts: []layout{{prefix: []byte{number}, fields: []string{"drop"}, rules: protocol.Rules3}},
		declare: func(d *contract.Declaration, _ uint64, o Operation) {
			d.AddInput(MakeDropKey(o.Drop), contract.AccessWrite)
			d.AddInput(makeCloseHeightKey(o.Drop), contract.AccessRead)
		},
		run: func(c runContext, o Operation) protocol.Code {
			drop, err := DecodeDrop(c.Read(MakeDropKey(o.Drop)))
			switch cancelsExpiredRaffle := status == DropEnded && c.isExpiredRaffle(&drop); {
			case err != nil:
				return CodeUnknownDrop
			case !cancelsExpiredRaffle && drop.Creator != c.sender:
				return CodeNotCreator
			case drop.Status == DropEnded:
				return CodeDropEnded
			case !cancelsExpiredRaffle && c.Exists(makeCloseHeightKey(o.Drop)): // The creator may know the winners by now.
				return CodeRaffleClosed
			case status == DropPaused && drop.IsRaffle() && c.Rules >= protocol.Rules4:
				// A pause would let the creator admit only its own entries.
				return CodeWrongDropKind
			}
			drop.Status = status
			c.Write(MakeDropKey(o.Drop), drop.Encode())
			return protocol.CodeNone
		},
	}
}
