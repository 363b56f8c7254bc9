package market

import (
	"math"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/wire"
)

var (
	// The transaction states the price of an offer, so the proof of its drop only keeps the form of all other amounts.
	offerAmounts      = AmountRecord{"offer", locateDrop, decodeOfferDeposit}
	escrowAmounts     = AmountRecord{"escrow", locateLogged, decodeEscrow}
	settlementAmounts = AmountRecord{"settlement", locateLogged, decodeAuctionSettlement}
)

// Outbid is the previous highest bid, which a place_bid has refunded to Account.
type Outbid struct {
	IsSet           bool
	Account, Amount uint64
}

// escrowRecord is the value of a makeResaleKey with an even number: price moved between buyer and an escrow. The record of
// the order cannot prove that, because the chunk may delete it or replace its bid again.
type escrowRecord struct {
	buyer, seller, price uint64
	outbid               Outbid
}

// loggedEscrow is the stored form of an escrowRecord. Its further fields identify the transaction, so that it differs from
// the record that it replaces.
type loggedEscrow struct {
	escrowRecord
	sender, nonce, expiryMs uint64
}

// Code implements wire.Coder.
func (l *loggedEscrow) Code(c *wire.Codec) {
	for _, field := range [...]*uint64{&l.buyer, &l.seller, &l.price, &l.sender, &l.nonce, &l.expiryMs} {
		wire.Uint(c, field)
	}
	if c.Bool(&l.outbid.IsSet); l.outbid.IsSet {
		wire.Uint(c, &l.outbid.Account)
		wire.Uint(c, &l.outbid.Amount)
	}
	marker := [1]byte{escrowMarker}
	if c.Fixed(marker[:]); marker[0] != escrowMarker {
		c.Reject("the last byte is %d, expected %d", marker[0], escrowMarker)
	}
}

// escrowMarker ends a loggedEscrow. No varint ends with that byte, so the record never equals a resaleRecord.
const escrowMarker = 0x80

// logEscrow is logResale with an even number, so a receipt shows which kind of record the operation has left.
func (c runContext) logEscrow(record escrowRecord) {
	c.Allocate(makeResaleNumberKey(), math.MaxUint64, wire.Encode(&loggedEscrow{record, c.sender, c.transaction.Nonce, c.transaction.ExpiryMs}))
	c.Increase(makeResaleNumberKey(), 1)
}

// IsAuction reports whether e is a bid or the settlement of an auction, whose Sale.Seller is set even without a sale.
func (e *Event) IsAuction() bool {
	return e.Operation.Kind == PlaceBid || e.Operation.Kind == SettleAuction
}

func (e *Event) hasEscrowRecord() bool { return e.Outcome.Allocated%2 == 0 }

func locateLogged(e *Event) (state.Key, AmountSource) {
	return makeResaleKey(e.Outcome.Allocated), AmountsInWrite
}

func decodeOfferDeposit(e *Event, _ []byte) (Sale, error) {
	return Sale{Buyer: e.Account, Seller: e.Account, Price: e.Operation.Price}, nil
}

// decodeEscrow also sets e.Outbid.
func decodeEscrow(e *Event, value []byte) (Sale, error) {
	record, err := decodeRecord[loggedEscrow]("escrow", value)
	e.Outbid = record.outbid
	return Sale{Buyer: record.buyer, Seller: record.seller, Price: record.price}, err
}

func decodeAuctionSettlement(e *Event, value []byte) (Sale, error) {
	if e.hasEscrowRecord() {
		return decodeEscrow(e, value)
	}
	return decodeResale(e, value)
}
