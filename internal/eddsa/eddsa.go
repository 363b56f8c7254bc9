// Package eddsa provides Ed25519 signatures under the ZIP-215 rules, with which batch and single
// verification accept exactly the same signatures.
package eddsa

import (
	standard "crypto/ed25519"
	"encoding/hex"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/remint/remint/internal/wire"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// PublicKey is a compressed curve point. It is validated by each verification, not by decoding.
type PublicKey [ed25519.PublicKeySize]byte

// Code implements wire.Coder.
func (k *PublicKey) Code(c *wire.Codec) { c.Fixed(k[:]) }

// String returns the key in hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText parses the output of MarshalText.
func (k *PublicKey) UnmarshalText(text []byte) error {
	return wire.DecodeHex("Ed25519 public key", k[:], text)
}

// Signature is an RFC 8032 signature.
type Signature [ed25519.SignatureSize]byte

// Code implements wire.Coder.
func (s *Signature) Code(c *wire.Codec) { c.Fixed(s[:]) }

// String returns the signature in hexadecimal.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText returns the signature in hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText parses the output of MarshalText.
func (s *Signature) UnmarshalText(text []byte) error {
	return wire.DecodeHex("Ed25519 signature", s[:], text)
}

// PrivateKey is a signing key. It is safe for concurrent use.
type PrivateKey struct{ key ed25519.PrivateKey }

// NewPrivateKey derives a key from an RFC 8032 seed.
func NewPrivateKey(seed [32]byte) *PrivateKey {
	return &PrivateKey{key: ed25519.NewKeyFromSeed(seed[:])}
}

// Public returns the public key.
func (k *PrivateKey) Public() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// Seed returns the seed from which the key was derived.
func (k *PrivateKey) Seed() [32]byte { return [32]byte(k.key) }

// Sign returns the deterministic signature of message.
func (k *PrivateKey) Sign(message []byte) Signature { return Signature(ed25519.Sign(k.key, message)) }

// Standard returns a copy of the key in the type that crypto/tls and crypto/x509 require.
func (k *PrivateKey) Standard() standard.PrivateKey { return standard.PrivateKey(slices.Clone(k.key)) }

// Verify reports whether signature is a signature of message by key.
func Verify(key PublicKey, message []byte, signature Signature) bool {
	return ed25519.VerifyWithOptions(key[:], message, signature[:], zip215)
}

// Batch verifies many signatures at once, at about half the cost of Verify for each.
// The zero value is an empty batch.
type Batch struct {
	verifier ed25519.BatchVerifier
}

// Add appends one signature. It does not retain message.
func (b *Batch) Add(key PublicKey, message []byte, signature Signature) {
	// By default the library builds a table for each of the first 94 keys, which is used once in
	// a small batch and never in a larger one.
	b.verifier.ForceNoPublicKeyExpansion().AddWithOptions(key[:], message, signature[:], zip215)
}

// Verify returns the validity of each signature in the order of Add. An empty batch is valid.
func (b *Batch) Verify() (allValid bool, valid []bool) {
	allValid, valid = b.verifier.Verify(nil)
	return allValid || len(valid) == 0, valid
}
