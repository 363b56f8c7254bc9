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
	// IsLinkSigned is set if the key has signed link_key under protocol.Rules6.
	IsLinkSigned bool
	Cursor       KeyCursor
	// GenesisAccounts holds the result of SearchKeyBucket.
	GenesisAccounts []uint64
}

// HasFinalLink reports whether the key has a link that no older account can contest: one that it signed, or one that predates
// the activation of protocol.Rules6 or was made by the migration. genesisRules is the version of the genesis.
func (s KeyStatus) HasFinalLink(genesisRules protocol.RulesVersion) bool {
	isBeforeActivation := genesisRules < protocol.Rules6 && s.Cursor.AccountCount == 0
	return s.LinkedAccount != nil && (s.IsLinkSigned || isBeforeActivation || *s.LinkedAccount < s.Cursor.AccountCount)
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
	status := KeyStatus{OldHolder: holder, IsLinkSigned: string(values[1]) == signedLinkValue, Cursor: DecodeKeyCursor(values[2])}
	if len(values[0]) > 0 {
		status.LinkedAccount = &account
	}
	if len(values) > 3 {
		status.GenesisAccounts = SearchKeyBucket(values[3], key)
	}
	return status, errors.Join(linkErr, holderErr)
}
