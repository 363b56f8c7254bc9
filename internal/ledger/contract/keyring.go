package contract

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// MaxKeyringKeys bounds Keyring.Keys, and separately Keyring.LimitedKeys.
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

	// The remaining fields are encoded only if one of them is set, so that older clients read every other keyring.

	// Threshold is the number of Keys that must sign, or 0 if one suffices. An account with one has NoPrimaryKey.
	Threshold   int
	LimitedKeys []LimitedKey
	// RecoveryChange stays in the record after it is due, so every reader calls ApplyDueChange.
	RecoveryChange *RecoveryChange
}

// RecoveryChange replaces the recovery key, or removes it if DelayMs is 0, once that key's delay has passed.
type RecoveryChange struct {
	DelayMs uint64
	Key     protocol.AccountKey
	// RequestTimeMs is the last 8 bytes of the encoded Keyring, which Host.StoreTrailingTime sets.
	RequestTimeMs uint64
}

// Code implements wire.Coder.
func (r *RecoveryChange) Code(c *wire.Codec) {
	wire.Uint(c, &r.DelayMs)
	if r.DelayMs > 0 {
		r.Key.Code(c)
	}
	requestTime := EncodeCounter(r.RequestTimeMs)
	c.Fixed(requestTime)
	if c.IsDecoding() {
		r.RequestTimeMs = binary.BigEndian.Uint64(requestTime)
	}
}

func (k *Keyring) codeKeys(c *wire.Codec) {
	wire.List(c, &k.Keys, MaxKeyringKeys)
	if wire.Uint(c, &k.RecoveryDelayMs); k.RecoveryDelayMs > 0 {
		k.RecoveryKey.Code(c)
	}
	if !k.isExtended() && !c.HasInput() {
		return
	}
	wire.Uint(c, &k.Threshold)
	wire.List(c, &k.LimitedKeys, MaxKeyringKeys)
	wire.Optional(c, &k.RecoveryChange)
	if !k.isExtended() {
		c.Reject("a keyring encodes an empty extension")
	}
}

func (k *Keyring) isExtended() bool {
	return k.Threshold > 0 || len(k.LimitedKeys) > 0 || k.RecoveryChange != nil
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

// FindLimitedKey returns the element of k.LimitedKeys with key, or nil.
func (k Keyring) FindLimitedKey(key protocol.AccountKey) *LimitedKey {
	for index := range k.LimitedKeys {
		if k.LimitedKeys[index].Key == key {
			return &k.LimitedKeys[index]
		}
	}
	return nil
}

// checkOwnerKeys returns CodeNone if the distinct keys all have full authority, and reach the threshold.
func (k Keyring) checkOwnerKeys(primaryKey protocol.AccountKey, keys []protocol.AccountKey) protocol.Code {
	for _, key := range keys {
		if key != primaryKey && !k.HasKey(key) {
			return protocol.CodeWrongKey
		}
	}
	if len(keys) < k.Threshold {
		return protocol.CodeTooFewSignatures
	}
	return protocol.CodeNone
}

// ApplyDueChange returns k after its RecoveryChange, if hasTimeReached is true of the end of that change's delay.
func (k Keyring) ApplyDueChange(hasTimeReached func(timeMs uint64) bool) Keyring {
	change := k.RecoveryChange
	if change != nil && hasTimeReached(change.RequestTimeMs+k.RecoveryDelayMs) {
		k.RecoveryKey, k.RecoveryDelayMs = change.Key, change.DelayMs
		k.RecoveryStartMs, k.RecoveryChange = 0, nil
	}
	return k
}

// checkRecoveryKey returns the skip code of a request that needs the recovery key, or CodeNone.
func (k Keyring) checkRecoveryKey(request *keyRequest, timeMs uint64) protocol.Code {
	k = k.ApplyDueChange(func(dueTimeMs uint64) bool { return timeMs >= dueTimeMs })
	isPending := k.RecoveryStartMs > 0
	isDue := isPending && timeMs >= k.RecoveryStartMs && timeMs-k.RecoveryStartMs >= k.RecoveryDelayMs
	switch {
	case len(request.keys) > 1 || !k.HasRecoveryKey(request.keys[0]):
		return protocol.CodeWrongKey
	case request.authority == AuthorityStartRecovery && isPending:
		return protocol.CodeRecoveryPending
	case request.authority == AuthorityFinishRecovery && !isDue:
		return protocol.CodeRecoveryNotDue
	}
	return protocol.CodeNone
}
