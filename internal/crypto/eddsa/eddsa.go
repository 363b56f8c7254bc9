// Package eddsa provides Ed25519 signatures under the ZIP-215 rules, with which batch and single
// verification accept exactly the same signatures.
package eddsa

import (
	standard "crypto/ed25519"
	"encoding/hex"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/remint/remint/internal/wire"
)

// PublicKey is a compressed curve point. It is validated by each verification, not by decoding.
type PublicKey [ed25519.PublicKeySize]byte

// Code implements wire.Coder.
func (k *PublicKey) Code(c *wire.Codec) { c.Fixed(k[:]) }

// IsSecure reports whether the key is a curve point that does not have small order.
func (k PublicKey) IsSecure() bool {
	point, err := k.decompress()
	return err == nil && !point.IsSmallOrder()
}

// HasPrimeOrder reports whether the key belongs to a private key. That is true of a sixteenth of all 32-byte strings.
func (k PublicKey) HasPrimeOrder() bool {
	point, err := k.decompress()
	return err == nil && !point.IsIdentity() && point.IsTorsionFree()
}

// HasSmallOrder reports whether the key is any encoding of a point of small order, such as the zero
// value. Under ZIP-215 anybody can sign for such a key.
func (k PublicKey) HasSmallOrder() bool {
	point, err := k.decompress()
	return err == nil && point.IsSmallOrder()
}

func (k PublicKey) decompress() (*curve.EdwardsPoint, error) {
	return new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&k))
}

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

// SignMessage is Sign with the signature of a signer that can fail. Its error is always nil.
func (k *PrivateKey) SignMessage(message []byte) (Signature, error) { return k.Sign(message), nil }

// Seed returns the seed from which the key was derived.
func (k *PrivateKey) Seed() [32]byte { return [32]byte(k.key) }

// Standard returns a copy of the key in the type that crypto/tls and crypto/x509 require.
func (k *PrivateKey) Standard() standard.PrivateKey { return standard.PrivateKey(slices.Clone(k.key)) }
