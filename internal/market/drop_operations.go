package market

import (
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// listDropFields returns the fields that create a drop, followed by extraFields.
func listDropFields(extraFields ...string) []string {
	return append([]string{"drop", "supply", "price", "limit", "royalty_bps", "start_time_ms", "metadata"}, extraFields...)
}

var dropDefaults = []string{"limit", "royalty_bps", "start_time_ms", "metadata"}

const dropTermsAdvice = "use a --supply of at least 1 and a --royalty-bps of at most 10000, up to 8 distinct --royalty-payees whose " +
	"positive bps sum to 10000, and a --presale-price only with a --start-time-ms after the presale's start. " +
	"Use --slots from 1 to 8, or --pack with --odds of distinct slots below 8 and weights from 1 to 1000000"

const setAdvice = "the set belongs to another creator, which `remint get set ID` shows; choose another --set"

func makeCosignedLayout(prefix []byte, extraFields ...string) Layout {
	return Layout{
		Prefix: prefix, Fields: append(listDropFields(extraFields...), "cosigner"), Rules: protocol.Rules3,
	}
}

var createDropDefinition = Definition{
	Name: "create_drop", Summary: "Create a drop",
	Defaults: dropDefaults, Repetition: SucceedsOnce,
	Advice: map[protocol.Code]string{CodeInvalidArgument: dropTermsAdvice, CodeNotCreator: setAdvice},
	Layouts: []Layout{
		{Prefix: []byte{4}, Fields: listDropFields()},
		makeCosignedLayout([]byte{40}),
		{Prefix: []byte{60, 1}, Fields: listDropFields(), Options: slices.Concat(termsOptions, presaleOptions, packOptions), Rules: protocol.Rules6},
	},
	declare: declareNewDrop,
	run:     createDrop,
}

func declareNewDrop(d *contract.Declaration, sender uint64, o Operation) {
	if d.AddInput(MakeDropKey(o.Drop), contract.AccessWrite); o.HasCosigner {
		d.AddInput(contract.MakeAccountKey(o.Cosigner), contract.AccessDeferred)
	}
	declareNewTerms(d, &o)
	declarePackTerms(d, sender, &o)
}

func createDrop(c runContext, o Operation) protocol.Code {
	key := MakeDropKey(o.Drop)
	switch {
	case o.Supply == 0 || o.RoyaltyBps > protocol.MaxBps || !o.hasValidTerms() || !o.hasValidPackOptions():
		return CodeInvalidArgument
	case c.Exists(key):
		return CodeDropExists
	case o.HasCosigner && !c.hasAccount(o.Cosigner):
		return CodeUnknownRecipient
	}
	drop := Drop{
		Creator: c.sender, Supply: o.Supply, Price: o.Price, Limit: o.Limit, RoyaltyBps: o.RoyaltyBps, StartTimeMs: o.StartTimeMs,
		Metadata: o.Metadata, Cosigner: protocol.OptionalAccount{ID: o.Cosigner, IsSet: o.HasCosigner}, EndTimeMs: o.EndTimeMs,
	}
	if code := c.createTerms(&o, &drop); code != protocol.CodeNone {
		return code
	}
	if code := c.storePackTerms(&o, &drop); code != protocol.CodeNone {
		return code
	}
	c.Write(key, drop.Encode())
	return protocol.CodeNone
}

var buyDropDefinition = Definition{
	Name: "buy_drop", Summary: "Mint the next item of a drop",
	ItemEffect: MintsItem,
	Layouts: []Layout{
		{Prefix: []byte{5}, Fields: []string{"drop"}},
		{
			Prefix: []byte{10, 0}, Fields: []string{"drop", "max_price"}, Rules: protocol.Rules2,
		},
		{
			Prefix: []byte{10, 1}, Fields: []string{"drop", "max_price", "creator"}, Rules: protocol.Rules2,
		},
		{Prefix: []byte{10, 2}, Fields: []string{"drop"}, Options: []string{"max_price", "creator", "accept_terms"}, Rules: protocol.Rules6},
	},
	AllocatedName: "serial",
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declarePurchase(d, sender, &o, MakeMintedKey(o.Drop))
	},
	run: func(c runContext, o Operation) protocol.Code {
		var drop Drop
		if code := c.checkOffer(&o, &drop); code != protocol.CodeNone {
			return code
		}
		return c.sellNextItem(o.Drop, &drop)
	},
	Amounts: &dropAmounts,
}

// sellNextItem mints an item for the sender at drop.Price.
func (c runContext) sellNextItem(dropID uint64, drop *Drop) protocol.Code {
	if !c.Allocate(MakeMintedKey(dropID), drop.Supply, Item{Owner: c.sender}.Encode()) {
		return CodeSoldOut
	}
	code := c.chargePurchase(dropID, drop)
	if code == protocol.CodeNone {
		c.payAccount(drop.Creator, drop.Price)
	}
	return code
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

// checkSeller reads the drop of a purchase or an entry into drop, and returns the code if it sells nothing to o at any time.
func (c runContext) checkSeller(o *Operation, drop *Drop) protocol.Code {
	var err error
	switch *drop, err = DecodeDrop(c.Read(MakeDropKey(o.Drop))); {
	case err != nil || o.HasCreator && o.Creator != drop.Creator:
		return CodeUnknownDrop
	case drop.IsRaffle() != (o.Kind == EnterRaffle) || drop.IsEdition:
		return CodeWrongDropKind
	case drop.Status == DropEnded:
		return CodeDropEnded
	case drop.Status == DropPaused:
		return CodeDropPaused
	case drop.Cosigner.IsSet && !c.isSignedBy(drop.Cosigner):
		return CodeCosignerRequired
	}
	return protocol.CodeNone
}

// checkOffer is checkSeller for a BuyDrop or an EnterRaffle, followed by the drop's times, price and terms.
func (c runContext) checkOffer(o *Operation, drop *Drop) protocol.Code {
	switch code := c.checkSeller(o, drop); {
	case code != protocol.CodeNone:
		return code
	case !c.HasTimeReached(drop.StartTimeMs):
		return CodeNotStarted
	case drop.IsRaffle() && c.HasTimeReached(drop.EndTimeMs):
		return CodeRaffleClosed
	case drop.Price > o.getPriceBound():
		return CodeOverMaxPrice
	case !o.AcceptTerms && c.readScope(o.Drop, drop) >= ScopeOwners:
		return CodeTermsNotAccepted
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

var pauseDropDefinition = Definition{
	Name: "pause_drop", Summary: "Suspend a drop's purchases, as its creator",
	Doc:        "suspends the purchases of the sender's drop. Resales continue. A raffle cannot be paused.",
	Repetition: SetsValue,
	Advice:     map[protocol.Code]string{CodeWrongDropKind: "neither an edition nor a raffle can be paused; cancel a raffle with `remint wallet end-drop`"},
	Layouts:    []Layout{{Prefix: []byte{42}, Fields: []string{"drop"}, Rules: protocol.Rules3}},
	declare:    declareStatusChange,
	run:        makeStatusChange(DropPaused),
}

var resumeDropDefinition = Definition{
	Name: "resume_drop", Summary: "Resume a paused drop, as its creator",
	Doc:        "undoes PauseDrop.",
	Repetition: SetsValue,
	Layouts:    []Layout{{Prefix: []byte{43}, Fields: []string{"drop"}, Rules: protocol.Rules3}},
	declare:    declareStatusChange,
	run:        makeStatusChange(DropActive),
}

var endDropDefinition = Definition{
	Name: "end_drop", Summary: "End a drop for good or cancel a raffle, as its creator or after the raffle's expiry",
	Doc: "is a PauseDrop for good. It cancels a raffle that is not closed yet, so that every entry can be refunded. " +
		"Any account can cancel a raffle that is still undrawn 30 days after its end time.",
	Repetition: SucceedsOnce,
	Layouts:    []Layout{{Prefix: []byte{44}, Fields: []string{"drop"}, Rules: protocol.Rules3}},
	declare:    declareStatusChange,
	run:        makeStatusChange(DropEnded),
}

func declareStatusChange(d *contract.Declaration, _ uint64, o Operation) {
	d.AddInput(MakeDropKey(o.Drop), contract.AccessWrite)
	if o.Kind == EndDrop {
		d.SetDoneCondition(isDropEnded)
	}
	d.AddInput(makeCloseHeightKey(o.Drop), contract.AccessRead)
}

// makeStatusChange returns the run that gives a drop status.
func makeStatusChange(status DropStatus) func(runContext, Operation) protocol.Code {
	return func(c runContext, o Operation) protocol.Code {
		drop, err := DecodeDrop(c.Read(MakeDropKey(o.Drop)))
		switch cancelsExpiredRaffle := status == DropEnded && c.isExpiredRaffle(&drop); {
		case err != nil:
			return CodeUnknownDrop
		case !cancelsExpiredRaffle && drop.Creator != c.sender:
			return CodeNotCreator
		case drop.IsEdition:
			return CodeWrongDropKind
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
	}
}
