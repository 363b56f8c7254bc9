package market

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

//go:generate go run ../tool/bindings ../..

// Definition is everything about one kind of operation. The wallet, the load tool and the gateway read it at run time.
// Package bindings generates the Go client's constructors, the SDK's types and tables and the API's message from it.
//
// Its functions take the Operation by value, because a pointer would escape to the heap.
type Definition struct {
	// Name is "op" in JSON, and the wallet's command. Summary is the help text of that command.
	Name, Summary string
	// Doc continues a sentence that begins with the name of the Go client's constructor. Without it, that constructor is
	// written by hand.
	Doc string
	// Layouts holds the encodings. The last one has every field.
	Layouts []Layout
	// Defaults names the Layout.Fields that are zero if a user omits them. FieldHelp overrides Field.Help.
	Defaults  []string
	FieldHelp map[string]string
	// KeyArgument says which key the field "key" is.
	KeyArgument KeyArgument

	// ManagesKeys is set if run concerns the sender's keys. IsCostly is that of contract.Declaration.
	ManagesKeys, IsCostly bool
	// authority selects the keys that may sign.
	authority contract.Authority
	// declare, if not nil, adds the inputs other than the sender's account, and sets MaxPayment.
	declare func(d *contract.Declaration, sender uint64, o Operation)
	// declareConditional, if not nil, follows declare in a transaction with contract.IsConditional.
	declareConditional func(d *contract.Declaration, o Operation)
	// run returns the first failure code, or protocol.CodeNone. Its host calls and their order are
	// part of the rules, because they decide the work digest and the chunk's proof.
	run func(c runContext, o Operation) protocol.Code

	// AllocatedName names Outcome.Allocated, if run allocates.
	AllocatedName string
	// ItemEffect is what a success does to the item "serial" of "drop". That serial is a field, or the AllocatedName.
	// In an operation with the field "contents", it is the effect on each of those.
	ItemEffect ItemEffect
	// Amounts is nil unless a success pays a price. Escrow is the part of an escrow in that payment.
	Amounts *AmountRecord
	Escrow  EscrowFlow
	// Counterparties names the other accounts whose histories have the event of a success. Each is a field with
	// TypeAccount, or "event.allocated", "event.seller", "event.buyer", "event.outbid" or "event.sponsor".
	Counterparties []string

	// Repetition says what a second execution with the same fields does. UnchangedCode is the code, if any, that a
	// SetsValue gets while the value is still set.
	Repetition    Repetition
	UnchangedCode protocol.Code
	// Advice overrides the result of GetAdvice for this operation.
	Advice map[protocol.Code]string

	fields         []*Field
	counterparties []counterparty
}

// GetHelp returns the description of field in this operation.
func (d *Definition) GetHelp(field *Field) string { return cmp.Or(d.FieldHelp[field.Name], field.Help) }

// IsOptional reports whether a user of the wallet or the SDK may omit field.
func (d *Definition) IsOptional(field *Field) bool {
	return slices.Contains(d.Defaults, field.Name) || !slices.Contains(d.Layouts[0].Fields, field.Name) && !field.IsBound
}

// KeyArgument is the relation of an operation's key to the sender's account.
type KeyArgument uint8

// Only a NewKey may come from a new key file.
const (
	NewKey KeyArgument = iota
	ExistingKey
	SignerKey
)

// ItemEffect puts an event into the history of an item. It is empty if the event does not belong there.
type ItemEffect string

// The effects on an item.
const (
	MintsItem   ItemEffect = "mint"
	ChangesItem ItemEffect = "change"
)

// Repetition tells the wallet how to answer a command that equals an unresolved one.
type Repetition uint8

const (
	// PaysAgain is the safe default: a second execution may have a second effect.
	PaysAgain Repetition = iota
	// SucceedsOnce marks an operation that succeeds at most once with the same fields.
	SucceedsOnce
	// SetsValue marks one that only sets a value, which another operation may undo. It is safe to execute twice.
	SetsValue
)
