package client

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

// OrderStatus is the stage of an Offer or an Auction.
type OrderStatus = market.OrderStatus

// Any account can cancel an offer, or settle an auction, that is not OrderOpen. An OrderVoid can only be refunded: its limited
// key was removed or got new limits, or the drop's authority froze or moved the auction's item.
const (
	OrderOpen  = market.OrderOpen
	OrderEnded = market.OrderEnded
	OrderVoid  = market.OrderVoid
)

// Offer is an offer that was neither accepted nor canceled. Price is in escrow.
type Offer struct {
	Buyer uint64 `json:"buyer"`
	ID    uint64 `json:"offer"`
	Drop  uint64 `json:"drop"`
	// Serial is nil if the offer is for any item of Drop.
	Serial *uint64 `json:"serial"`
	Price  uint64  `json:"price"`
	// EndTimeMs is the Unix time at which the offer expires, or its limited key if that is earlier.
	EndTimeMs uint64      `json:"end_time_ms"`
	Status    OrderStatus `json:"status"`
}

// Auction is an auction that was not settled. Bid is in escrow.
type Auction struct {
	Drop   uint64 `json:"drop"`
	Serial uint64 `json:"serial"`
	Seller uint64 `json:"seller"`
	// Price is the least first bid, and MinBid the least next one.
	Price  uint64 `json:"price"`
	MinBid uint64 `json:"min_bid"`
	// Bidder is nil before the first bid.
	Bidder *uint64 `json:"bidder"`
	Bid    uint64  `json:"bid"`
	// EndTimeMs is the Unix time at which the bidding ends. A bid raises it to ExtensionMs after that bid.
	EndTimeMs   uint64 `json:"end_time_ms"`
	ExtensionMs uint64 `json:"extension_ms"`
	// ScheduledEndMs is EndTimeMs before any extension. A PlaceBid names the auction by it.
	ScheduledEndMs uint64 `json:"scheduled_end_ms"`
	// IsRevocable is set if a limited key created the auction. The seller can then void it until it is settled.
	IsRevocable bool        `json:"revocable"`
	Status      OrderStatus `json:"status"`
}

// QueryOffer selects Answer.Offer. A finished offer is deleted, so only the latest height can prove an absence.
func QueryOffer(buyer, offer uint64) Query { return Query{kind: queryOffer, id: buyer, subID: offer} }

// QueryAuction selects Answer.Auction. A settled auction is deleted, so only the latest height can prove an absence.
func QueryAuction(drop, serial uint64) Query {
	return Query{kind: queryAuction, id: drop, subID: serial}
}

// ListItemUntil is a ListItem that expires at the Unix time endTimeMs. It needs rules version 6.
func ListItemUntil(drop, serial, price, endTimeMs uint64) Operation {
	return Operation{Kind: market.ListItem, Drop: drop, Serial: serial, Price: price, EndTimeMs: endTimeMs}
}

// readOffer returns the offer of q with value, before any end time.
func (q Query) readOffer(get func(state.Key) []byte, value []byte) (*Offer, error) {
	record, err := market.ReadOffer(get, value)
	offer := &Offer{
		Buyer: q.id, ID: q.subID, Drop: record.Drop, Price: record.Price, EndTimeMs: uint64(record.End),
		Status: market.GetOrderStatus(record.IsVoid, 0, 0),
	}
	if record.HasSerial {
		offer.Serial = &record.Serial
	}
	return offer, err
}

// readAuction is readOffer for an auction.
func (q Query) readAuction(get func(state.Key) []byte, value []byte) (*Auction, error) {
	record, err := market.ReadAuction(get, market.MakeAuctionKey(q.id, q.subID), value)
	auction := &Auction{
		Drop: q.id, Serial: q.subID, Seller: record.Seller, Price: record.Price, MinBid: record.GetMinBid(), Bid: record.Bid,
		EndTimeMs: uint64(record.GetEnd()), ExtensionMs: record.ExtensionMs, IsRevocable: record.IsRevocable(),
		ScheduledEndMs: record.ScheduledEndMs, Status: market.GetOrderStatus(record.IsVoid, 0, 0),
	}
	if record.HasBid {
		auction.Bidder = &record.Bidder
	}
	return auction, err
}
