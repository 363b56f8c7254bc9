package market

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// ItemLock says why the owner of an item cannot move, list or burn it. The numbers are part of the format.
type ItemLock uint8

// An item has at most one lock, and a locked item is not listed. So a write of an Item with LockFrozen, or with another
// owner, ends its listing or its auction.
const (
	Unlocked ItemLock = iota
	LockFrozen
	LockAuction
)

func (l ItemLock) String() string { return [...]string{"", "frozen", "auction"}[l] }

// MarshalText implements encoding.TextMarshaler.
func (l ItemLock) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// checkOwnership returns protocol.CodeNone if the sender owns the item at key and it has no lock. Every operation with
// which an owner moves, lists or consumes an item calls it. It never observes the price, so the run stays valid when the
// item is repriced. It makes at most 4 host calls if it succeeds.
func (c runContext) checkOwnership(key state.Key) protocol.Code {
	switch {
	case !c.hasItem(key):
		return CodeUnknownItem
	case !c.HasPrefix(key, Item{Owner: c.sender}.Encode()):
		return CodeNotOwner
	}
	return c.checkLock(key)
}

// checkLock returns the code for the lock of the item at key, or protocol.CodeNone.
func (c runContext) checkLock(key state.Key) protocol.Code {
	if c.Rules < protocol.Rules6 || !c.IsLongerThan(key, unlistedItemBytes) || isListed(c, key) {
		return protocol.CodeNone
	}
	if item, _ := DecodeItem(c.Read(key)); item.Lock == LockAuction { // Only a forged state has an invalid item.
		return CodeInAuction
	}
	return CodeItemFrozen
}
