package protocol

import (
	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/wire"
)

// expiringNonceFormat replaces Version in the encoding of a transaction with HasExpiringNonce.
const expiringNonceFormat = 2

// Transaction is one signed operation. It is expired in a block whose time exceeds ExpiryMs.
type Transaction struct {
	ChainID   ChainID
	Account   uint64
	PublicKey eddsa.PublicKey
	Nonce     uint64
	ExpiryMs  uint64
	Operation Operation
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
	t.Operation.Code(c)
	t.Signature.Code(c)
}

// GetRequiredRules returns the first version that knows the encoding of t. Under earlier rules t
// is malformed.
func (t *Transaction) GetRequiredRules() RulesVersion {
	if t.HasExpiringNonce || t.Operation.isBoundedBuyDrop() {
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

// ParseTransaction decodes raw and checks its chain ID, but not its signature.
func ParseTransaction(chainID ChainID, raw RawTransaction) (checked CheckedTransaction) {
	ParseTransactionInto(&checked, chainID, raw)
	return checked
}

// ParseTransactionInto stores the result of ParseTransaction in checked, which saves a heap copy.
func ParseTransactionInto(checked *CheckedTransaction, chainID ChainID, raw RawTransaction) {
	*checked = CheckedTransaction{ID: raw.ComputeID()}
	if wire.Decode(raw, &checked.Transaction) != nil {
		checked.Transaction, checked.Code = Transaction{}, CodeMalformed
	} else if checked.ChainID != chainID {
		checked.Code = CodeWrongChain
	}
}

// CheckTransactions parses transactions and verifies their signatures as one batch.
func CheckTransactions(chainID ChainID, transactions []RawTransaction) []CheckedTransaction {
	results := make([]CheckedTransaction, len(transactions))
	parsed := make([]*CheckedTransaction, 0, len(transactions))
	batch := eddsa.NewBatch(len(transactions))
	for index, raw := range transactions {
		result := &results[index]
		if ParseTransactionInto(result, chainID, raw); result.Code != CodeMalformed {
			result.AddSignature(batch, raw)
			parsed = append(parsed, result)
		}
	}
	if allValid, valid := batch.Verify(); !allValid {
		for index, result := range parsed {
			if !valid[index] {
				result.Code = CodeBadSignature
			}
		}
	}
	return results
}
