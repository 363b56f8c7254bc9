package contract

import (
	"math"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

// Access is how an operation may use one of its inputs.
type Access uint8

// Only AccessRead and AccessWrite reveal a value.
const (
	// AccessDeferred allows Exists, Subtract and SetPublicKey.
	AccessDeferred Access = iota
	// AccessIncrement allows Add with an amount of 1.
	AccessIncrement
	// AccessAllocate allows Allocate.
	AccessAllocate
	// AccessRead allows Read, Exists, IsLongerThan and HasPrefix.
	AccessRead
	// AccessWrite allows the calls of AccessRead, Write and Amend. An operation has at most one such input.
	AccessWrite
)

// MaxInputs is the largest number of inputs of one transaction.
const MaxInputs = 4

// Input is a key on which the run of a transaction may depend.
type Input struct {
	Key    state.Key
	Access Access
}

// AppendInputs appends the inputs of transaction, the sender's account first. They follow from the
// fields alone. A run passes no other key to its Host, except to Credit.
func AppendInputs(inputs []Input, transaction *protocol.Transaction) []Input {
	operation := &transaction.Operation
	inputs = append(inputs, Input{MakeAccountKey(transaction.Account), AccessDeferred})
	switch operation.Kind {
	case protocol.CreateAccount:
		return append(inputs, Input{MakeAccountCountKey(), AccessAllocate})
	case protocol.CreateDrop:
		return append(inputs, Input{MakeDropKey(operation.Drop), AccessWrite})
	case protocol.BuyDrop:
		return append(inputs,
			Input{MakeDropKey(operation.Drop), AccessRead},
			Input{MakeMintedKey(operation.Drop), AccessAllocate},
			Input{MakePurchasesKey(transaction.Account, operation.Drop), AccessIncrement})
	case protocol.ListItem, protocol.CancelListing, protocol.BuyItem, protocol.TransferItem:
		inputs = append(inputs, Input{MakeItemKey(operation.Drop, operation.Serial), AccessWrite})
	}
	switch operation.Kind {
	case protocol.BuyItem:
		return append(inputs, Input{MakeDropKey(operation.Drop), AccessRead})
	case protocol.Transfer, protocol.TransferItem:
		return append(inputs, Input{MakeAccountKey(operation.To), AccessDeferred})
	}
	return inputs
}

// GetMaxPayment bounds what operation takes from its sender, apart from the fee.
func GetMaxPayment(operation *protocol.Operation) uint64 {
	switch {
	case operation.Kind == protocol.Transfer:
		return operation.Amount
	case operation.Kind == protocol.BuyDrop && !operation.HasMaxPrice:
		return math.MaxUint64
	case operation.Kind == protocol.BuyDrop || operation.Kind == protocol.BuyItem:
		return operation.MaxPrice
	}
	return 0
}
