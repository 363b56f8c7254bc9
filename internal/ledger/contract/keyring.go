package contract

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// MaxKeyringKeys bounds Keyring.Keys.
const MaxKeyringKeys = 8

// NoPrimaryKey is the Account.PublicKey of an account whose keys are all in its Keyring. It is not a curve
// point, so it has no valid signature.
var NoPrimaryKey = eddsa.PublicKey{2}

// Authority is what an operation requires of the key that signs it.
type Authority uint8

// Until a recovery is due, its key can execute one transaction, so it cannot spend the account's funds on fees.
const (
	// AuthorityOwner is that of the primary key and of Keyring.Keys.
	AuthorityOwner Authority = iota
	// AuthorityStartRecovery is that of the recovery key while no recovery is pending.
	AuthorityStartRecovery
	// AuthorityFinishRecovery is that of the recovery key once the pending recovery is due.
	AuthorityFinishRecovery
)

// Keyring is the record of a MakeKeyringKey: the keys of an account besides the primary one in its Account.
type Keyring struct {
	Keys []protocol.AccountKey
	// RecoveryDelayMs is 0 if the account has no RecoveryKey.
	RecoveryDelayMs uint64
	RecoveryKey     protocol.AccountKey
	// RecoveryStartMs is the block time at which the pending recovery started, or 0.
	RecoveryStartMs uint64
}

func (k *Keyring) codeKeys(c *wire.Codec) {
	wire.List(c, &k.Keys, MaxKeyringKeys)
	if wire.Uint(c, &k.RecoveryDelayMs); k.RecoveryDelayMs > 0 {
		k.RecoveryKey.Code(c)
	}
}

// Encode returns the state value of k.
func (k Keyring) Encode() []byte {
	return wire.Append(EncodeCounter(k.RecoveryStartMs), wire.Func(k.codeKeys))
}

// DecodeKeyring is the inverse of Keyring.Encode. An absent keyring is empty.
func DecodeKeyring(value []byte) (Keyring, error) {
	if len(value) == 0 {
		return Keyring{}, nil
	}
	keyring := Keyring{RecoveryStartMs: GetCounter(value)}
	if err := wire.Decode(value[min(CounterBytes, len(value)):], wire.Func(keyring.codeKeys)); err != nil {
		return Keyring{}, fmt.Errorf("%w: keyring: %w", ErrInvalidRecord, err)
	}
	return keyring, nil
}

// ReadKeyring returns the keyring of account. An invalid one, which only a forged state has, is empty.
func ReadKeyring(get func(state.Key) []byte, account uint64) Keyring {
	keyring, _ := DecodeKeyring(get(MakeKeyringKey(account)))
	return keyring
}

// HasKey reports whether key is one of k.Keys.
func (k Keyring) HasKey(key protocol.AccountKey) bool { return slices.Contains(k.Keys, key) }

// HasRecoveryKey reports whether key is the recovery key.
func (k Keyring) HasRecoveryKey(key protocol.AccountKey) bool {
	return k.RecoveryDelayMs > 0 && k.RecoveryKey == key
}

// checkAuthority returns the skip code of an operation that requires authority and is signed by key, or CodeNone.
func (k Keyring) checkAuthority(key protocol.AccountKey, authority Authority, timeMs uint64) protocol.Code {
	isPending := k.RecoveryStartMs > 0
	isDue := isPending && timeMs >= k.RecoveryStartMs && timeMs-k.RecoveryStartMs >= k.RecoveryDelayMs
	switch {
	case authority == AuthorityOwner && !k.HasKey(key), authority != AuthorityOwner && !k.HasRecoveryKey(key):
		return protocol.CodeWrongKey
	case authority == AuthorityStartRecovery && isPending:
		return protocol.CodeRecoveryPending
	case authority == AuthorityFinishRecovery && !isDue:
		return protocol.CodeRecoveryNotDue
	}
	return protocol.CodeNone
}
