package client

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"

	"github.com/remint/remint/internal/crypto/eddsa"
)

// Signature is an Ed25519 signature.
type Signature = eddsa.Signature

// Signer is an Ed25519 key that can sign: a *PrivateKey, or the result of NewSigner.
type Signer interface {
	Public() PublicKey
	SignMessage(message []byte) (Signature, error)
}

// NewSigner returns the Signer of an Ed25519 key that may stay in a hardware module.
func NewSigner(signer crypto.Signer) (Signer, error) {
	key, ok := signer.Public().(ed25519.PublicKey)
	if !ok || len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("signer has a public key of type %T, expected an ed25519.PublicKey", signer.Public())
	}
	return &externalSigner{signer, PublicKey(key)}, nil
}

type externalSigner struct {
	signer crypto.Signer
	key    PublicKey
}

func (s *externalSigner) Public() PublicKey { return s.key }

// SignMessage verifies the signature, because a module that hashes message first would otherwise cause only a refusal.
func (s *externalSigner) SignMessage(message []byte) (Signature, error) {
	signature, err := s.signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return Signature{}, fmt.Errorf("sign with key %s: %w", s.key, err)
	}
	if len(signature) != ed25519.SignatureSize || !eddsa.Verify(s.key, message, Signature(signature)) {
		return Signature{}, fmt.Errorf("sign with key %s: the result is not its Ed25519 signature of the message",
			s.key)
	}
	return Signature(signature), nil
}
