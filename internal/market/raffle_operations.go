package market

import (
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

var createRaffleDefinition = Definition{
	Name: "create_raffle", Summary: "Create a drop whose items go to randomly drawn entries",
	Defaults: dropDefaults, Repetition: SucceedsOnce,
	Advice: map[protocol.Code]string{
		CodeInvalidArgument: dropTermsAdvice + ", and a future --end-time-ms in Unix milliseconds, at most 30 days after the start",
		CodeNotCreator:      setAdvice,
	},
	Layouts: []Layout{
		{Prefix: []byte{41, 0}, Fields: listDropFields("end_time_ms"), Rules: protocol.Rules3},
		makeCosignedLayout([]byte{41, 1}, "end_time_ms"),
		{Prefix: []byte{41, 2}, Fields: listDropFields("end_time_ms"), Options: slices.Concat(termsOptions, packOptions[:1]), Rules: protocol.Rules6},
	},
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

var enterRaffleDefinition = Definition{
	Name: "enter_raffle", Summary: "Enter a raffle, with the price in escrow",
	Doc: "puts the price of drop in escrow, unless it exceeds maxPrice. Receipt.Allocated is the entry's index.",
	Layouts: []Layout{
		{Prefix: []byte{45, 0}, Fields: []string{"drop", "max_price"}, Rules: protocol.Rules3},
		{
			Prefix: []byte{45, 1}, Fields: []string{"drop", "max_price", "creator"}, Rules: protocol.Rules3,
		},
		{Prefix: []byte{45, 2}, Fields: []string{"drop", "max_price"}, Options: []string{"creator", "accept_terms"}, Rules: protocol.Rules6},
	},
	AllocatedName: "entry",
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declarePurchase(d, sender, &o, makeEntryCountKey(o.Drop))
		declareDropTerms(d, o.Drop)
	},
	run: func(c runContext, o Operation) protocol.Code {
		var drop Drop
		if code := c.checkOffer(&o, &drop); code != protocol.CodeNone {
			return code
		}
		c.Allocate(makeEntryCountKey(o.Drop), math.MaxUint64, wire.Encode(&Entry{Account: c.sender}))
		return c.chargePurchase(o.Drop, &drop)
	},
	Amounts: &dropAmounts, Escrow: EscrowDeposit,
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

var closeRaffleDefinition = Definition{
	Name: "close_raffle", Summary: "Fix the height whose seal will draw a raffle, after its end time",
	Doc: "fixes the height whose seal draws the raffle. Anyone may send it after the end time, as well as " +
		"DrawRaffle and SettleEntry. A Settler sends all of them.",
	Repetition: SucceedsOnce,
	Layouts:    []Layout{{Prefix: []byte{46}, Fields: []string{"drop"}, Rules: protocol.Rules3}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeDropKey(o.Drop), contract.AccessRead)
		d.AddInput(makeCloseHeightKey(o.Drop), contract.AccessWrite)
		d.SetDoneCondition(isRaffleClosed)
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

var drawRaffleDefinition = Definition{
	Name: "draw_raffle", Summary: "Draw a closed raffle from the seal of its close",
	Repetition: SucceedsOnce, IsCostly: true, // VerifySeal is a pairing.
	Layouts: []Layout{{Prefix: []byte{47}, Fields: []string{"drop", "seal"}, Rules: protocol.Rules3}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeDropKey(o.Drop), contract.AccessWrite)
		d.SetDoneCondition(isRaffleDrawn)
		d.AddInput(makeCloseHeightKey(o.Drop), contract.AccessRead)
		d.AddInput(makeEntryCountKey(o.Drop), contract.AccessRead)
		d.AddInput(makeCloseTimeKey(o.Drop), contract.AccessRead)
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
		case wire.Decode(o.Seal, &seal) != nil || seal.Header.Height != closeHeight || !c.hasCloseTime(o.Drop, &seal),
			c.Seals.VerifySeal(&seal) != nil:
			return CodeWrongSeal
		}
		drop.Draw = Draw{EntryCount: contract.GetCounter(c.Read(makeEntryCountKey(o.Drop))), Seed: ComputeSeed(o.Drop, &seal)}
		c.Write(MakeDropKey(o.Drop), drop.Encode())
		return protocol.CodeNone
	}),
}

// The sender of an award states the serial, because the item's key must be known before the run.
var awardEntryDefinition = Definition{
	Name: "award_entry", Summary: "Give a winning entry its item, and pay the creator",
	ItemEffect: MintsItem, Repetition: SucceedsOnce,
	Layouts: []Layout{{Prefix: []byte{48}, Fields: []string{"drop", "entry", "serial"}, Rules: protocol.Rules3}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareEntry(d, sender, o)
		declareItem(d, sender, o)
	},
	run:     requireRaffle(settleEntry),
	Amounts: &entryAmounts, Escrow: EscrowPayment,
	Counterparties: []string{"event.buyer"},
}

var refundEntryDefinition = Definition{
	Name: "refund_entry", Summary: "Return the price of an entry that has lost, or whose raffle is canceled",
	Repetition: SucceedsOnce,
	Layouts:    []Layout{{Prefix: []byte{49}, Fields: []string{"drop", "entry"}, Rules: protocol.Rules3}},
	declare:    declareEntry,
	run:        requireRaffle(settleEntry),
	Amounts:    &entryAmounts, Escrow: EscrowRefund,
	Counterparties: []string{"event.buyer"},
}

func declareEntry(d *contract.Declaration, _ uint64, o Operation) {
	d.AddInput(MakeDropKey(o.Drop), contract.AccessRead)
	d.AddInput(MakeEntryKey(o.Drop, o.Entry), contract.AccessWrite)
	d.SetDoneCondition(isEntrySettled)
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
