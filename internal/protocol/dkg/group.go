package dkg

import (
	"encoding"
	"encoding/hex"
	"fmt"

	"github.com/drand/kyber"
	bls12381 "github.com/drand/kyber/pairing/circl_bls12381"

	"github.com/remint/remint/internal/crypto/bls"
)

// suite computes in G2 of BLS12-381, the group of bls.PublicKey. Both libraries use the same
// encodings of points and scalars, and put share i at x = i+1.
var suite = bls12381.NewSuiteBLS12381()

type (
	pointBytes  [96]byte
	scalarBytes [32]byte
)

// encodeElement returns the encoding of a point or scalar.
func encodeElement(element encoding.BinaryMarshaler) []byte {
	data, _ := element.MarshalBinary() // It cannot fail in this suite.
	return data
}

// importElement sets element to key, which package bls has validated.
func importElement[T encoding.BinaryUnmarshaler](element T, key encoding.TextMarshaler) T {
	text, _ := key.MarshalText() // It cannot fail for a BLS key, and returns hexadecimal.
	data, _ := hex.AppendDecode(nil, text)
	if err := element.UnmarshalBinary(data); err != nil {
		panic(fmt.Sprintf("convert %T to %T: %v", key, element, err))
	}
	return element
}

// exportKey returns element as a BLS key. It fails for infinity and zero.
func exportKey[K bls.PublicKey | bls.PrivateKey, P interface {
	*K
	encoding.TextUnmarshaler
}](element kyber.Marshaling) (*K, error) {
	key := new(K)
	return key, P(key).UnmarshalText(hex.AppendEncode(nil, encodeElement(element)))
}
