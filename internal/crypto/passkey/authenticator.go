package passkey

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"math/big"
)

const (
	softwareRelyingParty     = "store.example.com"
	softwareClientDataSuffix = `,"origin":"https://` + softwareRelyingParty + `","crossOrigin":false}`
)

// SoftwareAuthenticator stands for a browser and its authenticator in tests and simulations. It is
// deterministic and safe for concurrent use.
type SoftwareAuthenticator struct {
	key       *ecdsa.PrivateKey
	publicKey PublicKey
}

// NewSoftwareAuthenticator derives a credential from seed.
func NewSoftwareAuthenticator(seed [32]byte) *SoftwareAuthenticator {
	scalar := sha256.Sum256(seed[:])
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return NewSoftwareAuthenticator(scalar) // One scalar in 2^32 exceeds the group order.
	}
	uncompressed, _ := key.PublicKey.Bytes() // The key is valid.
	publicKey := PublicKey(uncompressed)
	publicKey[0] = 2 | uncompressed[2*scalarBytes]&1
	return &SoftwareAuthenticator{key, publicKey}
}

// Public returns the public key.
func (a *SoftwareAuthenticator) Public() PublicKey { return a.publicKey }

// SignChallenge returns a valid response to challenge.
func (a *SoftwareAuthenticator) SignChallenge(challenge [32]byte) Assertion {
	relyingPartyHash := sha256.Sum256([]byte(softwareRelyingParty))
	return a.signAuthenticatorData(append(relyingPartyHash[:], requiredFlags, 0, 0, 0, 0), challenge)
}

func (a *SoftwareAuthenticator) signAuthenticatorData(data []byte, challenge [32]byte) Assertion {
	assertion := Assertion{AuthenticatorData: data, ClientDataSuffix: []byte(softwareClientDataSuffix)}
	digest := assertion.computeDigest(challenge)
	// Without a random source, the signature is that of RFC 6979. Neither call fails for a valid key.
	encoded, _ := a.key.Sign(nil, digest[:], crypto.SHA256)
	var signature struct{ R, S *big.Int }
	_, _ = asn1.Unmarshal(encoded, &signature)
	if signature.S.Cmp(halfGroupOrder) > 0 {
		signature.S.Sub(groupOrder, signature.S)
	}
	signature.R.FillBytes(assertion.Signature[:scalarBytes])
	signature.S.FillBytes(assertion.Signature[scalarBytes:])
	return assertion
}
