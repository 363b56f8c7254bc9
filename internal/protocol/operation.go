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

// boundedBuyDropNumber replaces the number of BuyDrop in the encoding of one with HasMaxPrice.
const boundedBuyDropNumber OperationKind = 10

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
	// HasMaxPrice makes a BuyDrop fail above MaxPrice. With it, HasCreator makes a BuyDrop fail
	// unless Creator has created the drop.
	HasMaxPrice, HasCreator bool
	Creator                 uint64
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
		if o.HasMaxPrice {
			visit("max_price", &o.MaxPrice)
		}
		if o.HasMaxPrice && o.HasCreator {
			visit("creator", &o.Creator)
		}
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

func (o *Operation) isBoundedBuyDrop() bool { return o.Kind == BuyDrop && o.HasMaxPrice }

// codeLayout codes the fields that select the others.
func (o *Operation) codeLayout(c *wire.Codec) {
	number := o.Kind
	if o.isBoundedBuyDrop() {
		number = boundedBuyDropNumber
	}
	switch wire.Uint(c, &number); {
	case !c.IsDecoding():
	case number == boundedBuyDropNumber:
		o.Kind, o.HasMaxPrice = BuyDrop, true
	case number >= Transfer && number <= TransferItem:
		o.Kind = number
	default:
		c.Reject("unknown operation %d", number)
	}
	if o.isBoundedBuyDrop() {
		c.Bool(&o.HasCreator)
	}
}

// Code implements wire.Coder.
func (o *Operation) Code(c *wire.Codec) {
	o.codeLayout(c)
	o.VisitFields(func(_ string, value *uint64) { wire.Uint(c, value) })
	switch o.Kind {
	case CreateAccount, RotateKey:
		o.PublicKey.Code(c)
	case CreateDrop:
		c.Bytes(&o.Metadata, MaxMetadataBytes)
	}
}
