package market

import (
	"math"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

var createRaffleDefinition = definition{
	name: "create_raffle", summary: "Create a drop whose items go to randomly drawn entries",
	layouts: []layout{{prefix: []byte{41, 0}, fields: listDropFields("end_time_ms"), rules: protocol.Rules3}, makeCosignedLayout([]byte{41, 1}, "end_time_ms")},
	declare: declareNewDrop,
	run: func(c runContext, o Operation) protocol.Code {
		if !c.isValidWindow(o.StartTimeMs, o.EndTimeMs) {
			return CodeInvalidArgument
		}
		return createDrop(c, o)
	},
}

// Each window is 30 days. Together they bound how long an entry's price can stay in escrow against its owner's will.
const (
	maxEntryWindowMs = 30 * 24 * 3600 * 1000
	// DrawWindowMs is the time after Raffle.EndTimeMs at which an undrawn raffle expires.
	DrawWindowMs = 30 * 24 * 3600 * 1000
)

// isExpiredRaffle reports whether drop is a raffle that was not drawn within DrawWindowMs. It can then never be drawn,
// and any account can cancel it. The comparison with EndTimeMs excludes an overflow of the sum.
func (c runContext) isExpiredRaffle(drop *Drop) bool {
	return drop.IsRaffle() && !drop.Draw.IsDrawn() && c.HasTimeReached(drop.EndTimeMs) && c.HasTimeReached(drop.EndTimeMs+DrawWindowMs)
}

// isValidWindow reports whether what remains of the window is neither empty nor longer than maxEntryWindowMs.
func (c runContext) isValidWindow(startTimeMs, endTimeMs uint64) bool {
	return startTimeMs < endTimeMs && !c.HasTimeReached(endTimeMs) &&
		(endTimeMs-startTimeMs <= maxEntryWindowMs || c.HasTimeReached(endTimeMs-maxEntryWindowMs))
}

var enterRaffleDefinition = definition{
	name: "enter_raffle", summary: "Enter a raffle, with the price in escrow",
	layouts: []layout{
		{prefix: []byte{45, 0}, fields: []string{"drop", "max_price"}, rules: protocol.Rules3},
		{
			prefix: []byte{45, 1}, fields: []string{"drop", "max_price", "creator"}, rules: protocol.Rules3,
			selects: func(o Operation) bool { return o.HasCreator }, preset: Operation{HasCreator: true},
		},
	},
	allocatedName: "entry",
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declarePurchase(d, sender, &o, makeEntryCountKey(o.Drop))
	},
	run: func(c runContext, o Operation) protocol.Code {
		var drop Drop
		if code := c.checkOffer(&o, &drop); code != protocol.CodeNone {
			return code
		}
		c.Allocate(makeEntryCountKey(o.Drop), math.MaxUint64, wire.Encode(&Entry{Account: c.sender}))
		return c.chargePurchase(o.Drop, &drop)
	},
	amounts: &amountRecord{isEscrow: true, locate: locateDrop, decode: decodePurchase},
}

// requireRaffle returns a run that calls update if the operation's drop is a raffle.
func requireRaffle(update func(runContext, Operation, Drop) protocol.Code) func(runContext, Operation) protocol.Code {
	return func(c runContext, o Operation) protocol.Code {
		drop, err := DecodeDrop(c.Read(MakeDropKey(o.Drop)))
		switch {
		case err != nil:
			return CodeUnknownDrop
		case !drop.IsRaffle():
			return CodeWrongDropKind
		}
		return update(c, o, drop)
	}
}

var closeRaffleDefinition = definition{
	name: "close_raffle", summary: "Fix the height whose seal will draw a raffle, after its end time",
	layouts: []layout{{prefix: []byte{46}, fields: []string{"drop"}, rules: protocol.Rules3}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeDropKey(o.Drop), contract.AccessRead)
		d.AddInput(makeCloseHeightKey(o.Drop), contract.AccessWrite)
	},
	run: requireRaffle(func(c runContext, o Operation, drop Drop) protocol.Code {
		switch {
		case drop.Status == DropEnded || c.isExpiredRaffle(&drop):
			return CodeDropEnded
		case !c.HasTimeReached(drop.EndTimeMs):
			return CodeRaffleOpen
		case c.Exists(makeCloseHeightKey(o.Drop)):
			return CodeRaffleClosed
		}
		c.WriteHeight(makeCloseHeightKey(o.Drop))
		return protocol.CodeNone
	}),
}

var drawRaffleDefinition = definition{
	name: "draw_raffle", summary: "Draw a closed raffle from the seal of its close",
	layouts: []layout{{prefix: []byte{47}, fields: []string{"drop", sealField}, rules: protocol.Rules3}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeDropKey(o.Drop), contract.AccessWrite)
		d.AddInput(makeCloseHeightKey(o.Drop), contract.AccessRead)
		d.AddInput(makeEntryCountKey(o.Drop), contract.AccessRead)
		d.IsCostly = true // VerifySeal is a pairing.
	},
	run: requireRaffle(func(c runContext, o Operation, drop Drop) protocol.Code {
		var seal protocol.Seal
		switch closeHeight := contract.GetCounter(c.Read(makeCloseHeightKey(o.Drop))); {
		case drop.Status == DropEnded || c.isExpiredRaffle(&drop):
			return CodeDropEnded
		case closeHeight == 0:
			return CodeRaffleOpen
		case drop.Draw.IsDrawn():
			return CodeAlreadyDrawn
		case wire.Decode(o.Seal, &seal) != nil || seal.Header.Height != closeHeight || c.Seals.VerifySeal(&seal) != nil:
			return CodeWrongSeal
		}
		drop.Draw = Draw{EntryCount: contract.GetCounter(c.Read(makeEntryCountKey(o.Drop))), Seed: ComputeSeed(o.Drop, &seal)}
		c.Write(MakeDropKey(o.Drop), drop.Encode())
		return protocol.CodeNone
	}),
}

// The sender of an award states the serial, because the item's key must be known before the run.
var awardEntryDefinition = definition{
	name: "award_entry", summary: "Give a winning entry its item, and pay the creator",
	layouts: []layout{{prefix: []byte{48}, fields: []string{"drop", "entry", "serial"}, rules: protocol.Rules3}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareEntry(d, sender, o)
		declareItem(d, sender, o)
	},
	run:             requireRaffle(settleEntry),
	amounts:         &amountRecord{locate: locateEntry, decode: decodeSettlement},
	getCounterparty: getBuyer,
}

var refundEntryDefinition = definition{
	name: "refund_entry", summary: "Return the price of an entry that has lost, or whose raffle is canceled",
	layouts:         []layout{{prefix: []byte{49}, fields: []string{"drop", "entry"}, rules: protocol.Rules3}},
	declare:         declareEntry,
	run:             requireRaffle(settleEntry),
	amounts:         &amountRecord{isEscrow: true, locate: locateEntry, decode: decodeSettlement},
	getCounterparty: getBuyer,
}

func getBuyer(e *Event) uint64 { return e.Sale.Buyer }

func declareEntry(d *contract.Declaration, _ uint64, o Operation) {
	d.AddInput(MakeDropKey(o.Drop), contract.AccessRead)
	d.AddInput(MakeEntryKey(o.Drop, o.Entry), contract.AccessWrite)
}

func settleEntry(c runContext, o Operation, drop Drop) protocol.Code {
	key := MakeEntryKey(o.Drop, o.Entry)
	entry, err := DecodeEntry(c.Read(key))
	switch {
	case err != nil:
		return CodeUnknownEntry
	case entry.Status != EntryPending:
		return CodeAlreadySettled
	case !drop.Draw.IsDrawn() && drop.Status != DropEnded:
		return CodeNotDrawn
	}
	raffle := Raffle{Supply: drop.Supply, EntryCount: drop.Draw.EntryCount, Seed: drop.Draw.Seed}
	switch serial, isWinner := raffle.FindSerial(o.Entry); {
	case isWinner && o.Kind == AwardEntry && o.Serial == serial:
		entry.Status = EntryAwarded
		c.Write(MakeItemKey(o.Drop, serial), Item{Owner: entry.Account}.Encode())
		c.Increase(MakeMintedKey(o.Drop), 1)
		c.payAccount(drop.Creator, drop.Price)
	case !isWinner && o.Kind == RefundEntry:
		entry.Status = EntryRefunded
		c.payAccount(entry.Account, drop.Price)
	default:
		return CodeWrongSettlement
	}
	entry.price, entry.creator = drop.Price, drop.Creator
	c.Write(key, wire.Encode(&entry))
	c.Increase(makeSettledCountKey(o.Drop), 1)
	return protocol.CodeNone
}
