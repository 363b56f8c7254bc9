package protocol

import (
	"fmt"

	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/wire"
)

// MaxMetadataBytes bounds the metadata of a drop.
const MaxMetadataBytes = 512

// OperationKind selects a marketplace operation. The numbers are part of the format.
type OperationKind uint8

// The marketplace operations.
const (
	Transfer OperationKind = iota + 1
	CreateAccount
	RotateKey
	CreateDrop
	BuyDrop
	ListItem
	CancelListing
	BuyItem
	TransferItem
)

var operationNames = []string{
	"", "transfer", "create_account", "rotate_key", "create_drop", "buy_drop", "list_item", "cancel_listing",
	"buy_item", "transfer_item",
}

func (k OperationKind) String() string { return getName(operationNames, k) }

// ParseOperationKind returns the kind whose String is name.
func ParseOperationKind(name string) (OperationKind, error) {
	for kind := Transfer; kind <= TransferItem; kind++ {
		if operationNames[kind] == name {
			return kind, nil
		}
	}
	return 0, fmt.Errorf("unknown operation %q: expected one of %v", name, operationNames[1:])
}

func getName[T ~uint8](names []string, value T) string {
	if int(value) >= len(names) {
		return fmt.Sprintf("unknown(%d)", uint8(value))
	}
	return names[value]
}

// Operation is the action of a transaction. Only the fields that VisitFields names for Kind, and
// PublicKey and Metadata where they apply, are encoded.
type Operation struct {
	Kind                                   OperationKind
	To, Amount, Drop, Serial               uint64
	Price, MaxPrice                        uint64
	Supply, Limit, RoyaltyBps, StartTimeMs uint64
	// PublicKey is the new key of CreateAccount and RotateKey.
	PublicKey eddsa.PublicKey
	// Metadata is the description of CreateDrop.
	Metadata []byte
}

// VisitFields calls visit with the JSON name and address of each integer field of o's Kind, in
// encoding order.
func (o *Operation) VisitFields(visit func(name string, value *uint64)) {
	switch o.Kind {
	case Transfer:
		visit("to", &o.To)
		visit("amount", &o.Amount)
	case CreateDrop:
		visit("drop", &o.Drop)
		visit("supply", &o.Supply)
		visit("price", &o.Price)
		visit("limit", &o.Limit)
		visit("royalty_bps", &o.RoyaltyBps)
		visit("start_time_ms", &o.StartTimeMs)
	case BuyDrop:
		visit("drop", &o.Drop)
	case ListItem, CancelListing, BuyItem, TransferItem:
		visit("drop", &o.Drop)
		visit("serial", &o.Serial)
	}
	switch o.Kind {
	case ListItem:
		visit("price", &o.Price)
	case BuyItem:
		visit("max_price", &o.MaxPrice)
	case TransferItem:
		visit("to", &o.To)
	}
}

// Code implements wire.Coder.
func (o *Operation) Code(c *wire.Codec) {
	wire.Uint(c, &o.Kind)
	if o.Kind < Transfer || o.Kind > TransferItem {
		c.Reject("unknown operation %d", o.Kind)
	}
	o.VisitFields(func(_ string, value *uint64) { wire.Uint(c, value) })
	switch o.Kind {
	case CreateAccount, RotateKey:
		o.PublicKey.Code(c)
	case CreateDrop:
		c.Bytes(&o.Metadata, MaxMetadataBytes)
	}
}

// Transaction is one signed operation. It is expired in a block whose time exceeds ExpiryMs.
type Transaction struct {
	ChainID   ChainID
	Account   uint64
	PublicKey eddsa.PublicKey
	Nonce     uint64
	ExpiryMs  uint64
	Operation Operation
	Signature eddsa.Signature
}

// Code implements wire.Coder.
func (t *Transaction) Code(c *wire.Codec) {
	c.Version("transaction", Version)
	c.Fixed(t.ChainID[:])
	wire.Uint(c, &t.Account)
	t.PublicKey.Code(c)
	wire.Uint(c, &t.Nonce)
	wire.Uint(c, &t.ExpiryMs)
	t.Operation.Code(c)
	t.Signature.Code(c)
}

// Sign sets PublicKey and Signature from key and returns the encoded transaction.
func (t *Transaction) Sign(key *eddsa.PrivateKey) RawTransaction {
	t.PublicKey = key.Public()
	raw := RawTransaction(wire.Encode(t))
	t.Signature = key.Sign(raw.makeStatement())
	copy(raw[len(raw)-len(t.Signature):], t.Signature[:])
	return raw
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

// CheckedTransaction is a transaction after the checks that need no state.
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
	var batch eddsa.Batch
	for index, raw := range transactions {
		result := &results[index]
		if ParseTransactionInto(result, chainID, raw); result.Code != CodeMalformed {
			batch.Add(result.PublicKey, raw.makeStatement(), result.Signature)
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
