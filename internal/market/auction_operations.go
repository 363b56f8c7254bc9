package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

var createAuctionDefinition = Definition{
	Name: "create_auction", Summary: "Lock an item, and take bids for it",
	Doc: "locks the sender's item, and takes bids from price on until the Unix time endTimeMs, for at most 30 days. The " +
		"auction ends no sooner than extensionMs after each bid.",
	ItemEffect: ChangesItem,
	FieldHelp: map[string]string{
		"price":       "the least bid",
		"end_time_ms": "the Unix time in milliseconds at which the bidding ends, unless a bid extends it",
	},
	Advice: map[protocol.Code]string{
		CodeInvalidArgument: "use a future --end-time-ms in Unix milliseconds, at most 30 days ahead and not after the expiry of the " +
			"signing key, and an --extension-ms of at most 1 day. After a void auction of the item, use a later end than that had",
	},
	Layouts: []Layout{{
		Prefix: []byte{34}, Fields: []string{"drop", "serial", "price", "end_time_ms"}, Options: []string{"extension_ms"}, Rules: protocol.Rules6,
	}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareItem(d, sender, o)
		declareGrants(d)
		d.AddInput(MakeAuctionKey(o.Drop, o.Serial), contract.AccessWrite)
		declareTerms(d, o.Drop)
		d.AddInput(makeRetiredEndKey(&o, o.EndTimeMs), contract.AccessAttached)
		d.AddInput(makeExtendedEndKey(&o), contract.AccessAttached)
	},
	run: requireOwner(createAuction),
}

func createAuction(c runContext, o Operation, itemKey state.Key) protocol.Code {
	key := MakeAuctionKey(o.Drop, o.Serial)
	if c.Exists(key) { // A void auction still holds its bid.
		return CodeInAuction
	}
	grantSerial, grantEnd := c.findSignerGrant()
	latestEndMs := uint64(OrderEnd(contract.AddSaturating(o.EndTimeMs, maxAuctionMs)).limitTo(grantEnd))
	if o.ExtensionMs > maxExtensionMs || o.EndTimeMs > latestEndMs ||
		c.HasTimeReached(o.EndTimeMs) || !c.HasTimeReached(o.EndTimeMs-min(o.EndTimeMs, maxAuctionMs)) || !c.isEndAvailable(&o) {
		return CodeInvalidArgument
	}
	if code := c.checkOrderTerms(o.Drop, o.Price, true); code != protocol.CodeNone {
		return code
	}
	c.Write(itemKey, Item{Owner: c.sender, Lock: LockAuction}.Encode())
	c.Write(key, wire.Encode(&Auction{
		Seller: c.sender, Price: o.Price, ExtensionMs: o.ExtensionMs,
		ScheduledEndMs: o.EndTimeMs, latestEndMs: latestEndMs, grantSerial: grantSerial,
	}))
	return protocol.CodeNone
}

// A bid is a payment, like a raffle's entry, and does not end with its key: otherwise a bidder could keep all others out with a
// high bid, and withdraw it at the end.
var placeBidDefinition = Definition{
	Name: "place_bid", Summary: "Bid in an auction, with the amount in escrow",
	Doc: "puts amount in escrow as the highest bid, and refunds the previous one. Pass the Auction.ScheduledEndMs of a read as " +
		"endTimeMs, so that the bid cannot enter a later auction of the item. With 0, Client.SubmitOperation reads it.",
	ItemEffect: ChangesItem,
	FieldHelp: map[string]string{
		"amount":      "the bid",
		"end_time_ms": "the auction's scheduled_end_ms: the bid fails in a later auction of the item",
	},
	Layouts: []Layout{{
		Prefix: []byte{35}, Fields: []string{"drop", "serial", "amount"}, Options: []string{"end_time_ms", "accept_terms"}, Rules: protocol.Rules6,
	}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		declareAuction(d, o)
		d.AddInput(MakeItemKey(o.Drop, o.Serial), contract.AccessRead)
		declareTerms(d, o.Drop)
		declareLogRecord(d)
		d.AddInput(makeRetiredEndKey(&o, o.EndTimeMs), contract.AccessAttached)
		d.MaxPayment = o.Amount
	},
	run:     placeBid,
	Amounts: &escrowAmounts, Escrow: EscrowDeposit,
	Counterparties: []string{"event.seller", "event.outbid"},
}

func declareAuction(d *contract.Declaration, o Operation) {
	d.AddInput(MakeAuctionKey(o.Drop, o.Serial), contract.AccessWrite)
	declareGrants(d)
}

func placeBid(c runContext, o Operation) protocol.Code {
	key := MakeAuctionKey(o.Drop, o.Serial)
	auction, err := ReadAuction(c.Read, key, c.Read(key))
	switch {
	case err != nil:
		return CodeUnknownAuction
	case o.EndTimeMs != 0 && (auction.ScheduledEndMs > o.EndTimeMs || c.isRetiredEnd(&o)):
		return CodeAuctionReplaced
	case auction.IsVoid || c.hasEnded(auction.GetEnd()):
		return CodeAuctionClosed
	case o.Amount < auction.Price || auction.HasBid && o.Amount <= auction.Bid:
		return CodeBidTooLow
	}
	if code := c.checkOrderTerms(o.Drop, o.Amount, o.AcceptTerms); code != protocol.CodeNone {
		return code
	}
	// The refund comes first, so that the highest bidder needs only the difference to raise its bid.
	c.payAccount(auction.Bidder, auction.Bid)
	if !c.chargeSender(o.Amount) {
		return CodeInsufficientFunds
	}
	c.logEscrow(escrowRecord{c.sender, auction.Seller, o.Amount, Outbid{auction.HasBid, auction.Bidder, auction.Bid}})
	auction.HasBid, auction.Bidder, auction.Bid = true, c.sender, o.Amount
	c.Write(key, wire.Encode(&auction))
	// Speculation cannot predict a stored time, so only a bid that can extend the auction stores one.
	if auction.ExtensionMs > 0 && c.HasTimeReached(auction.ScheduledEndMs-min(auction.ScheduledEndMs, auction.ExtensionMs)) {
		c.StoreTrailingTime(key)
	}
	return protocol.CodeNone
}

var settleAuctionDefinition = Definition{
	Name: "settle_auction", Summary: "Sell the item of an ended auction to the highest bidder, or unlock it",
	Doc: "sells the item to the highest bidder, or unlocks it if there is none. Any account may send it after the end. A void " +
		"auction can be settled at once, which refunds its bid.",
	ItemEffect: ChangesItem,
	Layouts:    []Layout{{Prefix: []byte{36}, Fields: []string{"drop", "serial"}, Rules: protocol.Rules6}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareAuction(d, o)
		declareItem(d, sender, o)
		declareResale(d, o.Drop)
		d.AddInput(makeExtendedEndKey(&o), contract.AccessAttached)
	},
	run:     settleAuction,
	Amounts: &settlementAmounts, Escrow: EscrowSettlement,
	Counterparties: []string{"event.seller", "event.buyer"},
}

func settleAuction(c runContext, o Operation) protocol.Code {
	key, itemKey := MakeAuctionKey(o.Drop, o.Serial), MakeItemKey(o.Drop, o.Serial)
	auction, err := ReadAuction(c.Read, key, c.Read(key))
	switch {
	case err != nil:
		return CodeUnknownAuction
	case !auction.IsVoid && !c.hasEnded(auction.GetEnd()):
		return CodeAuctionOpen
	}
	if c.Delete(key); auction.IsVoid {
		c.retireEnds(&o, &auction)
	}
	if auction.HasBid && !auction.IsVoid {
		return c.sellFromEscrow(&o, auction.Bidder, auction.Seller, auction.Bid)
	}
	if isInAuction(c.Read(itemKey)) {
		c.Write(itemKey, Item{Owner: auction.Seller}.Encode())
	}
	refund := escrowRecord{buyer: auction.Seller, seller: auction.Seller, price: auction.Bid}
	if auction.HasBid {
		refund.buyer = auction.Bidder
	}
	c.payAccount(refund.buyer, refund.price)
	c.logEscrow(refund)
	return protocol.CodeNone
}
