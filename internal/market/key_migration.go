package market

import (
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const (
	// fieldKeyCursor is a field of contract.TableGlobal, and fieldNewKey one of contract.TableAccount.
	fieldKeyCursor = 9
	fieldNewKey    = 7
)

// MakeKeyCursorKey returns the state key of the KeyCursor.
func MakeKeyCursorKey() state.Key {
	return contract.MakeKey(contract.TableGlobal, 0, fieldKeyCursor, 0)
}

// KeyCursor is the progress of the migration of keys. It is zero until the first chunk under protocol.Rules6, and for
// ever if the genesis has those rules.
type KeyCursor struct {
	// MigratedCount of the AccountCount accounts that existed at the activation are migrated.
	MigratedCount uint64 `json:"migrated_accounts"`
	AccountCount  uint64 `json:"accounts"`
}

// DecodeKeyCursor returns the cursor with the state value value, which may be absent.
func DecodeKeyCursor(value []byte) KeyCursor {
	return KeyCursor{contract.GetCounter(value), contract.GetCounter(value[min(len(value), contract.CounterBytes):])}
}

// IsFinished reports whether every key from before the activation has its link or its OldHolder.
func (c KeyCursor) IsFinished() bool { return c.AccountCount > 0 && c.MigratedCount >= c.AccountCount }

// signedLinkValue replaces the OldHolder of a key once that has signed link_key.
const signedLinkValue = "\x01"

// MakeOldHolderKey returns the state key of the OldHolder of key. It is the sibling of the link, so one path proves both.
func MakeOldHolderKey(key protocol.AccountKey) state.Key {
	sibling := MakeKeyLinkKey(key)
	sibling[len(sibling)-1] ^= 1
	return sibling
}

// OldHolder is the first account that had an unlinked key beside another at the activation of protocol.Rules6. The state
// does not show whether that key has ever signed for it, so only the key's holder can decide whose account it is.
type OldHolder struct {
	Account uint64
	// HasOthers is set if a later account had the key too.
	HasOthers bool
}

func (h OldHolder) encode() []byte {
	if h.HasOthers {
		return append(contract.EncodeCounter(h.Account), 1)
	}
	return contract.EncodeCounter(h.Account)
}

// DecodeOldHolder returns the record with the state value value, or nil if that is absent or signedLinkValue.
func DecodeOldHolder(value []byte) (*OldHolder, error) {
	switch len(value) {
	case 0, len(signedLinkValue):
		return nil, nil
	case contract.CounterBytes, contract.CounterBytes + 1:
		return &OldHolder{contract.GetCounter(value), len(value) > contract.CounterBytes}, nil
	}
	return nil, fmt.Errorf("%w: the old holder of a key has %d bytes, expected 1, 8 or 9", contract.ErrInvalidRecord, len(value))
}

// makeNewKeyKey returns the state key of the counter that shows that account got key during the migration.
func makeNewKeyKey(account uint64, key protocol.AccountKey) state.Key {
	return contract.MakeKey(contract.TableAccount, account, fieldNewKey, binary.BigEndian.Uint64(key[1:]))
}

// migrateKeys migrates the accounts that existed at its first call, which precedes every transaction under protocol.Rules6.
func migrateKeys(s contract.MigrationState, budget int) (isFinished bool) {
	cursor := DecodeKeyCursor(s.Get(MakeKeyCursorKey()))
	if cursor.AccountCount == 0 {
		cursor.AccountCount = contract.GetCounter(s.Get(MakeAccountCountKey()))
	}
	for ; budget > 0 && cursor.MigratedCount < cursor.AccountCount; cursor.MigratedCount++ {
		budget -= max(migrateAccount(s, cursor.MigratedCount, cursor.AccountCount), 1)
	}
	s.Set(MakeKeyCursorKey(), binary.BigEndian.AppendUint64(contract.EncodeCounter(cursor.MigratedCount), cursor.AccountCount))
	return cursor.IsFinished()
}

// migrateAccount links an unlinked key that alone controls account, as open_account would have. Any other one gets an OldHolder.
// A link to an account from oldAccountCount on counts only if the key has signed it, because anybody can have opened that account.
func migrateAccount(s contract.MigrationState, account, oldAccountCount uint64) (keyCount int) {
	// Only a forged state has an invalid record. A recovery key whose removal is due still counts.
	keys, _ := DecodeAccountKeys(s.Get(contract.MakeAccountKey(account)), s.Get(contract.MakeKeyringKey(account)), 0)
	isSoleKey := len(keys.Keys) == 1 && len(keys.LimitedKeys) == 0 && keys.Recovery == nil
	for _, key := range keys.Keys {
		linkKey, holderKey := MakeKeyLinkKey(key), MakeOldHolderKey(key)
		switch link := s.Get(linkKey); {
		case len(link) > 0 && (contract.GetCounter(link) < oldAccountCount || string(s.Get(holderKey)) == signedLinkValue):
		case len(s.Get(makeNewKeyKey(account, key))) > 0:
		case isSoleKey:
			s.Set(linkKey, contract.EncodeCounter(account))
		default:
			holder := OldHolder{Account: account}
			if first := s.Get(holderKey); len(first) > 0 {
				holder = OldHolder{Account: contract.GetCounter(first), HasOthers: true}
			}
			s.Set(holderKey, holder.encode())
		}
	}
	return len(keys.Keys)
}
