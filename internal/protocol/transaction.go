package protocol

import (
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/wire"
)

// expiringNonceFormat replaces Version in the encoding of a transaction with HasExpiringNonce.
const expiringNonceFormat = 2

// Transaction is the signed envelope of one operation. It is expired in a block whose time exceeds ExpiryMs.
type Transaction struct {
	ChainID   ChainID
	Account   uint64
	PublicKey eddsa.PublicKey
	Nonce     uint64
	ExpiryMs  uint64
	// Payload is the operation, which only the application decodes. It extends to the signature.
	Payload   []byte
	Signature eddsa.Signature
	// HasExpiringNonce lets the state drop its record of Nonce some time after ExpiryMs.
	HasExpiringNonce bool
}

// Code implements wire.Coder.
func (t *Transaction) Code(c *wire.Codec) {
	format := uint8(Version)
	if t.HasExpiringNonce {
		format = expiringNonceFormat
	}
	if wire.Uint(c, &format); format != Version && format != expiringNonceFormat {
		c.Reject("transaction has version %d, expected %d or %d", format, Version, expiringNonceFormat)
	} else if c.IsDecoding() {
		t.HasExpiringNonce = format == expiringNonceFormat
	}
	c.Fixed(t.ChainID[:])
	wire.Uint(c, &t.Account)
	t.PublicKey.Code(c)
	wire.Uint(c, &t.Nonce)
	wire.Uint(c, &t.ExpiryMs)
	c.Remainder(&t.Payload, len(t.Signature))
	t.Signature.Code(c)
}

// GetEnvelopeRules returns the first version that knows the format of t. Under earlier rules t
// is malformed.
func (t *Transaction) GetEnvelopeRules() RulesVersion {
	if t.HasExpiringNonce {
		return Rules2
	}
	return Rules1
}

// Sign sets PublicKey and Signature from key and returns the encoded transaction.
func (t *Transaction) Sign(key *eddsa.PrivateKey) RawTransaction {
	t.PublicKey = key.Public()
	raw := RawTransaction(wire.Encode(t))
	t.Signature = key.Sign(raw.makeStatement())
	copy(raw[len(raw)-len(t.Signature):], t.Signature[:])
	return raw
}

// AddSignature adds the signature of t, which was parsed from raw, to batch.
func (t *Transaction) AddSignature(batch *eddsa.Batch, raw RawTransaction) {
	batch.Add(t.PublicKey, raw.makeStatement(), t.Signature)
}

// RawTransaction is the bytes of a transaction as submitted and ordered. They may be malformed.
type RawTransaction []byte

// Code implements wire.Coder.
func (r *RawTransaction) Code(c *wire.Codec) { c.Bytes((*[]byte)(r), MaxTransactionBytes) }

// ComputeID returns the transaction ID. It covers the signature, so that a copy with a forged
// signature cannot produce a receipt for the genuine transaction.
func (r RawTransaction) ComputeID() Hash { return HashBytes(DomainTransactionID, r) }

func (r RawTransaction) makeStatement() []byte {
	body := r[:len(r)-len(eddsa.Signature{})]
	return append(appendDomain(make([]byte, 0, 8+len(body)), DomainTransaction), body...)
}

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
	return t.checkEnvelope(chainID, raw, err == nil)
}

// ParseLaterTransaction is ParseTransaction for the formats above expiringNonceFormat, which no rules of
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
	return t.checkEnvelope(chainID, raw, c.FinishDecoding() == nil && format > expiringNonceFormat)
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
