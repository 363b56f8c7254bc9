package market

import (
	"fmt"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// OperationKind selects a definition. Its value is in no format: each layout has its own number.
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
	OpenAccount
	LinkKey
	AddKey
	RemoveKey
	SetRecovery
	StartRecovery
	CancelRecovery
	FinishRecovery
	PauseDrop
	ResumeDrop
	EndDrop
	CreateRaffle
	EnterRaffle
	CloseRaffle
	DrawRaffle
	AwardEntry
	RefundEntry
	Issue
	Redeem
	AddLimitedKey
	SetThreshold
	Revoke

	// Atomic stands for the steps of an atomic transaction in its event. It has no payload.
	Atomic OperationKind = 254
	// UnknownOperation is a payload that no layout describes. Later rules may define it.
	UnknownOperation OperationKind = 255
)

var definitions = [...]*definition{
	Transfer:      &transferDefinition,
	CreateAccount: &createAccountDefinition,
	RotateKey:     &rotateKeyDefinition,
	CreateDrop:    &createDropDefinition,
	BuyDrop:       &buyDropDefinition,
	ListItem:      &listItemDefinition,
	CancelListing: &cancelListingDefinition,
	BuyItem:       &buyItemDefinition,
	TransferItem:  &transferItemDefinition,

	OpenAccount:    &openAccountDefinition,
	LinkKey:        &linkKeyDefinition,
	AddKey:         &addKeyDefinition,
	RemoveKey:      &removeKeyDefinition,
	SetRecovery:    &setRecoveryDefinition,
	StartRecovery:  &startRecoveryDefinition,
	CancelRecovery: &cancelRecoveryDefinition,
	FinishRecovery: &finishRecoveryDefinition,

	PauseDrop:    &pauseDropDefinition,
	ResumeDrop:   &resumeDropDefinition,
	EndDrop:      &endDropDefinition,
	CreateRaffle: &createRaffleDefinition,
	EnterRaffle:  &enterRaffleDefinition,
	CloseRaffle:  &closeRaffleDefinition,
	DrawRaffle:   &drawRaffleDefinition,
	AwardEntry:   &awardEntryDefinition,
	RefundEntry:  &refundEntryDefinition,
	Issue:        &issueDefinition,
	Redeem:       &redeemDefinition,

	AddLimitedKey: &addLimitedKeyDefinition,
	SetThreshold:  &setThresholdDefinition,
	Revoke:        &revokeDefinition,
}

var (
	zeroDefinition    = definition{layouts: []layout{{}}}
	atomicDefinition  = definition{name: "atomic", layouts: []layout{{}}}
	unknownDefinition = definition{name: "unknown", layouts: []layout{{fields: []string{payloadField}}}}
)

// definition is everything about one kind of operation. Its functions take the Operation by value,
// because a pointer would escape to the heap.
type definition struct {
	// name is "op" in JSON, and the wallet's command. summary is the help text of that command.
	name, summary string
	// layouts holds the encodings, each of which appends a field to the previous one. An operation has the
	// last one that selects it, or else the first.
	layouts []layout
	// allocatedName names Outcome.Allocated, if run allocates.
	allocatedName string
	// authority selects the keys that may sign. managesKeys is set if run concerns the sender's keys.
	authority   contract.Authority
	managesKeys bool
	// declare, if not nil, adds the inputs other than the sender's account, and sets MaxPayment.
	declare func(d *contract.Declaration, sender uint64, o Operation)
	// run returns the first failure code, or protocol.CodeNone. Its host calls and their order are
	// part of the rules, because they decide the work digest and the chunk's proof.
	run func(c runContext, o Operation) protocol.Code
	// amounts is nil unless a success pays a price.
	amounts *amountRecord
	// getCounterparty, if not nil, returns the other account whose history has the event of a success.
	getCounterparty func(e *Event) uint64
}

// layout is one encoding of an operation: prefix, then fields.
type layout struct {
	// prefix starts with the number of the operation. No prefix starts with another.
	prefix []byte
	// fields holds JSON names.
	fields []string
	// rules is the first version that knows the layout. 0 stands for protocol.Rules1.
	rules protocol.RulesVersion
	// selects is nil in the first layout of a definition. preset holds the values that prefix implies.
	selects func(o Operation) bool
	preset  Operation
}

func (k OperationKind) getDefinition() *definition {
	switch {
	case k.IsDefined():
		return definitions[k]
	case k == 0:
		return &zeroDefinition
	case k == Atomic:
		return &atomicDefinition
	}
	return &unknownDefinition
}

// IsDefined reports whether k is one of ListOperationKinds.
func (k OperationKind) IsDefined() bool { return k > 0 && int(k) < len(definitions) }

func (k OperationKind) String() string { return k.getDefinition().name }

// GetSummary returns one line of help text.
func (k OperationKind) GetSummary() string { return k.getDefinition().summary }

// GetAllocatedName returns the JSON name of Outcome.Allocated, or "" if k allocates nothing.
func (k OperationKind) GetAllocatedName() string { return k.getDefinition().allocatedName }

// ManagesKeys reports whether k concerns the keys of its sender.
func (k OperationKind) ManagesKeys() bool { return k.getDefinition().managesKeys }

// ListOperationKinds returns the kinds that have a definition.
func ListOperationKinds() (kinds []OperationKind) {
	for kind := OperationKind(1); kind.IsDefined(); kind++ {
		kinds = append(kinds, kind)
	}
	return kinds
}

// ParseOperationKind returns the defined kind whose String is name.
func ParseOperationKind(name string) (OperationKind, error) {
	for kind := OperationKind(1); kind.IsDefined(); kind++ {
		if kind.String() == name {
			return kind, nil
		}
	}
	return 0, fmt.Errorf("unknown operation %q: expected one of %v", name, ListOperationKinds())
}
