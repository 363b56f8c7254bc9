//go:build fakecrypto

package bls

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/remint/remint/internal/meter"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// This file replaces the curve with the integers modulo 2^64, to speed up simulations. A signature
// is the key times the hash of the message, so it is unique and aggregates, and anyone can forge it.
func init() {
	if !testing.Testing() {
		panic("the fakecrypto build tag is valid only in tests")
	}
}

// PublicKey is the secret scalar itself. The zero value verifies no signature.
type PublicKey struct {
	scalar uint64
	// offset is the sum of the wildcard keys in an aggregate, which scalar then omits.
	offset uint64
}

// wildcardScalars holds the arguments of SetWildcardKeys.
var wildcardScalars []uint64

// SetWildcardKeys selects the keys whose signature is the same for every message, so that a test can alter a
// Byzantine node's message without signing it again. It is not safe for concurrent use.
func SetWildcardKeys(keys ...*PublicKey) {
	wildcardScalars = nil
	for _, key := range keys {
		wildcardScalars = append(wildcardScalars, key.scalar)
	}
}

// getTerms returns the factor of a message's hash in a signature, and the constant that is added to it.
func (k *PublicKey) getTerms() (factor, offset uint64) {
	if slices.Contains(wildcardScalars, k.scalar) {
		return 0, k.scalar + k.offset
	}
	return k.scalar, k.offset
}

func (k *PublicKey) signHash(hash uint64) Signature {
	factor, offset := k.getTerms()
	return encodeSignature(factor*hash + offset)
}

// PrivateKey is a signing key or a share of a threshold key.
type PrivateKey struct{ PublicKey }

func hashToScalar(data []byte) uint64 {
	digest := sha256.Sum256(data)
	return binary.BigEndian.Uint64(digest[:]) | 1
}

func encodeSignature(scalar uint64) (signature Signature) {
	binary.BigEndian.PutUint64(signature[:], scalar)
	return signature
}

// Bytes returns the scalar in big-endian order.
func (k *PublicKey) Bytes() []byte { return binary.BigEndian.AppendUint64(nil, k.scalar) }

// MarshalText returns Bytes in hexadecimal.
func (k *PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k.Bytes()), nil }

// UnmarshalText parses the output of MarshalText.
func (k *PublicKey) UnmarshalText(text []byte) error {
	var encoded [8]byte
	err := wire.DecodeHex("BLS key", encoded[:], text)
	k.scalar = binary.BigEndian.Uint64(encoded[:])
	return err
}

func (k *PublicKey) computeSignature(message []byte) Signature {
	return k.signHash(hashToScalar(message))
}

// NewPrivateKey derives a key from seed.
func NewPrivateKey(seed [32]byte) *PrivateKey {
	return &PrivateKey{PublicKey{scalar: hashToScalar(seed[:])}}
}

// Public returns the public key.
func (k *PrivateKey) Public() *PublicKey { return &k.PublicKey }

// Sign returns the unique signature of message.
func (k *PrivateKey) Sign(message []byte) Signature {
	meter.Count(meter.VoteSignature, 1)
	return k.computeSignature(message)
}

// ProvePossession returns the proof that VerifyPossession accepts.
func (k *PrivateKey) ProvePossession() Signature { return k.Sign(k.Bytes()) }

// VerifyPossession reports whether proof belongs to key.
func VerifyPossession(key *PublicKey, proof Signature) bool {
	return key != nil && Verify(key, key.Bytes(), proof)
}

// Verify reports whether signature is the signature of message by key.
func Verify(key *PublicKey, message []byte, signature Signature) bool {
	countPairings(1)
	return isSignedBy(key, message, signature)
}

func isSignedBy(key *PublicKey, message []byte, signature Signature) bool {
	return key != nil && *key != PublicKey{} && signature == key.computeSignature(message)
}

func countPairings(messageCount int) {
	meter.Count(meter.MillerLoop, messageCount)
	meter.Count(meter.FinalExponentiation, 1)
}

// VerifyMany reports whether Verify holds at every index of lists of one length.
func VerifyMany(keys []*PublicKey, messages [][]byte, signatures []Signature) bool {
	countPairings(len(keys))
	isValid := len(messages) == len(keys) && len(signatures) == len(keys)
	for index, key := range keys {
		isValid = isValid && isSignedBy(key, messages[index], signatures[index])
	}
	return isValid
}

// AggregateKeys returns the key that verifies the sum of one signature by each of keys.
func AggregateKeys(keys []*PublicKey) *PublicKey {
	meter.Count(meter.PointAddition, len(keys))
	sum := &PublicKey{}
	for _, key := range keys {
		factor, offset := key.getTerms()
		sum.scalar, sum.offset = sum.scalar+factor, sum.offset+offset
	}
	return sum
}

// ComputeHint returns the zero Hint.
func (Signature) ComputeHint() Hint { return Hint{} }

// Aggregate sums shares without verifying them.
func Aggregate(shares []Share) (aggregate Signature, signers bitmap.Bitmap) {
	meter.Count(meter.PointAddition, len(shares))
	var sum uint64
	for _, share := range shares {
		sum += binary.BigEndian.Uint64(share.Signature[:])
		signers.Set(share.Index)
	}
	return encodeSignature(sum), signers
}

// AggregateValid sums the valid shares of message and lists the indexes of the others.
func AggregateValid(keys []*PublicKey, message []byte, shares []Share) (aggregate Signature, signers bitmap.Bitmap, invalid []int) {
	countPairings(1)
	shares, invalid = normalizeShares(keys, shares)
	hash := hashToScalar(message)
	aggregate, signers = Aggregate(slices.DeleteFunc(shares, func(share Share) bool {
		isInvalid := share.Signature != keys[share.Index].signHash(hash)
		if isInvalid {
			invalid = append(invalid, share.Index)
		}
		return isInvalid
	}))
	slices.Sort(invalid)
	return aggregate, signers, invalid
}

// Deal derives a group key and count unrelated shares. Only CombineValid enforces a threshold.
func Deal(seed [32]byte, count, _ int) (group *PublicKey, shares []*PrivateKey) {
	for index := range count {
		shares = append(shares, NewPrivateKey(sha256.Sum256(binary.BigEndian.AppendUint32(seed[:], uint32(index)))))
	}
	return NewPrivateKey(seed).Public(), shares
}

// CombineValid returns the signature of message by group if shares holds threshold valid shares.
func CombineValid(group *PublicKey, shareKeys []*PublicKey, threshold int, message []byte, shares []Share) (signature Signature, ok bool, invalid []int) {
	meter.Count(meter.ShareInterpolation, threshold)
	_, signers, invalid := AggregateValid(shareKeys, message, shares)
	if group == nil || threshold < 1 || signers.Count() < threshold {
		return Signature{}, false, invalid
	}
	return group.computeSignature(message), true, invalid
}
