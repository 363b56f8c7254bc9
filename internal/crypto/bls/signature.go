// Package bls provides BLS12-381 signatures with aggregation and threshold combination.
//
// Signatures are in G1 and keys in G2, with the proof-of-possession ciphersuite. Aggregation is
// secure only over keys that have passed VerifyPossession. Every function accepts arbitrary
// signature bytes. Keys are immutable and safe for concurrent use.
package bls

import (
	"encoding/hex"

	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Signature is a compressed G1 point. It is validated by each verification, not by decoding.
type Signature [48]byte

// Code implements wire.Coder.
func (s *Signature) Code(c *wire.Codec) { c.Fixed(s[:]) }

// String returns the signature in hexadecimal.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText returns the signature in hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText parses the output of MarshalText.
func (s *Signature) UnmarshalText(text []byte) error {
	return wire.DecodeHex("BLS signature", s[:], text)
}

// Hint is the y coordinate of a Signature, which spares its recipient the square root of the
// decompression. A wrong or zero Hint affects only speed.
type Hint [48]byte

// Code implements wire.Coder.
func (h *Hint) Code(c *wire.Codec) { c.Fixed(h[:]) }

// VerifyAggregate reports whether signature is the aggregate for message of exactly the keys
// that signers indexes. It returns false if signers is empty or exceeds keys.
func VerifyAggregate(keys []*PublicKey, signers bitmap.Bitmap, message []byte, signature Signature) bool {
	signerKeys := make([]*PublicKey, 0, signers.Count())
	for index := range signers.All() {
		if !hasKey(keys, index) {
			return false
		}
		signerKeys = append(signerKeys, keys[index])
	}
	return Verify(AggregateKeys(signerKeys), message, signature)
}

func hasKey(keys []*PublicKey, index int) bool {
	return index >= 0 && index < len(keys) && keys[index] != nil
}
