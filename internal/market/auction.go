package market

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/wire"
)

// These limits bound how long a bid stays in escrow, and an item locked, against its owner's will.
const (
	// maxAuctionMs bounds both the time to the scheduled end and the sum of all extensions.
	maxAuctionMs   = 30 * maxExtensionMs
	maxExtensionMs = 24 * hourMs
)

// MakeAuctionKey returns the key of the Auction of an item.
func MakeAuctionKey(drop, serial uint64) state.Key {
	return contract.MakeKey(tableAuction, drop, 0, serial)
}

// ParseAuctionKey is the inverse of MakeAuctionKey. isAuction is false for any other key.
func ParseAuctionKey(key state.Key) (drop, serial uint64, isAuction bool) {
	return binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[10:]), key[0] == tableAuction
}

// Auction is the record of a MakeAuctionKey. It holds Bid in escrow.
type Auction struct {
	// Price is the least first bid.
	Seller, Price, ExtensionMs uint64
	// ScheduledEndMs is the end before any extension. A bid that names it is never CodeAuctionReplaced in this auction.
	ScheduledEndMs uint64
	// Bidder and Bid are 0 unless HasBid.
	HasBid      bool
	Bidder, Bid uint64
	// IsVoid is not stored. ReadAuction sets it if the auction can only end in a refund, because the item was frozen or
	// returned by its authority, or the grant of the auction is gone.
	IsVoid bool

	// No extension goes beyond latestEndMs.
	latestEndMs, grantSerial uint64
	// lateBidMs is the time of the last bid if that was within ExtensionMs of ScheduledEndMs or later, and otherwise 0.
	lateBidMs uint64
}

// Code implements wire.Coder.
func (a *Auction) Code(c *wire.Codec) {
	codeCounter(c, &a.Seller)
	for _, field := range [...]*uint64{&a.Price, &a.ExtensionMs, &a.ScheduledEndMs, &a.latestEndMs, &a.grantSerial} {
		wire.Uint(c, field)
	}
	if c.Bool(&a.HasBid); a.HasBid {
		wire.Uint(c, &a.Bidder)
		wire.Uint(c, &a.Bid)
	}
	codeCounter(c, &a.lateBidMs)
}

// GetEnd returns the end of the bidding, unless a further bid extends it.
func (a *Auction) GetEnd() OrderEnd {
	return OrderEnd(max(a.ScheduledEndMs, min(a.lateBidMs+a.ExtensionMs, a.latestEndMs)))
}

// GetMinBid returns the least amount of the next bid.
func (a *Auction) GetMinBid() uint64 {
	if a.HasBid {
		return contract.AddSaturating(a.Bid, 1)
	}
	return a.Price
}

// IsRevocable reports whether a limited key created the auction, so that the seller can void it until its settlement.
func (a *Auction) IsRevocable() bool { return a.grantSerial != ownerSerial }

// DecodeAuction decodes the value of a MakeAuctionKey.
func DecodeAuction(value []byte) (Auction, error) { return decodeRecord[Auction]("auction", value) }

// ReadAuction decodes value, that of the auction at key, and sets IsVoid from the further keys that it passes to get.
//
// Only create_auction gives an item LockAuction, and only while it has no Auction. So an item with that lock is still in
// the auction of the record.
func ReadAuction(get func(state.Key) []byte, key state.Key, value []byte) (Auction, error) {
	auction, err := DecodeAuction(value)
	if err != nil {
		return auction, err
	}
	drop, serial, _ := ParseAuctionKey(key)
	if auction.IsVoid = !isInAuction(get(MakeItemKey(drop, serial))); !auction.IsVoid {
		auction.IsVoid, err = isGrantRevoked(get, auction.Seller, auction.grantSerial)
	}
	return auction, err
}

// isInAuction reports whether value, that of a MakeItemKey, has LockAuction.
func isInAuction(value []byte) bool {
	return len(value) == lockedItemBytes && ItemLock(value[unlistedItemBytes]) == LockAuction
}
