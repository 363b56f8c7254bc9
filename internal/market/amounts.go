package market

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// AmountSource says what proves the Sale of an Event.
type AmountSource uint8

const (
	// NoAmounts marks an event that pays no price.
	NoAmounts AmountSource = iota
	// UnprovenAmounts marks a resale under rules before protocol.Rules3. Only its whole chunk shows its seller and price.
	UnprovenAmounts
	// AmountsInDrop follow from the terms of a drop, at any height.
	AmountsInDrop
	// AmountsInWrite are in a value that the event's chunk stored. See also Event.HasRepeatedRecord.
	AmountsInWrite
)

// AmountRecord describes the state record from which the amounts of a successful operation follow.
type AmountRecord struct {
	// Name selects the twin of locate and decode in the SDK's AMOUNT_RECORDS.
	Name   string
	locate func(e *Event) (state.Key, AmountSource)
	decode func(e *Event, value []byte) (Sale, error)
}

var (
	dropAmounts   = AmountRecord{"drop", locateDrop, decodePurchase}
	entryAmounts  = AmountRecord{"entry", locateEntry, decodeSettlement}
	resaleAmounts = AmountRecord{"resale", locateResale, decodeResale}
)

// EscrowFlow is how a price passes through an escrow. It is empty if the buyer pays the seller directly.
type EscrowFlow string

// EscrowDeposit and EscrowRefund move the price between the buyer and the escrow, and sell nothing. EscrowPayment is a sale
// that the escrow pays.
const (
	EscrowDeposit EscrowFlow = "deposit"
	EscrowRefund  EscrowFlow = "refund"
	EscrowPayment EscrowFlow = "payment"
	// EscrowSettlement is an EscrowPayment if Outcome.Allocated is odd, and otherwise an EscrowRefund.
	EscrowSettlement EscrowFlow = "settlement"
)

// LocateAmounts returns the key whose value ApplyAmounts needs.
func (e *Event) LocateAmounts() (state.Key, AmountSource) {
	if record := GetDefinition(e.Operation.Kind).Amounts; record != nil && e.Outcome.Reason == protocol.CodeNone {
		return record.locate(e)
	}
	return state.Key{}, NoAmounts
}

// ApplyAmounts sets Sale from value, for an event with AmountsInDrop or AmountsInWrite.
func (e *Event) ApplyAmounts(value []byte) (err error) {
	e.Sale, err = GetDefinition(e.Operation.Kind).Amounts.decode(e, value)
	return err
}

// IsSale reports whether e, which is not an Atomic, has paid for an item of Operation.Drop.
func (e *Event) IsSale() bool {
	_, source := e.LocateAmounts()
	return source != NoAmounts && !e.HasOwner() && !e.IsEscrow()
}

// HasSale reports whether e or one of its Steps has sold an item of drop.
func (e *Event) HasSale(drop uint64) bool {
	for operation := range e.VisitOperations {
		if operation.Operation.Drop == drop && operation.IsSale() {
			return true
		}
	}
	return false
}

// IsEscrow reports whether e, if it succeeded, moved Sale.Price between Sale.Buyer and an escrow instead of selling.
func (e *Event) IsEscrow() bool {
	flow := GetDefinition(e.Operation.Kind).Escrow
	return flow == EscrowDeposit || flow == EscrowRefund || flow == EscrowSettlement && e.hasEscrowRecord()
}

func makeFirstSale(buyer, creator, price uint64) Sale {
	return Sale{Buyer: buyer, Seller: creator, Price: price, Creator: creator}
}

func locateDrop(e *Event) (state.Key, AmountSource) {
	return MakeDropKey(e.Operation.Drop), AmountsInDrop
}

func decodePurchase(e *Event, value []byte) (Sale, error) {
	drop, err := DecodeDrop(value)
	return makeFirstSale(e.Account, drop.Creator, drop.Price), err
}

func locateEntry(e *Event) (state.Key, AmountSource) {
	return MakeEntryKey(e.Operation.Drop, e.Operation.Entry), AmountsInWrite
}

func decodeSettlement(_ *Event, value []byte) (Sale, error) {
	entry, err := DecodeEntry(value)
	return makeFirstSale(entry.Account, entry.creator, entry.price), err
}

func locateResale(e *Event) (state.Key, AmountSource) {
	if e.Outcome.Allocated == 0 {
		return state.Key{}, UnprovenAmounts
	}
	return makeResaleKey(e.Outcome.Allocated), AmountsInWrite
}

func decodeResale(_ *Event, value []byte) (Sale, error) {
	record, err := decodeRecord[resaleRecord]("resale", value)
	return record.Sale, err
}
