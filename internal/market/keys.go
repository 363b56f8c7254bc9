package market

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// The marketplace's tables, and its fields in each table. The numbers are part of the format.
const (
	tableDrop    = 2
	tablePayment = 3

	fieldAccountCount  = 1
	fieldSupply        = 2
	fieldResaleNumber  = 3
	fieldResale        = 4
	fieldCounterStatus = 8

	fieldPurchases = 2
	fieldGrants    = 64
	// fieldCounters, of accounts and drops, differs from the other fields in its first bit, so a proof needs no further hash.
	fieldCounters = 128

	fieldDrop         = 0
	fieldMinted       = 1
	fieldItem         = 2
	fieldEntryCount   = 3
	fieldEntry        = 4
	fieldSettledCount = 5
	fieldCloseHeight  = 6
	fieldListingGrant = 16
	fieldExtendedEnd  = 17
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

// MakeEntryKey returns the key of an Entry.
func MakeEntryKey(drop, entry uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldEntry, entry)
}

func makeEntryCountKey(drop uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldEntryCount, 0)
}

func makeSettledCountKey(drop uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldSettledCount, 0)
}

func makeCloseHeightKey(drop uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldCloseHeight, 0)
}

func makeSupplyKey() state.Key { return contract.MakeKey(contract.TableGlobal, 0, fieldSupply, 0) }

func makeResaleNumberKey() state.Key {
	return contract.MakeKey(contract.TableGlobal, 0, fieldResaleNumber, 0)
}

// makeResaleKey returns the key of the resale with number. Keys are reused, but never within a chunk.
func makeResaleKey(number uint64) state.Key {
	return contract.MakeKey(contract.TableGlobal, 0, fieldResale, number/2%protocol.MaxChunkLogRecords)
}

// MakePaymentKey returns the key of the Payment with reference.
func MakePaymentKey(reference string) state.Key {
	return makeHashedKey(tablePayment, protocol.DomainPaymentReference, []byte(reference))
}

func makeHashedKey(table byte, domain protocol.Domain, data []byte) state.Key {
	hash, key := protocol.HashBytes(domain, data), state.Key{table}
	copy(key[1:], hash[:])
	return key
}
