package contract

import (
	"encoding/binary"

	"github.com/remint/remint/internal/state"
)

// The tables and their fields. The numbers are part of the format.
const (
	tableGlobal  = 0
	tableAccount = 1
	tableDrop    = 2

	fieldFeePool      = 0
	fieldAccountCount = 1

	fieldAccount     = 0
	fieldNonces      = 1
	fieldPurchases   = 2
	fieldNonceBucket = 3

	fieldDrop   = 0
	fieldMinted = 1
	fieldItem   = 2
)

func makeKey(table byte, id uint64, field byte, subID uint64) (key state.Key) {
	key[0], key[9] = table, field
	binary.BigEndian.PutUint64(key[1:], id)
	binary.BigEndian.PutUint64(key[10:], subID)
	return key
}

// MakeFeePoolKey returns the key of the counter that receives every fee.
func MakeFeePoolKey() state.Key { return makeKey(tableGlobal, 0, fieldFeePool, 0) }

// MakeAccountCountKey returns the key of the counter that holds the next account ID.
func MakeAccountCountKey() state.Key { return makeKey(tableGlobal, 0, fieldAccountCount, 0) }

// MakeAccountKey returns the key of an Account.
func MakeAccountKey(account uint64) state.Key { return makeKey(tableAccount, account, fieldAccount, 0) }

// MakeNonceKey returns the key of the permanent word that may hold nonce of account.
func MakeNonceKey(account, nonce uint64) state.Key {
	return makeKey(tableAccount, account, fieldNonces, nonce/NoncesPerWord)
}

// MakeNonceBucketKey returns the key of the bucket at level that may hold an expiring nonce of account.
func MakeNonceBucketKey(account, nonce uint64, level int) state.Key {
	bucketCount := uint64(1) << (level * bucketFanoutBits)
	return makeKey(tableAccount, account, fieldNonceBucket, bucketCount+nonce/NoncesPerWord%bucketCount)
}

// MakePurchasesKey returns the key of the counter of account's purchases from drop. It is kept only
// for a drop that has a limit.
func MakePurchasesKey(account, drop uint64) state.Key {
	return makeKey(tableAccount, account, fieldPurchases, drop)
}

// MakeDropKey returns the key of a Drop.
func MakeDropKey(drop uint64) state.Key { return makeKey(tableDrop, drop, fieldDrop, 0) }

// MakeMintedKey returns the key of the counter that holds the next serial of drop.
func MakeMintedKey(drop uint64) state.Key { return makeKey(tableDrop, drop, fieldMinted, 0) }

// MakeItemKey returns the key of an Item.
func MakeItemKey(drop, serial uint64) state.Key { return makeKey(tableDrop, drop, fieldItem, serial) }

// ParseItemKey is the inverse of MakeItemKey. isItem is false for any other key.
func ParseItemKey(key state.Key) (drop, serial uint64, isItem bool) {
	return binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[10:]), key[0] == tableDrop && key[9] == fieldItem
}

// MakeAllocatedKey returns the key of the record with index in the sequence of counter, which is
// MakeAccountCountKey or a MakeMintedKey.
func MakeAllocatedKey(counter state.Key, index uint64) state.Key {
	if counter == MakeAccountCountKey() {
		return MakeAccountKey(index)
	}
	return MakeItemKey(binary.BigEndian.Uint64(counter[1:]), index)
}
