//go:build !fakecrypto

package eddsa

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// keyCacheSize covers the collectors and executors of the reference network, at about 1.5 kB each.
const keyCacheSize = 1024

// keyCache holds decompressed keys with their tables. It affects only speed.
var keyCache = cache.NewVerifier(cache.NewLRUCache(keyCacheSize))

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Sign returns the deterministic signature of message.
func (k *PrivateKey) Sign(message []byte) Signature { return Signature(ed25519.Sign(k.key, message)) }

// Verify reports whether signature is a signature of message by key.
func Verify(key PublicKey, message []byte, signature Signature) bool {
	return ed25519.VerifyWithOptions(key[:], message, signature[:], zip215)
}

// Batch verifies many signatures at once, at about half the cost of Verify for each.
// The zero value is an empty batch.
type Batch struct {
	verifier ed25519.BatchVerifier
}

// NewBatch returns an empty batch with memory for capacity signatures.
func NewBatch(capacity int) *Batch { return &Batch{*ed25519.NewBatchVerifierWithCapacity(capacity)} }

// Add appends one signature. It does not retain message.
func (b *Batch) Add(key PublicKey, message []byte, signature Signature) {
	// By default the library builds a table for each of the first 94 keys, which is used once in
	// a small batch and never in a larger one.
	b.verifier.ForceNoPublicKeyExpansion().AddWithOptions(key[:], message, signature[:], zip215)
}

// AddCached is Add for one of a few recurring keys, such as a node's. It is faster once key is cached.
func (b *Batch) AddCached(key PublicKey, message []byte, signature Signature) {
	keyCache.AddWithOptions(&b.verifier, key[:], message, signature[:], zip215)
}

// Verify returns the validity of each signature in the order of Add. An empty batch is valid.
func (b *Batch) Verify() (allValid bool, valid []bool) {
	allValid, valid = b.verifier.Verify(nil)
	return allValid || len(valid) == 0, valid
}
