package protocol

import (
	"encoding/hex"
	"fmt"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/wire"
)

// AccountKey is a public key that can sign for an account: the byte 0 and an Ed25519 key, or a
// passkey.PublicKey, whose first byte is 2 or 3.
type AccountKey [len(passkey.PublicKey{})]byte

// MakeAccountKey returns the AccountKey of an Ed25519 key.
func MakeAccountKey(key eddsa.PublicKey) (converted AccountKey) {
	copy(converted[1:], key[:])
	return converted
}

// ParseAccountKey is the inverse of AccountKey.Bytes.
func ParseAccountKey(data []byte) (AccountKey, error) {
	switch {
	case len(data) == len(eddsa.PublicKey{}):
		return MakeAccountKey(eddsa.PublicKey(data)), nil
	case len(data) == len(AccountKey{}) && AccountKey(data).IsPasskey():
		return AccountKey(data), nil
	}
	return AccountKey{}, fmt.Errorf("public key has %d bytes, expected 32 for Ed25519, or 33 that start with 02 or 03 for a passkey", len(data))
}

// IsPasskey reports whether k is a P-256 key.
func (k AccountKey) IsPasskey() bool { return k[0] == 2 || k[0] == 3 }

// GetEd25519 returns the key that k holds unless IsPasskey.
func (k AccountKey) GetEd25519() eddsa.PublicKey { return eddsa.PublicKey(k[1:]) }

// IsSecure reports whether k is a curve point for which only the holder of a private key can sign.
func (k AccountKey) IsSecure() bool {
	if k.IsPasskey() {
		return passkey.PublicKey(k).IsValid()
	}
	return k.GetEd25519().IsSecure()
}

// Bytes returns the 32 bytes of an Ed25519 key, or the 33 of a passkey.
func (k AccountKey) Bytes() []byte {
	if k.IsPasskey() {
		return k[:]
	}
	return k[1:]
}

// Code implements wire.Coder.
func (k *AccountKey) Code(c *wire.Codec) {
	if c.Fixed(k[:]); k[0] != 0 && !k.IsPasskey() {
		c.Reject("account key has type %d, expected 0, 2 or 3", k[0])
	}
}

// String returns Bytes in hexadecimal.
func (k AccountKey) String() string { return hex.EncodeToString(k.Bytes()) }

// MarshalText returns the result of String.
func (k AccountKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText parses the output of MarshalText.
func (k *AccountKey) UnmarshalText(text []byte) error {
	data, err := hex.DecodeString(string(text))
	if err != nil {
		return fmt.Errorf("public key is not hexadecimal: %w", err)
	}
	*k, err = ParseAccountKey(data)
	return err
}
