//go:build fakecrypto

package eddsa

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/remint/remint/internal/meter"
)

// This file replaces signatures with hashes, which anyone can forge, to speed up simulations.
func init() {
	if !testing.Testing() {
		panic("the fakecrypto build tag is valid only in tests")
	}
}

// wildcardKeys holds the arguments of SetWildcardKeys.
var wildcardKeys []PublicKey

// SetWildcardKeys is that of package bls.
func SetWildcardKeys(keys ...PublicKey) { wildcardKeys = keys }

func computeSignature(key PublicKey, message []byte) Signature {
	if slices.Contains(wildcardKeys, key) {
		message = nil
	}
	digest := sha256.Sum256(append(append(make([]byte, 0, 256), key[:]...), message...))
	return Signature(append(digest[:], digest[:]...))
}

// Sign returns the hash of the public key and message.
func (k *PrivateKey) Sign(message []byte) Signature {
	meter.Count(meter.NodeSignature, 1)
	return computeSignature(k.Public(), message)
}

// Verify reports whether signature is a signature of message by key.
func Verify(key PublicKey, message []byte, signature Signature) bool {
	meter.Count(meter.NodeCheck, 1)
	return signature == computeSignature(key, message)
}

// Batch verifies each signature as it is added.
type Batch struct{ valid []bool }

// Add appends one signature.
func (b *Batch) Add(key PublicKey, message []byte, signature Signature) {
	meter.Count(meter.BatchedCheck, 1)
	b.valid = append(b.valid, signature == computeSignature(key, message))
}

// AddCached is Add for the key of a node.
func (b *Batch) AddCached(key PublicKey, message []byte, signature Signature) {
	b.valid = append(b.valid, Verify(key, message, signature))
}

// Verify returns the validity of each signature in the order of Add.
func (b *Batch) Verify() (allValid bool, valid []bool) {
	return !slices.Contains(b.valid, false), b.valid
}

// NewBatch returns an empty batch.
func NewBatch(int) *Batch { return new(Batch) }
