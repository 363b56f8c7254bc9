package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// An offer only reads its drop and its item, and has a key of its own, so the offers for one drop do not depend on each other.
var makeOfferDefinition = Definition{
	Name: "make_offer", Summary: "Offer a price for an item, or for any item of a drop, with the price in escrow",
	Doc: "puts price in escrow for the item serial of drop, or for any of its items if serial is nil. offer is an ID that " +
		"none of the sender's current offers has. The offer can be accepted before the Unix time endTimeMs.",
	FieldHelp: map[string]string{
		"serial":      "the item's serial in its drop (default: any item)",
		"end_time_ms": "the Unix time in milliseconds at which the offer expires",
	},
	Advice: map[protocol.Code]string{CodeInvalidArgument: "use a future --end-time-ms in Unix milliseconds"},
	Layouts: []Layout{{
		Prefix: []byte{31}, Fields: []string{"offer", "drop", "price", "end_time_ms"}, Options: []string{"serial", "accept_terms"}, Rules: protocol.Rules6,
	}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		d.AddInput(MakeOfferKey(sender, o.Offer), contract.AccessWrite)
		d.AddInput(MakeDropKey(o.Drop), contract.AccessRead)
		declareDropTerms(d, o.Drop)
		d.AddInput(makeGrantsKey(sender), contract.AccessRead)
		d.AddInput(contract.MakeKeyringKey(sender), contract.AccessRead)
		if d.MaxPayment = o.Price; o.HasSerial {
			d.AddRules7Input(MakeItemKey(o.Drop, o.Serial), contract.AccessRead)
		}
	},
	run:     makeOffer,
	Amounts: &offerAmounts, Escrow: EscrowDeposit,
}

func makeOffer(c runContext, o Operation) protocol.Code {
	if c.HasTimeReached(o.EndTimeMs) {
		return CodeInvalidArgument
	}
	key := MakeOfferKey(c.sender, o.Offer)
	drop, err := DecodeDrop(c.Read(MakeDropKey(o.Drop)))
	if err != nil {
		return CodeUnknownDrop
	}
	switch code := c.checkOrderTerms(o.Drop, o.Price, o.AcceptTerms); {
	case code != protocol.CodeNone:
		return code
	case o.HasSerial && (o.Serial >= drop.Supply || c.Rules >= protocol.Rules7 && c.isBurned(MakeItemKey(o.Drop, o.Serial))):
		return CodeUnknownItem
	case c.Exists(key):
		return CodeOfferExists
	case !c.chargeSender(o.Price):
		return CodeInsufficientFunds
	}
	grantSerial, grantEnd := c.findSignerGrant()
	c.Write(key, wire.Encode(&Offer{
		Buyer: c.sender, Drop: o.Drop, HasSerial: o.HasSerial, Serial: o.Serial, Price: o.Price,
		End: OrderEnd(o.EndTimeMs).limitTo(grantEnd), grantSerial: grantSerial,
	}))
	return protocol.CodeNone
}

// The seller signs the item and the least price, so a later offer with the same ID cannot give it less.
var acceptOfferDefinition = Definition{
	Name: "accept_offer", Summary: "Sell an item to an offer",
	Doc:        "sells the sender's item to the offer of buyer, at the offer's price, unless that is below minPrice.",
	ItemEffect: ChangesItem,
	Layouts:    []Layout{{Prefix: []byte{32}, Fields: []string{"buyer", "offer", "drop", "serial", "min_price"}, Rules: protocol.Rules6}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareOffer(d, o)
		declareItem(d, sender, o)
		declareResale(d, o.Drop)
	},
	run:     acceptOffer,
	Amounts: &resaleAmounts, Escrow: EscrowPayment,
	Counterparties: []string{"buyer"},
}

func declareOffer(d *contract.Declaration, o Operation) {
	d.AddInput(MakeOfferKey(o.Buyer, o.Offer), contract.AccessWrite)
	declareGrants(d)
}

func acceptOffer(c runContext, o Operation) protocol.Code {
	key := MakeOfferKey(o.Buyer, o.Offer)
	offer, err := ReadOffer(c.Read, c.Read(key))
	switch {
	case err != nil:
		return CodeUnknownOffer
	case offer.IsVoid || c.hasEnded(offer.End):
		return CodeOfferExpired
	case offer.Drop != o.Drop || offer.HasSerial && offer.Serial != o.Serial:
		return CodeWrongItem
	}
	if code := c.checkOwnership(MakeItemKey(o.Drop, o.Serial)); code != protocol.CodeNone {
		return code
	}
	if offer.Price < o.MinPrice {
		return CodeUnderMinPrice
	}
	c.Delete(key)
	return c.sellFromEscrow(&o, offer.Buyer, c.sender, offer.Price)
}

// sellFromEscrow gives the item of o to buyer, whose escrow pays price. The order has passed checkOrderTerms, and terms never
// change, so it succeeds.
func (c runContext) sellFromEscrow(o *Operation, buyer, seller, price uint64) protocol.Code {
	c.Write(MakeItemKey(o.Drop, o.Serial), Item{Owner: buyer}.Encode())
	return c.payResale(o, buyer, seller, price)
}

// A cancellation reads neither the item nor the drop, so nothing that happens to those can block the refund.
var cancelOfferDefinition = Definition{
	Name: "cancel_offer", Summary: "Withdraw an offer, and refund its escrow",
	Doc:     "refunds the offer of buyer. Any account may send it once the offer has expired or has ended with its key.",
	Layouts: []Layout{{Prefix: []byte{33}, Fields: []string{"buyer", "offer"}, Rules: protocol.Rules6}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		declareOffer(d, o)
		declareLogRecord(d)
	},
	run: func(c runContext, o Operation) protocol.Code {
		key := MakeOfferKey(o.Buyer, o.Offer)
		offer, err := ReadOffer(c.Read, c.Read(key))
		switch {
		case err != nil:
			return CodeUnknownOffer
		case offer.Buyer != c.sender && !offer.IsVoid && !c.hasEnded(offer.End):
			return CodeNotBuyer
		}
		c.Delete(key)
		c.payAccount(offer.Buyer, offer.Price)
		c.logEscrow(escrowRecord{buyer: offer.Buyer, seller: offer.Buyer, price: offer.Price})
		return protocol.CodeNone
	},
	Amounts: &escrowAmounts, Escrow: EscrowRefund,
	Counterparties: []string{"buyer"},
}
