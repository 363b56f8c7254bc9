package protocol

import (
	"crypto/sha256"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/wire"
)

// Sponsorship is the consent of Account to pay the fee of one transaction. Signature covers every field
// of that transaction but the sender's signature, which in turn covers the Sponsorship. So only the sender
// can make a second valid encoding, and that has the same nonce.
type Sponsorship struct {
	Account   uint64
	PublicKey eddsa.PublicKey
	Signature eddsa.Signature
}

// Code implements wire.Coder.
func (s *Sponsorship) Code(c *wire.Codec) {
	wire.Uint(c, &s.Account)
	s.PublicKey.Code(c)
	s.Signature.Code(c)
}

// PasskeySignature is a sender's passkey with its assertion. The challenge is the SHA-256 of what an Ed25519 key would sign.
type PasskeySignature struct {
	PublicKey passkey.PublicKey
	Assertion passkey.Assertion
}

// GetSenderKey returns the key that signs for t.Account.
func (t *Transaction) GetSenderKey() AccountKey {
	if t.Passkey != nil {
		return AccountKey(t.Passkey.PublicKey)
	}
	return MakeAccountKey(t.PublicKey)
}

// SetSenderKey sets the result of GetSenderKey.
func (t *Transaction) SetSenderKey(key AccountKey) {
	if key.IsPasskey() {
		t.PublicKey, t.Passkey = eddsa.PublicKey{}, &PasskeySignature{PublicKey: passkey.PublicKey(key)}
	} else {
		t.PublicKey, t.Passkey = key.GetEd25519(), nil
	}
}

// SignAsSponsor makes account, which has key, pay the fee. It follows SetSenderKey and precedes the sender's signature.
func (t *Transaction) SignAsSponsor(account uint64, key *eddsa.PrivateKey) {
	t.Sponsor = &Sponsorship{Account: account, PublicKey: key.Public()}
	t.Sponsor.Signature = key.Sign(t.MakeSponsorStatement())
}

// MakeSponsorStatement returns what the key of t.Sponsor signs.
func (t *Transaction) MakeSponsorStatement() []byte { return t.makeSponsorStatement(wire.Encode(t)) }

// MakeSenderStatement returns what the sender's key signs, or each key of t.Atomic.
func (t *Transaction) MakeSenderStatement() []byte { return t.makeSenderStatement(wire.Encode(t)) }

// Sign sets PublicKey and Signature from key and returns the encoded transaction.
func (t *Transaction) Sign(key *eddsa.PrivateKey) RawTransaction {
	t.PublicKey, t.Passkey = key.Public(), nil
	raw := RawTransaction(wire.Encode(t))
	t.Signature = key.Sign(t.makeSenderStatement(raw))
	copy(raw[len(raw)-len(t.Signature):], t.Signature[:])
	return raw
}

// SignWithPasskey is Sign for a passkey.
func (t *Transaction) SignWithPasskey(authenticator *passkey.SoftwareAuthenticator) RawTransaction {
	t.SetSenderKey(AccountKey(authenticator.Public()))
	t.Passkey.Assertion = authenticator.SignChallenge(t.computeChallenge(wire.Encode(t)))
	return wire.Encode(t)
}

// trimSenderSignature returns the bytes of raw, the encoding of t, that precede the sender's signature.
func (t *Transaction) trimSenderSignature(raw RawTransaction) []byte {
	if t.Atomic != nil {
		return raw[:len(raw)-len(wire.Encode(wire.Func(t.Atomic.codeSignatures)))]
	}
	if t.Passkey != nil {
		return raw[:len(raw)-len(wire.Encode(&t.Passkey.Assertion))]
	}
	return raw[:len(raw)-len(t.Signature)]
}

func (t *Transaction) makeSenderStatement(raw RawTransaction) []byte {
	return prependDomain(DomainTransaction, t.trimSenderSignature(raw))
}

func (t *Transaction) makeSponsorStatement(raw RawTransaction) []byte {
	signed := t.trimSenderSignature(raw)
	return prependDomain(DomainSponsorship, signed[:len(signed)-len(t.Sponsor.Signature)])
}

func (t *Transaction) computeChallenge(raw RawTransaction) [32]byte {
	return sha256.Sum256(t.makeSenderStatement(raw))
}

func prependDomain(domain Domain, body []byte) []byte {
	return append(appendDomain(make([]byte, 0, 8+len(body)), domain), body...)
}

// SignatureBatch verifies all signatures of several transactions.
type SignatureBatch struct {
	batch *eddsa.Batch
	// transactionIndexes has an element for each signature in batch.
	transactionIndexes []int32
	isValid            []bool
}

// NewSignatureBatch returns an empty batch with memory for transactionCount transactions.
func NewSignatureBatch(transactionCount int) *SignatureBatch {
	return &SignatureBatch{eddsa.NewBatch(transactionCount), make([]int32, 0, transactionCount), make([]bool, 0, transactionCount)}
}

// Add appends t, which was parsed from raw. ECDSA has no batch verification, so Add verifies a passkey itself.
func (b *SignatureBatch) Add(t *Transaction, raw RawTransaction) {
	if t.Sponsor != nil {
		b.addEd25519(t.Sponsor.PublicKey, t.makeSponsorStatement(raw), t.Sponsor.Signature)
	}
	if t.Atomic != nil {
		b.addParties(t.Atomic, t.makeSenderStatement(raw))
		return
	}
	if t.Passkey == nil {
		b.addEd25519(t.PublicKey, t.makeSenderStatement(raw), t.Signature)
	}
	b.isValid = append(b.isValid, t.Passkey == nil || passkey.Verify(t.Passkey.PublicKey, t.computeChallenge(raw), &t.Passkey.Assertion))
}

func (b *SignatureBatch) addParties(atomic *Atomic, statement []byte) {
	arePasskeysValid := true
	for signature := range atomic.VisitSignatures {
		if signature.Key.IsPasskey() {
			arePasskeysValid = arePasskeysValid && signature.Verify(statement)
		} else {
			b.addEd25519(signature.Key.GetEd25519(), statement, signature.Signature)
		}
	}
	b.isValid = append(b.isValid, arePasskeysValid)
}

func (b *SignatureBatch) addEd25519(key eddsa.PublicKey, statement []byte, signature eddsa.Signature) {
	b.batch.Add(key, statement, signature)
	b.transactionIndexes = append(b.transactionIndexes, int32(len(b.isValid)))
}

// Verify reports for each transaction, in the order of Add, whether all of its signatures are valid.
func (b *SignatureBatch) Verify() []bool {
	_, isSignatureValid := b.batch.Verify()
	for index, transactionIndex := range b.transactionIndexes {
		b.isValid[transactionIndex] = b.isValid[transactionIndex] && isSignatureValid[index]
	}
	return b.isValid
}
