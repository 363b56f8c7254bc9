package contract

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// The ledger's tables and its fields in them. The numbers are part of the format.
const (
	TableGlobal  = 0
	TableAccount = 1

	fieldFeePool      = 0
	fieldAtomicResult = 5
	fieldMigration    = 6

	fieldAccount     = 0
	fieldNonces      = 1
	fieldNonceBucket = 3
	FieldKeyring     = 4
	fieldSpending    = 5
	fieldDraftNonces = 6
)

// MakeKey returns a state key. An application may use every table and field that this package does not.
func MakeKey(table byte, id uint64, field byte, subID uint64) (key state.Key) {
	key[0], key[9] = table, field
	binary.BigEndian.PutUint64(key[1:], id)
	binary.BigEndian.PutUint64(key[10:], subID)
	return key
}

// ReplaceField returns the key with field, and the table, id and sub-id of key.
func ReplaceField(key state.Key, field byte) state.Key {
	key[9] = field
	return key
}

// MakeFeePoolKey returns the key of the counter that receives every fee.
func MakeFeePoolKey() state.Key { return MakeKey(TableGlobal, 0, fieldFeePool, 0) }

// MakeActivationKey returns the key of the counter that holds the height of the first chunk under protocol.Rules6. Its
// absence proves that no transaction has executed under those rules.
func MakeActivationKey() state.Key { return MakeKey(protocol.ActivationTable, 0, 0, 0) }

// MarkActivation precedes each chunk, and creates the MakeActivationKey. set takes ownership of its value.
func MarkActivation(get func(state.Key) []byte, set func(state.Key, []byte), rules protocol.RulesVersion, height uint64) {
	if rules >= protocol.Rules6 && len(get(MakeActivationKey())) == 0 {
		set(MakeActivationKey(), EncodeCounter(height))
	}
}

// MakeAccountKey returns the key of an Account.
func MakeAccountKey(account uint64) state.Key { return MakeKey(TableAccount, account, fieldAccount, 0) }

// MakeKeyringKey returns the key of a Keyring.
func MakeKeyringKey(account uint64) state.Key { return MakeKey(TableAccount, account, FieldKeyring, 0) }

// MakeSpendingKey returns the state key of what the LimitedKey key of account has spent on one day. Keys of one
// account whose first 8 bytes are equal share it, which only makes their limits stricter.
func MakeSpendingKey(account uint64, key protocol.AccountKey) state.Key {
	return MakeKey(TableAccount, account, fieldSpending, binary.BigEndian.Uint64(key[1:]))
}

// MakeNonceKey returns the key of the permanent word that may hold nonce of account.
func MakeNonceKey(account, nonce uint64) state.Key {
	return MakeKey(TableAccount, account, fieldNonces, nonce/NoncesPerWord)
}

// makeDraftNonceKey returns the key of the word that may hold nonce of account as an expiring one of an atomic transaction.
func makeDraftNonceKey(account, nonce uint64) state.Key {
	return MakeKey(TableAccount, account, fieldDraftNonces, nonce/NoncesPerWord)
}

// MakeNonceBucketKey returns the key of the bucket at level that may hold an expiring nonce of account.
func MakeNonceBucketKey(account, nonce uint64, level int) state.Key {
	bucketCount := uint64(1) << (level * bucketFanoutBits)
	return MakeKey(TableAccount, account, fieldNonceBucket, bucketCount+nonce/NoncesPerWord%bucketCount)
}
