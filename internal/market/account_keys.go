package market

import (
	"errors"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// AccountKeys is who can sign for an account.
type AccountKeys struct {
	// Keys all have the same authority. Threshold of them must sign, or one if that is 0.
	Keys        []protocol.AccountKey `json:"keys"`
	Threshold   int                   `json:"threshold,omitempty"`
	LimitedKeys []LimitedKey          `json:"limited_keys,omitempty"`
	// Recovery is nil if the account has no recovery key.
	Recovery *Recovery `json:"recovery"`
}

// HasRecoveryChange reports whether k would differ at a later time although its records are the same.
func (k *AccountKeys) HasRecoveryChange() bool { return k.Recovery != nil && k.Recovery.Change != nil }

// LimitedKey is a key that signs alone, within its limits.
type LimitedKey struct {
	Key protocol.AccountKey `json:"key"`
	KeyLimits
}

// Recovery is a key that can replace all others, DelayMs after it has started a recovery.
type Recovery struct {
	Key     protocol.AccountKey `json:"key"`
	DelayMs uint64              `json:"delay_ms"`
	// DueTimeMs is the Unix time from which the pending recovery can finish, or 0 if none is pending.
	DueTimeMs uint64 `json:"due_time_ms,omitempty"`
	// Change is nil unless the owner has asked to replace or remove Key.
	Change *RecoveryChange `json:"change,omitempty"`
}

// RecoveryChange replaces the recovery key at the Unix time DueTimeMs, or removes it if Key is nil.
type RecoveryChange struct {
	Key       *protocol.AccountKey `json:"key"`
	DelayMs   uint64               `json:"delay_ms"`
	DueTimeMs uint64               `json:"due_time_ms"`
}

// DecodeAccountKeys returns the keys at timeMs in the state values of an account and of its keyring.
func DecodeAccountKeys(accountValue, keyringValue []byte, timeMs uint64) (AccountKeys, error) {
	account, accountErr := contract.DecodeAccount(accountValue)
	keyring, keyringErr := contract.DecodeKeyring(keyringValue)
	keyring = keyring.ApplyDueChange(func(dueTimeMs uint64) bool { return timeMs >= dueTimeMs })
	keys := AccountKeys{Threshold: keyring.Threshold}
	for _, limited := range keyring.LimitedKeys {
		limits := MakeKeyLimits(limited.Permissions, limited.DailyLimit, limited.EndTimeMs)
		keys.LimitedKeys = append(keys.LimitedKeys, LimitedKey{limited.Key, limits})
	}
	if account.PublicKey != contract.NoPrimaryKey {
		keys.Keys = append(keys.Keys, protocol.MakeAccountKey(account.PublicKey))
	}
	keys.Keys = append(keys.Keys, keyring.Keys...)
	if keyring.RecoveryDelayMs > 0 {
		keys.Recovery = &Recovery{Key: keyring.RecoveryKey, DelayMs: keyring.RecoveryDelayMs}
		if keyring.RecoveryStartMs > 0 {
			keys.Recovery.DueTimeMs = keyring.RecoveryStartMs + keyring.RecoveryDelayMs
		}
		keys.Recovery.Change = convertRecoveryChange(&keyring)
	}
	return keys, errors.Join(accountErr, keyringErr)
}

func convertRecoveryChange(keyring *contract.Keyring) *RecoveryChange {
	change := keyring.RecoveryChange
	if change == nil {
		return nil
	}
	converted := &RecoveryChange{DelayMs: change.DelayMs, DueTimeMs: change.RequestTimeMs + keyring.RecoveryDelayMs}
	if change.DelayMs > 0 {
		converted.Key = &change.Key
	}
	return converted
}
