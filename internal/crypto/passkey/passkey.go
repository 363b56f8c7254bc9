// Package passkey verifies WebAuthn assertions of P-256 credentials (ES256).
//
// Without the private key, nobody can turn a valid Assertion into another: the signature covers all of its
// other bytes, and only the lower of the two ECDSA values of s is valid.
//
// The relying party and the origin are signed but not checked. An authenticator uses a credential only for
// the relying party that created it.
package passkey

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"math/big"
	"slices"

	"github.com/remint/remint/internal/wire"
)

const (
	scalarBytes = 32

	// Authenticator data is the hash of the relying party's ID, the flags, a counter and optional extensions.
	flagsOffset               = sha256.Size
	minAuthenticatorDataBytes = flagsOffset + 5
	maxAuthenticatorDataBytes = 128
	// requiredFlags are "user present" and "user verified".
	requiredFlags = 0x01 | 0x04

	// WebAuthn fixes the order of the first members of the client data, so verification needs no JSON parser.
	clientDataPrefix         = `{"type":"webauthn.get","challenge":"`
	maxClientDataSuffixBytes = 384
)

var (
	groupOrder     = elliptic.P256().Params().N
	halfGroupOrder = new(big.Int).Rsh(groupOrder, 1)
)

// PublicKey is a P-256 point in the compressed form of SEC 1. It is validated by each verification, not by decoding.
type PublicKey [1 + scalarBytes]byte

// IsValid reports whether k is a point of the curve.
func (k PublicKey) IsValid() bool {
	_, err := k.decompress()
	return err == nil
}

func (k PublicKey) decompress() (*ecdsa.PublicKey, error) {
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), k[:])
	if x == nil {
		return nil, errors.New("the public key is not a compressed P-256 point")
	}
	uncompressed := [1 + 2*scalarBytes]byte{4}
	copy(uncompressed[1:], k[1:])
	y.FillBytes(uncompressed[len(k):])
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), uncompressed[:])
}

// Assertion is the response of an authenticator to a challenge.
type Assertion struct {
	AuthenticatorData []byte
	// ClientDataSuffix is what follows the challenge's closing quote in the client data JSON.
	ClientDataSuffix []byte
	// Signature is r and s, big-endian.
	Signature [2 * scalarBytes]byte
}

// Code implements wire.Coder.
func (a *Assertion) Code(c *wire.Codec) {
	c.Bytes(&a.AuthenticatorData, maxAuthenticatorDataBytes)
	c.Bytes(&a.ClientDataSuffix, maxClientDataSuffixBytes)
	c.Fixed(a.Signature[:])
}

func (a *Assertion) computeDigest(challenge [32]byte) [32]byte {
	clientData := base64.RawURLEncoding.AppendEncode(append(make([]byte, 0, 256), clientDataPrefix...), challenge[:])
	clientDataHash := sha256.Sum256(append(append(clientData, '"'), a.ClientDataSuffix...))
	return sha256.Sum256(slices.Concat(a.AuthenticatorData, clientDataHash[:]))
}

// Verify reports whether assertion is a response of key to challenge, for which the authenticator verified its user.
func Verify(key PublicKey, challenge [32]byte, assertion *Assertion) bool {
	data := assertion.AuthenticatorData
	r, s := new(big.Int).SetBytes(assertion.Signature[:scalarBytes]), new(big.Int).SetBytes(assertion.Signature[scalarBytes:])
	if len(data) < minAuthenticatorDataBytes || data[flagsOffset]&requiredFlags != requiredFlags || s.Cmp(halfGroupOrder) > 0 {
		return false
	}
	point, err := key.decompress()
	digest := assertion.computeDigest(challenge)
	return err == nil && ecdsa.Verify(point, digest[:], r, s)
}
