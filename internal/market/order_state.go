package market

import "slices"

// OrderStatus is the stage of a stored offer or auction. Only one that is OrderOpen can be accepted, or takes bids.
type OrderStatus string

// Any account can cancel an offer, or settle an auction, that is not OrderOpen.
const (
	OrderOpen  OrderStatus = "open"
	OrderEnded OrderStatus = "ended"
	// OrderVoid marks an order that can only be refunded: it has lost the grant of its key or, as an auction, its item.
	OrderVoid OrderStatus = "void"
)

// GetOrderStatus returns the status of an order with end in a block with timeMs.
func GetOrderStatus(isVoid bool, end OrderEnd, timeMs uint64) OrderStatus {
	switch {
	case isVoid:
		return OrderVoid
	case end.IsReachedAt(timeMs):
		return OrderEnded
	}
	return OrderOpen
}

// OrderKind is the part that an account has in an order. The numbers are part of the index and of cursors.
type OrderKind uint64

// The orders of an account are listed in this order.
const (
	OrderOffer OrderKind = iota
	OrderBid
	OrderAuction
	OrderListing
)

var orderKindNames = [...]string{"offer", "bid", "auction", "listing"}

func (k OrderKind) String() string { return orderKindNames[k] }

// MarshalText implements encoding.TextMarshaler.
func (k OrderKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// ParseOrderKind is the inverse of OrderKind.String.
func ParseOrderKind(name string) (kind OrderKind, found bool) {
	index := slices.Index(orderKindNames[:], name)
	return OrderKind(max(index, 0)), index >= 0
}
