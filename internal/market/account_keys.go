package market

import (
	"errors"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// AccountKeys is who can sign for an account.
type AccountKeys struct {
	// Keys all have the same authority.
	Keys []protocol.AccountKey `json:"keys"`
	// Recovery is nil if the account has no recovery key.
	Recovery *Recovery `json:"recovery"`
}

// Recovery is a key that can replace all others, DelayMs after it has started a recovery.
type Recovery struct {
	Key     protocol.AccountKey `json:"key"`
	DelayMs uint64              `json:"delay_ms"`
	// DueTimeMs is the Unix time from which the pending recovery can finish, or 0 if none is pending.
	DueTimeMs uint64 `json:"due_time_ms,omitempty"`
}

// DecodeAccountKeys returns the keys in the state values of an account and of its keyring.
func DecodeAccountKeys(accountValue, keyringValue []byte) (AccountKeys, error) {
	account, accountErr := contract.DecodeAccount(accountValue)
	keyring, keyringErr := contract.DecodeKeyring(keyringValue)
	var keys AccountKeys
	if account.PublicKey != contract.NoPrimaryKey {
		keys.Keys = append(keys.Keys, protocol.MakeAccountKey(account.PublicKey))
	}
	keys.Keys = append(keys.Keys, keyring.Keys...)
	if keyring.RecoveryDelayMs > 0 {
		keys.Recovery = &Recovery{Key: keyring.RecoveryKey, DelayMs: keyring.RecoveryDelayMs}
		if keyring.RecoveryStartMs > 0 {
			keys.Recovery.DueTimeMs = keyring.RecoveryStartMs + keyring.RecoveryDelayMs
		}
	}
	return keys, errors.Join(accountErr, keyringErr)
}
