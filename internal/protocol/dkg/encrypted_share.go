package dkg

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"

	"github.com/drand/kyber"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/wire"
)

// encryptedValue is the value of one dealer for one holder, in hashed ElGamal to the holder's node key. The
// dealer's commitments authenticate it.
type encryptedValue struct {
	dealer       int
	ephemeralKey eddsa.PublicKey
	ciphertext   scalarBytes
}

func (v *encryptedValue) Code(c *wire.Codec) {
	wire.Uint(c, &v.dealer)
	v.ephemeralKey.Code(c)
	c.Fixed(v.ciphertext[:])
}

// applyPad encrypts or decrypts text. An ephemeralKey encrypts one value for each holderKey.
func applyPad(text scalarBytes, secret sharedSecret, ephemeralKey, holderKey eddsa.PublicKey) scalarBytes {
	pad := sha256.Sum256(fmt.Appendf(nil, "remint/dkg/v%d/pad/%s/%s/%x", formatVersion, ephemeralKey, holderKey, secret[:]))
	subtle.XORBytes(text[:], text[:], pad[:])
	return text
}

func (v *encryptedValue) decrypt(secret sharedSecret, holderKey eddsa.PublicKey) (kyber.Scalar, error) {
	plaintext, value := applyPad(v.ciphertext, secret, v.ephemeralKey, holderKey), suite.Scalar()
	return value, value.UnmarshalBinary(plaintext[:])
}

// EncryptedShare is the public data from which one holder of a resharing computes its share.
type EncryptedShare struct{ values []encryptedValue }

// EncryptShare returns an EncryptedShare that only nodeKey decrypts to shareKey. It is deterministic. Its only value
// has the weight 1, and its ephemeral key encrypts nothing else.
func EncryptShare(nodeKey *eddsa.PrivateKey, shareKey *bls.PrivateKey) (*EncryptedShare, error) {
	ephemeralKey := eddsa.NewPrivateKey(deriveSecret(nodeKey, fmt.Sprintf("share-copy/%x", shareKey.Public().Bytes())))
	secret, err := computeSharedSecret(ephemeralKey, nodeKey.Public())
	if err != nil {
		return nil, fmt.Errorf("node key: %w", err)
	}
	plaintext := scalarBytes(encodeElement(importElement(suite.Scalar(), shareKey)))
	ciphertext := applyPad(plaintext, secret, ephemeralKey.Public(), nodeKey.Public())
	return &EncryptedShare{[]encryptedValue{{ephemeralKey: ephemeralKey.Public(), ciphertext: ciphertext}}}, nil
}

// IsEmpty reports whether e has no values, like the zero value.
func (e *EncryptedShare) IsEmpty() bool { return len(e.values) == 0 }

// Code implements wire.Coder.
func (e *EncryptedShare) Code(c *wire.Codec) { wire.List(c, &e.values, MaxResharingSize) }

// Decrypt returns the share of the holder with nodeKey. If e is from an untrusted source, the caller
// compares the result with the holder's share key.
func (e *EncryptedShare) Decrypt(nodeKey *eddsa.PrivateKey) (*bls.PrivateKey, error) {
	dealers, sum := make([]int, len(e.values)), suite.Scalar().Zero()
	for offset, encrypted := range e.values {
		dealers[offset] = encrypted.dealer
	}
	for offset, weight := range computeLagrangeWeights(dealers) {
		secret, err := computeSharedSecret(nodeKey, e.values[offset].ephemeralKey)
		if err != nil {
			return nil, fmt.Errorf("ephemeral key of dealer %d: %w", dealers[offset], err)
		}
		value, err := e.values[offset].decrypt(secret, nodeKey.Public())
		if err != nil {
			return nil, fmt.Errorf("value of dealer %d: %w", dealers[offset], err)
		}
		sum.Add(sum, value.Mul(value, weight))
	}
	return exportKey[bls.PrivateKey](sum)
}
