package market

import (
	"cmp"
	"fmt"
	"slices"
	"unicode/utf8"
	"unsafe"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
)

// MaxMetadataBytes bounds the metadata of a drop.
const MaxMetadataBytes = 512

// Operation is the action of a transaction. Only the fields of its layout are encoded. The tags are the one declaration
// of each field: see Field.
type Operation struct {
	Kind OperationKind
	// HasMaxPrice makes a BuyDrop fail above MaxPrice. With it, HasCreator makes a BuyDrop fail unless Creator has created
	// the drop. With HasCosigner, a CreateDrop or CreateRaffle requires the signature of Cosigner on each purchase or entry.
	HasMaxPrice, HasCreator, HasCosigner bool
	// HasSerial makes a MakeOffer one for the item Serial, instead of any item of its drop.
	HasSerial bool

	Creator     uint64 `api:"14" type:"account" help:"the account that must have created the drop (default: any)"`
	To          uint64 `api:"2" type:"account" help:"the recipient's account"`
	Amount      uint64 `api:"3" type:"integer" help:"the funds to move"`
	Drop        uint64 `api:"4" type:"drop" help:"the drop's ID"`
	Serial      uint64 `api:"5" type:"serial" help:"the item's serial in its drop"`
	Price       uint64 `api:"6" type:"integer" help:"the price of one item"`
	MaxPrice    uint64 `api:"7" type:"integer" bound:"true" help:"the highest price to accept"`
	Supply      uint64 `api:"8" type:"integer" help:"the number of items"`
	Limit       uint64 `api:"9" type:"integer" help:"the purchases per account (default: no limit)"`
	RoyaltyBps  uint64 `api:"10" type:"integer" help:"the creator's share of each resale, in units of 0.01%"`
	StartTimeMs uint64 `api:"11" type:"time" help:"the Unix time in milliseconds from which the drop sells"`

	PublicKey eddsa.PublicKey     `api:"12" type:"public_key" help:"the new Ed25519 key"`
	Key       protocol.AccountKey `api:"20" type:"key" help:"an Ed25519 key of 32 bytes, or a passkey of 33"`

	DelayMs     uint64 `api:"21" type:"duration" help:"the time in milliseconds for which the owner can cancel a recovery, such as 259200000 for 3 days"`
	Metadata    []byte `api:"13" type:"text" max:"512" help:"the drop's description"`
	Cosigner    uint64 `api:"30" type:"account" help:"the account that must sponsor each purchase or entry (default: none)"`
	EndTimeMs   uint64 `api:"31" type:"time" help:"the Unix time in milliseconds at which the entries end, or the order or the key expires"`
	Entry       uint64 `api:"32" type:"integer" help:"the entry's index in its raffle"`
	Permissions uint64 `api:"40" type:"permissions" help:"what the key may sign: sponsor and names of operations"`
	DailyLimit  uint64 `api:"41" type:"integer" help:"the most that the key's fees, amounts and maximum prices add up to in a UTC day"`
	Threshold   uint64 `api:"42" type:"integer" help:"the number of unlimited keys that must sign, from 1 to 4"`

	// HasSlots makes a drop of packs, and HasPack an edition of one.
	HasSlots, HasPack bool

	Slots      uint64     `api:"50" type:"integer" help:"make each item a pack of this many items, from 1 to 8, after creating its editions"`
	Pack       uint64     `api:"51" type:"drop" help:"make the drop an edition, whose items come only from the packs of this future drop"`
	Odds       []Odds     `api:"52" type:"list" max:"8" help:"the edition's weight in each slot that can draw it"`
	Opening    uint64     `api:"53" type:"integer" help:"the opening's index in its drop"`
	OpenHeight uint64     `api:"54" type:"integer" help:"the height at which the pack was opened"`
	Contents   []PackItem `api:"55" type:"list" max:"8" help:"the item in each slot of the pack"`

	// The bound of Seal admits a protocol.Seal with the longest bitmaps.
	Seal      []byte `api:"33" type:"bytes" max:"800" help:"the encoded seal of the height that closed the raffle"`
	Reference string `api:"34" type:"reference" max:"128" help:"the payment's unique ID"`

	AcceptTerms bool `api:"70" type:"boolean" help:"buy although the drop has an authority, royalty payees, a minimum royalty or is sale-only"`

	Buyer       uint64 `api:"60" type:"account" help:"the account that made the offer"`
	Offer       uint64 `api:"61" type:"integer" help:"the offer's ID among those of its buyer"`
	MinPrice    uint64 `api:"62" type:"integer" help:"the lowest price to accept"`
	ExtensionMs uint64 `api:"63" type:"duration" help:"the least time in milliseconds from a bid to the end of the auction, at most 1 day (default: none)"`

	// The first three flags add their field to the Terms of a new drop. With HasLostKey, a FinishRecovery replaces only that key.
	HasAuthority, HasPresalePrice, HasSet, HasLostKey bool

	SaleOnly bool `api:"71" type:"boolean" help:"forbid gifts of the items, unless the creator or the authority sends or sponsors them"`
	// The bound of RoyaltyPayees exceeds MaxRoyaltyPayees, so that a list that is too long gets a failure code.
	RoyaltyPayees      []RoyaltyPayee      `api:"72" type:"list" max:"32" help:"up to 8 accounts that divide each royalty, with bps that sum to 10000"`
	MinRoyalty         uint64              `api:"73" type:"integer" help:"the least royalty of a resale, and so its least price"`
	Authority          uint64              `api:"74" type:"account" help:"the account that may freeze and move every item (default: none, for good)"`
	PresalePrice       uint64              `api:"75" type:"integer" help:"the price for the allow list, until the start time (default: no presale)"`
	PresaleStartTimeMs uint64              `api:"76" type:"time" help:"the Unix time in milliseconds from which the allow list can buy"`
	Set                uint64              `api:"77" type:"integer" help:"the ID of the set that the drop belongs to: an unused one, or one of the creator's"`
	Owner              uint64              `api:"78" type:"account" help:"the account whose funds are held"`
	LostKey            protocol.AccountKey `api:"79" type:"key" help:"the one key to replace, which keeps the other keys and the threshold (default: all keys)"`

	// Payload is the encoding of an UnknownOperation.
	Payload []byte
}

var maxReferenceBytes = GetField("reference").MaxLength

// MakeOperation returns an operation of kind whose fields are zero, with the flags of SelectFields.
func MakeOperation(kind OperationKind, isPresent func(fieldName string) bool) Operation {
	o := Operation{Kind: kind}
	SelectFields(&o, isPresent)
	return o
}

// SelectFields sets the flags of the optional fields of o for which isPresent returns true. If such a field is the last
// of a layout, it also sets the flags of the fields before it.
func SelectFields(o *Operation, isPresent func(fieldName string) bool) {
	layouts := GetDefinition(o.Kind).Layouts
	for index := range layouts {
		added := layouts[index].addedFields
		for _, field := range added {
			if isPresent(added[len(added)-1].Name) {
				Value{field, unsafe.Pointer(o)}.setFlag(true)
			}
		}
		for _, option := range layouts[index].options {
			if isPresent(option.Name) {
				Value{option, unsafe.Pointer(o)}.setFlag(true)
			}
		}
	}
}

// ListAllValues returns the values that any layout of the kind of o has.
func ListAllValues(o *Operation) []Value {
	fields := GetDefinition(o.Kind).fields
	values := make([]Value, len(fields))
	for index, field := range fields {
		values[index] = Value{field, unsafe.Pointer(o)}
	}
	return values
}

// Validate returns an error if the encoding of o would be malformed or omit a field that is set, or if a value is
// almost certainly a mistake.
func (o *Operation) Validate() (err error) {
	if !o.Kind.IsDefined() {
		return fmt.Errorf("operation has unknown Kind=%d", o.Kind)
	}
	var omitted *Field
	l := o.getLayout()
	for _, field := range operationFields {
		if value := (Value{field, unsafe.Pointer(o)}); value.hasEffect() {
			if err = cmp.Or(err, value.validate()); !l.hasValue(value) {
				omitted = cmp.Or(omitted, field)
			}
		}
	}
	return cmp.Or(err, o.checkNewKey(), o.checkPermissions(), o.explainOmittedField(omitted))
}

// ValidateReference returns an error if no payment can have reference.
func ValidateReference(reference string) error {
	if len(reference) > maxReferenceBytes || !utf8.ValidString(reference) {
		return fmt.Errorf("reference has %d bytes, expected valid UTF-8 of at most %d", len(reference), maxReferenceBytes)
	}
	return nil
}

// explainOmittedField returns an error for field, which is set although the layout of o lacks it. It may be nil.
func (o *Operation) explainOmittedField(field *Field) error {
	switch {
	case field == nil && len(o.Payload) > 0:
		return fmt.Errorf("%s has no field payload, so it would ignore its value", o.Kind)
	case field == nil:
		return nil
	case slices.Contains(GetDefinition(o.Kind).fields, field):
		return fmt.Errorf("%s would ignore %s, because Has%s or the flag of an earlier field is false: "+
			"use the operation's constructor", o.Kind, field.Name, field.GoName)
	}
	return fmt.Errorf("%s has no field %s, so it would ignore its value", o.Kind, field.Name)
}

// IsUnknown reports whether this version cannot decode o. Only Payload is then set.
func (o Operation) IsUnknown() bool { return o.Kind == UnknownOperation }

// HasPublicKey reports whether the layout of o has PublicKey.
func (o *Operation) HasPublicKey() bool { return o.hasField("public_key") }

// HasKey reports whether the layout of o has Key.
func (o *Operation) HasKey() bool { return o.hasField("key") }

// HasMetadata reports whether the layout of o has Metadata.
func (o *Operation) HasMetadata() bool { return o.hasField("metadata") }

// HasReference reports whether the layout of o has Reference.
func (o *Operation) HasReference() bool { return o.hasField("reference") }

// HasSeal reports whether the layout of o has Seal.
func (o *Operation) HasSeal() bool { return o.hasField("seal") }

// hasField reports whether the encoding of o has the field with name.
func (o *Operation) hasField(name string) (found bool) {
	o.getLayout().visitValues(unsafe.Pointer(o), func(field *Field) { found = found || field.Name == name })
	return found
}

// VisitFields calls visit with the JSON name and address of each integer field of o's layout, in
// encoding order.
func (o *Operation) VisitFields(visit func(name string, value *uint64)) {
	o.getLayout().visitValues(unsafe.Pointer(o), func(field *Field) {
		if field.isInteger {
			visit(field.Name, getMember[uint64](unsafe.Pointer(o), field.offset))
		}
	})
}

// AppendJSONFields appends "op" and the fields of o as members of a JSON object, without braces.
// Metadata is written as text, in which invalid UTF-8 is replaced.
func (o *Operation) AppendJSONFields(buffer []byte) []byte {
	buffer = append(append(append(buffer, `"op":"`...), o.Kind.String()...), '"')
	o.getLayout().visitValues(unsafe.Pointer(o), func(field *Field) {
		if value := (Value{field, unsafe.Pointer(o)}); field.isInteger || field.Type != TypeText || !value.IsZero() {
			buffer = value.appendJSONMember(append(buffer, ','))
		}
	})
	if GetDefinition(o.Kind) == &unknownDefinition {
		buffer = appendHexString(append(buffer, `,"payload":`...), o.Payload)
	}
	return buffer
}
