//go:build !fakecrypto

package bls

import (
	"encoding/hex"
	"errors"
	"fmt"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/remint/remint/internal/wire"
)

var (
	signatureDomain  = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionDomain = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

func init() {
	// blst splits one multi-scalar multiplication over all cores, which costs more CPU in total
	// at committee sizes. This package parallelises explicitly where that pays.
	blst.SetMaxProcs(1)
}

// decompress returns the curve point, which may be outside G1, or nil for an invalid encoding.
func (s Signature) decompress() *blst.P1Affine { return new(blst.P1Affine).Uncompress(s[:]) }

// PublicKey is a decompressed G2 point. The zero value verifies no signature.
type PublicKey struct{ point blst.P2Affine }

// Bytes returns the 96-byte compressed encoding.
func (k *PublicKey) Bytes() []byte { return k.point.Compress() }

// MarshalText returns the compressed encoding in hexadecimal.
func (k *PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k.Bytes()), nil }

// UnmarshalText parses the output of MarshalText. It rejects infinity and points outside G2.
func (k *PublicKey) UnmarshalText(text []byte) error {
	var compressed [blst.BLST_P2_COMPRESS_BYTES]byte
	if err := wire.DecodeHex("BLS public key", compressed[:], text); err != nil {
		return err
	}
	point := new(blst.P2Affine).Uncompress(compressed[:])
	if point == nil || !point.KeyValidate() {
		return fmt.Errorf("BLS public key %s is not a finite point of G2", text)
	}
	k.point = *point
	return nil
}

// AggregateKeys returns the key that verifies the sum of one signature by each of keys.
func AggregateKeys(keys []*PublicKey) *PublicKey {
	if len(keys) == 0 {
		return &PublicKey{}
	}
	points := make([]*blst.P2Affine, len(keys))
	for index, key := range keys {
		points[index] = &key.point
	}
	return &PublicKey{point: *blst.P2AffinesAdd(points).ToAffine()}
}

// PrivateKey is a signing key or a share of a threshold key.
type PrivateKey struct {
	scalar blst.SecretKey
	public *PublicKey
}

// NewPrivateKey derives a key from seed.
func NewPrivateKey(seed [32]byte) *PrivateKey { return newPrivateKeyFromScalar(blst.KeyGen(seed[:])) }

func newPrivateKeyFromScalar(scalar *blst.Scalar) *PrivateKey {
	return &PrivateKey{scalar: *scalar, public: &PublicKey{point: *new(blst.P2Affine).From(scalar)}}
}

// MarshalText returns the secret scalar in big-endian hexadecimal.
func (k *PrivateKey) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, k.scalar.Serialize()), nil
}

// UnmarshalText parses the output of MarshalText.
func (k *PrivateKey) UnmarshalText(text []byte) error {
	var serialized [blst.BLST_SCALAR_BYTES]byte
	if err := wire.DecodeHex("BLS private key", serialized[:], text); err != nil {
		return err
	}
	scalar := new(blst.Scalar).Deserialize(serialized[:])
	if scalar == nil {
		return errors.New("BLS private key is zero or not below the group order")
	}
	*k = *newPrivateKeyFromScalar(scalar)
	return nil
}

// Public returns the public key.
func (k *PrivateKey) Public() *PublicKey { return k.public }

// Sign returns the unique signature of message.
func (k *PrivateKey) Sign(message []byte) Signature { return k.signInDomain(message, signatureDomain) }

// ProvePossession returns the proof that VerifyPossession accepts for the public key.
func (k *PrivateKey) ProvePossession() Signature {
	return k.signInDomain(k.public.Bytes(), possessionDomain)
}

func (k *PrivateKey) signInDomain(message, domain []byte) Signature {
	return Signature(new(blst.P1Affine).Sign(&k.scalar, message, domain).Compress())
}
