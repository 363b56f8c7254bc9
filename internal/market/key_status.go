package market

import (
	"errors"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// KeyStatus is all that a sign-up needs to know about a key.
type KeyStatus struct {
	// LinkedAccount is nil if the key has no link, and OldHolder if the migration has recorded none.
	LinkedAccount *uint64
	OldHolder     *OldHolder
	Cursor        KeyCursor
	// GenesisAccounts holds the result of SearchKeyBucket.
	GenesisAccounts []uint64
}

// ListKeyStatusKeys returns the state keys of the KeyStatus of key. bucket is nil, or the result of SelectKeyBucket.
func ListKeyStatusKeys(key protocol.AccountKey, bucket *uint64) []state.Key {
	keys := []state.Key{MakeKeyLinkKey(key), MakeOldHolderKey(key), MakeKeyCursorKey()}
	if bucket != nil {
		keys = append(keys, MakeKeyBucketKey(*bucket))
	}
	return keys
}

// DecodeKeyStatus decodes the values of ListKeyStatusKeys.
func DecodeKeyStatus(values [][]byte, key protocol.AccountKey) (KeyStatus, error) {
	account, linkErr := contract.DecodeCounter(values[0])
	holder, holderErr := DecodeOldHolder(values[1])
	status := KeyStatus{OldHolder: holder, Cursor: DecodeKeyCursor(values[2])}
	if len(values[0]) > 0 {
		status.LinkedAccount = &account
	}
	if len(values) > 3 {
		status.GenesisAccounts = SearchKeyBucket(values[3], key)
	}
	return status, errors.Join(linkErr, holderErr)
}
