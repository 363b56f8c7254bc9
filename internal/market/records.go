package market

import (
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// tombstoneBytes is the size of the value of a burned item, a zero byte. It stays in the state, because an absent item has no
	// history, and an absence can be proven only at the latest height. No client takes a value of this size for an Item.
	tombstoneBytes    = 1
	unlistedItemBytes = 8
	listedItemBytes   = 16
	// The remaining sizes need protocol.Rules6. Older clients report them as a record of an unknown kind.
	lockedItemBytes   = 9
	expiringItemBytes = 24
)

// Item is the record of a MakeItemKey. Price and EndTimeMs are 0 unless Listed.
type Item struct {
	Owner  uint64
	Listed bool
	Lock   ItemLock
	Price  uint64
	// EndTimeMs is the block time at which the listing expires, or 0.
	EndTimeMs uint64
}

// Encode returns the state value of i.
func (i Item) Encode() []byte { return i.appendTo(make([]byte, 0, listedItemBytes)) }

func (i Item) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, i.Owner)
	switch {
	case i.Lock != Unlocked:
		return append(buffer, byte(i.Lock))
	case i.Listed && i.EndTimeMs != 0:
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, i.Price), i.EndTimeMs)
	case i.Listed:
		return binary.BigEndian.AppendUint64(buffer, i.Price)
	}
	return buffer
}

// DecodeItem is the inverse of Item.Encode.
func DecodeItem(value []byte) (Item, error) {
	switch len(value) {
	case unlistedItemBytes:
		return Item{Owner: binary.BigEndian.Uint64(value)}, nil
	case lockedItemBytes:
		if lock := ItemLock(value[unlistedItemBytes]); lock == LockFrozen || lock == LockAuction {
			return Item{Owner: binary.BigEndian.Uint64(value), Lock: lock}, nil
		}
	case listedItemBytes, expiringItemBytes:
		if endTimeMs := contract.GetCounter(value[listedItemBytes:]); endTimeMs != 0 || len(value) == listedItemBytes {
			return Item{Owner: binary.BigEndian.Uint64(value), Listed: true, Price: binary.BigEndian.Uint64(value[unlistedItemBytes:]), EndTimeMs: endTimeMs}, nil
		}
	}
	return Item{}, fmt.Errorf("%w: item has %d bytes, expected %d, %d, %d with an end time or %d with a known lock",
		contract.ErrInvalidRecord, len(value), unlistedItemBytes, listedItemBytes, expiringItemBytes, lockedItemBytes)
}

// HasItem reports whether value, that of a MakeItemKey, is neither absent nor a tombstone. DecodeItem rejects
// any other short value.
func HasItem(value []byte) bool {
	return len(value) > tombstoneBytes || len(value) == tombstoneBytes && value[0] != 0
}

// IsBurnedItem reports whether value, that of a MakeItemKey, is a tombstone.
func IsBurnedItem(value []byte) bool { return len(value) > 0 && !HasItem(value) }

// FindItemOwner returns the owner in value, that of a MakeItemKey, which may be absent.
func FindItemOwner(value []byte) (owner uint64, found bool) {
	// An error costs allocations, and every mint has an absent old value.
	if !HasItem(value) {
		return 0, false
	}
	item, err := DecodeItem(value)
	return item.Owner, err == nil
}

// FindLostItem returns the item that write takes from its owner.
func FindLostItem(write *protocol.Write) (owner uint64, item ItemID, isLost bool) {
	drop, serial, isItem := ParseItemKey(write.Key)
	if !isItem {
		return 0, ItemID{}, false
	}
	owner, hadOwner := FindItemOwner(write.Old.Value)
	newOwner, hasOwner := FindItemOwner(write.Value)
	return owner, ItemID{drop, serial}, hadOwner && (!hasOwner || newOwner != owner)
}

// decodeRecord decodes value, which has the wire encoding of a T. name describes it in errors.
func decodeRecord[T any, P wire.Pointer[T]](name string, value []byte) (record T, _ error) {
	if err := wire.Decode(value, P(&record)); err != nil {
		return *new(T), fmt.Errorf("%w: %s: %w", contract.ErrInvalidRecord, name, err)
	}
	return record, nil
}
