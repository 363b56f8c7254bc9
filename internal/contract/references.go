package contract

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

// AdmissionKeyCount is the number of keys that AppendAdmissionKeys appends.
const AdmissionKeyCount = 3

// AppendAdmissionKeys appends the keys that CheckAdmission reads for all but the busiest senders.
func AppendAdmissionKeys(keys []state.Key, transaction *protocol.Transaction) []state.Key {
	account, nonce := transaction.Account, transaction.Nonce
	return append(keys, MakeAccountKey(account), MakeNonceKey(account, nonce), MakeNonceBucketKey(account, nonce, 0))
}

// AppendReferencedKeys appends the key that a run may access because its input key has value: the account
// that it credits, or the record that it allocates. The result serves only to prefetch state.
func AppendReferencedKeys(keys []state.Key, key state.Key, value []byte) []state.Key {
	switch field := key[9]; {
	case key == MakeAccountCountKey() || key[0] == tableDrop && field == fieldMinted:
		return append(keys, MakeAllocatedKey(key, GetCounter(value)))
	case key[0] == tableDrop && field == fieldDrop:
		if drop, err := DecodeDrop(value); err == nil {
			return append(keys, MakeAccountKey(drop.Creator))
		}
	case key[0] == tableDrop && field == fieldItem:
		if item, err := DecodeItem(value); err == nil {
			return append(keys, MakeAccountKey(item.Owner))
		}
	}
	return keys
}
