//go:build !fakecrypto

package eddsa

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/remint/remint/internal/crypto/eddsa/simd"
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

// Batch verifies many signatures at once. Each costs about a tenth of Verify with AVX-512 IFMA, a quarter with AVX2, and otherwise half.
// The zero value is an empty batch.
type Batch struct {
	messages []simd.SignedMessage
	// isCached is indexed like messages.
	isCached []bool
	// buffer holds the copies of the messages.
	buffer []byte
}

// typicalMessageSize covers the statement of a plain transaction.
const typicalMessageSize = 128

// NewBatch returns an empty batch with memory for capacity signatures.
func NewBatch(capacity int) *Batch {
	return &Batch{make([]simd.SignedMessage, 0, capacity), make([]bool, 0, capacity), make([]byte, 0, capacity*typicalMessageSize)}
}

// Add appends one signature. It does not retain message.
func (b *Batch) Add(key PublicKey, message []byte, signature Signature) {
	b.add(key, message, signature, false)
}

// AddCached is Add for one of a few recurring keys, such as a node's. The library is faster once key is cached.
func (b *Batch) AddCached(key PublicKey, message []byte, signature Signature) {
	b.add(key, message, signature, true)
}

func (b *Batch) add(key PublicKey, message []byte, signature Signature, isCached bool) {
	b.buffer = append(b.buffer, message...)
	b.messages = append(b.messages, simd.SignedMessage{Key: key, Signature: signature, Message: b.buffer[len(b.buffer)-len(message):]})
	b.isCached = append(b.isCached, isCached)
}

// Verify returns the validity of each signature in the order of Add. An empty batch is valid.
func (b *Batch) Verify() (allValid bool, valid []bool) {
	valid = make([]bool, len(b.messages))
	if !simd.Confirm(b.messages, valid) {
		return b.verifyWithLibrary()
	}
	// An unconfirmed signature shares its equation with an invalid one, so a second batch would fail too.
	for index, isConfirmed := range valid {
		if signed := &b.messages[index]; !isConfirmed {
			valid[index] = Verify(signed.Key, signed.Message, signed.Signature)
		}
	}
	return !slices.Contains(valid, false), valid
}

func (b *Batch) verifyWithLibrary() (allValid bool, valid []bool) {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(b.messages))
	for index := range b.messages {
		if signed := &b.messages[index]; b.isCached[index] {
			keyCache.AddWithOptions(verifier, signed.Key[:], signed.Message, signed.Signature[:], zip215)
		} else {
			// By default the library builds a table for each of the first 94 keys, which is used once in
			// a small batch and never in a larger one.
			verifier.ForceNoPublicKeyExpansion().AddWithOptions(signed.Key[:], signed.Message, signed.Signature[:], zip215)
		}
	}
	allValid, valid = verifier.Verify(nil)
	return allValid || len(valid) == 0, valid
}
