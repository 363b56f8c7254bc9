package protocol

import (
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/wire"
)

// The formats of a transaction, besides Version. A transaction has the first one that can hold it.
//
//	1, 2  chainID account publicKey nonce expiry payload signature
//	3     chainID account nonce expiry hasExpiringNonce senderKey payloadLength payload
//	      hasSponsor [sponsorship] (signature | assertion)
//	4     chainID account nonce expiry hasExpiringNonce keys otherParties steps
//	      hasSponsor [sponsorship] (signature | assertion) for each key
const (
	expiringNonceFormat = 2
	extendedFormat      = 3
	atomicFormat        = 4
)

// Transaction is the signed envelope of one operation. It is expired in a block whose time exceeds ExpiryMs.
type Transaction struct {
	ChainID   ChainID
	Account   uint64
	PublicKey eddsa.PublicKey
	Nonce     uint64
	ExpiryMs  uint64
	// Payload is the operation, which only the application decodes.
	Payload   []byte
	Signature eddsa.Signature
	// HasExpiringNonce lets the state drop its record of Nonce some time after ExpiryMs.
	HasExpiringNonce bool
	// Sponsor, if not nil, pays the fee instead of Account. In a run, it has co-signed with a key of its account.
	Sponsor *Sponsorship
	// Passkey, if not nil, replaces PublicKey and Signature.
	Passkey *PasskeySignature
	// Atomic, if not nil, replaces PublicKey, Payload, Signature and Passkey.
	Atomic *Atomic
	// Party is set only in a step of an Atomic, and is not encoded. Its first key is GetSenderKey.
	Party *Party
}

func (t *Transaction) getFormat() uint8 {
	switch {
	case t.Atomic != nil:
		return atomicFormat
	case t.Sponsor != nil || t.Passkey != nil:
		return extendedFormat
	case t.HasExpiringNonce:
		return expiringNonceFormat
	}
	return Version
}

// Code implements wire.Coder.
func (t *Transaction) Code(c *wire.Codec) {
	format := t.getFormat()
	wire.Uint(c, &format)
	c.Fixed(t.ChainID[:])
	wire.Uint(c, &t.Account)
	switch format {
	case atomicFormat:
		t.codeAtomicFields(c)
	case extendedFormat:
		t.codeExtendedFields(c)
	default:
		t.codePlainFields(c, format)
	}
	if format != t.getFormat() {
		c.Reject("transaction has version %d, expected %d for its fields", format, t.getFormat())
	}
}

func (t *Transaction) codePlainFields(c *wire.Codec, format uint8) {
	if c.IsDecoding() {
		t.HasExpiringNonce = format == expiringNonceFormat
	}
	t.PublicKey.Code(c)
	wire.Uint(c, &t.Nonce)
	wire.Uint(c, &t.ExpiryMs)
	c.Remainder(&t.Payload, len(t.Signature))
	t.Signature.Code(c)
}

func (t *Transaction) codeNonceFields(c *wire.Codec) {
	wire.Uint(c, &t.Nonce)
	wire.Uint(c, &t.ExpiryMs)
	c.Bool(&t.HasExpiringNonce)
}

func (t *Transaction) codeExtendedFields(c *wire.Codec) {
	t.codeNonceFields(c)
	key := t.GetSenderKey()
	if key.Code(c); c.IsDecoding() {
		t.SetSenderKey(key)
	}
	c.Bytes(&t.Payload, MaxTransactionBytes)
	t.codeSponsor(c)
	if t.Passkey != nil {
		t.Passkey.Assertion.Code(c)
	} else {
		t.Signature.Code(c)
	}
}

func (t *Transaction) codeSponsor(c *wire.Codec) {
	// The indirect call in wire.Optional would move the Codec of every transaction to the heap.
	hasSponsor := t.Sponsor != nil
	if c.Bool(&hasSponsor); hasSponsor {
		if c.IsDecoding() {
			t.Sponsor = new(Sponsorship)
		}
		t.Sponsor.Code(c)
	}
}

// GetEnvelopeRules returns the first version that knows the format of t. Under earlier rules t
// is malformed.
func (t *Transaction) GetEnvelopeRules() RulesVersion {
	return [...]RulesVersion{
		Version: Rules1, expiringNonceFormat: Rules2, extendedFormat: Rules3, atomicFormat: Rules4,
	}[t.getFormat()]
}

// GetPayer returns the account that pays the fee.
func (t *Transaction) GetPayer() uint64 {
	if t.Sponsor != nil {
		return t.Sponsor.Account
	}
	return t.Account
}

// RawTransaction is the bytes of a transaction as submitted and ordered. They may be malformed.
type RawTransaction []byte

// Code implements wire.Coder.
func (r *RawTransaction) Code(c *wire.Codec) { c.Bytes((*[]byte)(r), MaxTransactionBytes) }

// ComputeID returns the transaction ID. It covers the signatures, so that a copy with a forged
// signature cannot produce a receipt for the genuine transaction.
func (r RawTransaction) ComputeID() Hash { return HashBytes(DomainTransactionID, r) }

// CheckedTransaction is a transaction after the checks that need neither state nor rules.
type CheckedTransaction struct {
	Transaction
	ID Hash
	// Code is CodeNone, or the first of CodeMalformed, CodeBadSignature and CodeWrongChain that
	// applies. Transaction is zero for CodeMalformed.
	Code Code
}

// DecodeEnvelope decodes r, which the result aliases.
func (r RawTransaction) DecodeEnvelope() (t Transaction, err error) {
	c := wire.MakeDecoder(r)
	t.Code(&c)
	return t, c.FinishDecoding()
}

// ParseTransaction decodes the envelope of raw and checks its chain ID, but not its signature.
func ParseTransaction(chainID ChainID, raw RawTransaction) CheckedTransaction {
	t, err := raw.DecodeEnvelope()
	return t.checkEnvelope(chainID, raw, err == nil && len(raw) <= MaxTransactionBytes)
}

// ParseLaterTransaction is ParseTransaction for the formats above atomicFormat, which no rules of
// this binary accept. So that older clients can describe them, they must all begin with the format, the
// chain ID, the account, the nonce and the expiry. The rest becomes Payload.
func ParseLaterTransaction(chainID ChainID, raw RawTransaction) CheckedTransaction {
	var t Transaction
	var format uint8
	c := wire.MakeDecoder(raw)
	wire.Uint(&c, &format)
	c.Fixed(t.ChainID[:])
	wire.Uint(&c, &t.Account)
	wire.Uint(&c, &t.Nonce)
	wire.Uint(&c, &t.ExpiryMs)
	c.Remainder(&t.Payload, 0)
	// With a permanent nonce, an unused one would prove that the transaction never executed.
	t.HasExpiringNonce = true
	return t.checkEnvelope(chainID, raw, c.FinishDecoding() == nil && format > atomicFormat)
}

func (t *Transaction) checkEnvelope(chainID ChainID, raw RawTransaction, isWellFormed bool) CheckedTransaction {
	checked := CheckedTransaction{ID: raw.ComputeID()}
	if !isWellFormed {
		checked.Code = CodeMalformed
	} else if checked.Transaction = *t; t.ChainID != chainID {
		checked.Code = CodeWrongChain
	}
	return checked
}
