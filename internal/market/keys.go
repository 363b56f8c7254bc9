package market

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
)

// The table of drops, and the marketplace's fields in each table. The numbers are part of the format.
const (
	tableDrop = 2

	fieldAccountCount = 1

	fieldPurchases = 2

	fieldDrop   = 0
	fieldMinted = 1
	fieldItem   = 2
)

// MakeAccountCountKey returns the key of the counter that holds the next account ID.
func MakeAccountCountKey() state.Key {
	return contract.MakeKey(contract.TableGlobal, 0, fieldAccountCount, 0)
}

// MakePurchasesKey returns the key of the counter of account's purchases from drop. It is kept only
// for a drop that has a limit.
func MakePurchasesKey(account, drop uint64) state.Key {
	return contract.MakeKey(contract.TableAccount, account, fieldPurchases, drop)
}

// MakeDropKey returns the key of a Drop.
func MakeDropKey(drop uint64) state.Key { return contract.MakeKey(tableDrop, drop, fieldDrop, 0) }

// MakeMintedKey returns the key of the counter that holds the next serial of drop.
func MakeMintedKey(drop uint64) state.Key { return contract.MakeKey(tableDrop, drop, fieldMinted, 0) }

// MakeItemKey returns the key of an Item.
func MakeItemKey(drop, serial uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldItem, serial)
}

// ParseItemKey is the inverse of MakeItemKey. isItem is false for any other key.
func ParseItemKey(key state.Key) (drop, serial uint64, isItem bool) {
	return binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[10:]), key[0] == tableDrop && key[9] == fieldItem
}
