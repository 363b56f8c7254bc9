package market

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
)

const (
	// MaxMetadataBytes bounds the metadata of a drop.
	MaxMetadataBytes  = 512
	maxReferenceBytes = 128
	// maxSealBytes admits a seal with the longest bitmaps.
	maxSealBytes = 800
)

// The names of the fields that are not integers.
const (
	publicKeyField = "public_key"
	keyField       = "key"
	metadataField  = "metadata"
	referenceField = "reference"
	sealField      = "seal"
	payloadField   = "payload"
)

// Operation is the action of a transaction. Only the fields of its layout are encoded.
type Operation struct {
	Kind OperationKind
	// HasMaxPrice makes a BuyDrop fail above MaxPrice. With it, HasCreator makes a BuyDrop fail
	// unless Creator has created the drop.
	HasMaxPrice, HasCreator, HasCosigner   bool
	Creator                                uint64
	To, Amount, Drop, Serial               uint64
	Price, MaxPrice                        uint64
	Supply, Limit, RoyaltyBps, StartTimeMs uint64
	// PublicKey is the new key of CreateAccount and RotateKey.
	PublicKey eddsa.PublicKey
	// Key is the key that another operation on keys names. DelayMs is the delay of SetRecovery.
	Key     protocol.AccountKey
	DelayMs uint64
	// Metadata is the description of CreateDrop.
	Metadata []byte
	// With HasCosigner, a CreateDrop or CreateRaffle requires the signature of Cosigner on each purchase or entry.
	Cosigner, EndTimeMs, Entry uint64
	// Permissions and DailyLimit encode the KeyLimits of AddLimitedKey, with EndTimeMs.
	Permissions, DailyLimit, Threshold uint64
	// Seal is the encoded protocol.Seal of DrawRaffle.
	Seal []byte
	// Reference identifies the payment of Issue and Redeem outside the ledger.
	Reference string
	// Payload is the encoding of an UnknownOperation.
	Payload []byte
}

// MakeOperation returns an operation of kind whose fields are zero. It has the last layout for whose last
// field isPresent returns true, or else the first.
func MakeOperation(kind OperationKind, isPresent func(fieldName string) bool) (o Operation) {
	for _, extended := range kind.getDefinition().layouts[1:] {
		if isPresent(extended.fields[len(extended.fields)-1]) {
			o = extended.preset
		}
	}
	o.Kind = kind
	return o
}

// findInteger returns the integer field with name, or nil.
func (o *Operation) findInteger(name string) *uint64 {
	switch name {
	case "to":
		return &o.To
	case "delay_ms":
		return &o.DelayMs
	case "amount":
		return &o.Amount
	case "drop":
		return &o.Drop
	case "serial":
		return &o.Serial
	case "price":
		return &o.Price
	case "max_price":
		return &o.MaxPrice
	case "supply":
		return &o.Supply
	case "limit":
		return &o.Limit
	case "royalty_bps":
		return &o.RoyaltyBps
	case "start_time_ms":
		return &o.StartTimeMs
	case "cosigner":
		return &o.Cosigner
	case "end_time_ms":
		return &o.EndTimeMs
	case "entry":
		return &o.Entry
	case "creator":
		return &o.Creator
	case "permissions":
		return &o.Permissions
	case "daily_limit":
		return &o.DailyLimit
	case "threshold":
		return &o.Threshold
	}
	return nil
}

// Validate returns an error if the encoding of o would be malformed or omit a field that is set, or if a value is
// almost certainly a mistake.
func (o *Operation) Validate() error {
	switch {
	case !o.Kind.IsDefined():
		return fmt.Errorf("operation has unknown Kind=%d", o.Kind)
	case len(o.Metadata) > MaxMetadataBytes:
		return fmt.Errorf("metadata has %d bytes, expected at most %d", len(o.Metadata), MaxMetadataBytes)
	case len(o.Seal) > maxSealBytes:
		return fmt.Errorf("seal has %d bytes, expected at most %d", len(o.Seal), maxSealBytes)
	}
	return cmp.Or(ValidateReference(o.Reference), o.checkMistakes(), o.checkOmittedFields())
}

// ValidateReference returns an error if no payment can have reference.
func ValidateReference(reference string) error {
	if len(reference) > maxReferenceBytes || !utf8.ValidString(reference) {
		return fmt.Errorf("reference has %d bytes, expected valid UTF-8 of at most %d", len(reference), maxReferenceBytes)
	}
	return nil
}

// allFieldNames holds each field of each layout once.
var allFieldNames = func() (names []string) {
	for _, kind := range ListOperationKinds() {
		for _, l := range kind.getDefinition().layouts {
			names = append(names, l.fields...)
		}
	}
	slices.Sort(names)
	return append(slices.Compact(names), payloadField)
}()

// checkOmittedFields returns an error for a field that is set, but that the layout of o lacks.
func (o *Operation) checkOmittedFields() error {
	for _, name := range allFieldNames {
		if !o.isFieldSet(name) || o.hasField(name) {
			continue
		}
		if layouts := o.Kind.getDefinition().layouts; slices.Contains(layouts[len(layouts)-1].fields, name) {
			return fmt.Errorf("%s would ignore %s, because HasMaxPrice=%t, HasCreator=%t and HasCosigner=%t: "+
				"use the operation's constructor", o.Kind, name, o.HasMaxPrice, o.HasCreator, o.HasCosigner)
		}
		return fmt.Errorf("%s has no field %s, so it would ignore its value", o.Kind, name)
	}
	return nil
}

// isFieldSet reports whether the field with name has an effect in a layout that includes it.
func (o *Operation) isFieldSet(name string) bool {
	switch name {
	case publicKeyField:
		return o.PublicKey != eddsa.PublicKey{}
	case keyField:
		return o.Key != protocol.AccountKey{}
	case metadataField:
		return len(o.Metadata) > 0
	case referenceField:
		return o.Reference != ""
	case sealField:
		return len(o.Seal) > 0
	case payloadField:
		return len(o.Payload) > 0
	case "max_price":
		return (o.HasMaxPrice || o.MaxPrice != 0) && o.MaxPrice != math.MaxUint64
	case "creator":
		return o.HasCreator || o.Creator != 0
	case "cosigner":
		return o.HasCosigner || o.Cosigner != 0
	}
	return *o.findInteger(name) != 0
}

// IsUnknown reports whether this version cannot decode o. Only Payload is then set.
func (o Operation) IsUnknown() bool { return o.Kind == UnknownOperation }

// HasPublicKey reports whether the layout of o has PublicKey.
func (o *Operation) HasPublicKey() bool { return o.hasField(publicKeyField) }

// HasKey reports whether the layout of o has Key.
func (o *Operation) HasKey() bool { return o.hasField(keyField) }

// HasMetadata reports whether the layout of o has Metadata.
func (o *Operation) HasMetadata() bool { return o.hasField(metadataField) }

// HasReference reports whether the layout of o has Reference.
func (o *Operation) HasReference() bool { return o.hasField(referenceField) }

// HasSeal reports whether the layout of o has Seal.
func (o *Operation) HasSeal() bool { return o.hasField(sealField) }

func (o *Operation) hasField(name string) bool { return slices.Contains(o.getLayout().fields, name) }

// VisitFields calls visit with the JSON name and address of each integer field of o's layout, in
// encoding order.
func (o *Operation) VisitFields(visit func(name string, value *uint64)) {
	for _, name := range o.getLayout().fields {
		if value := o.findInteger(name); value != nil {
			visit(name, value)
		}
	}
}

// AppendJSONFields appends "op" and the fields of o as members of a JSON object, without braces.
// Metadata is written as text, in which invalid UTF-8 is replaced.
func (o *Operation) AppendJSONFields(buffer []byte) []byte {
	buffer = append(append(append(buffer, `"op":"`...), o.Kind.String()...), '"')
	for _, name := range o.getLayout().fields {
		if name == metadataField && len(o.Metadata) == 0 {
			continue
		}
		buffer = append(append(append(buffer, `,"`...), name...), `":`...)
		switch name {
		case publicKeyField:
			buffer = appendHexString(buffer, o.PublicKey[:])
		case keyField:
			buffer = appendHexString(buffer, o.Key.Bytes())
		case payloadField:
			buffer = appendHexString(buffer, o.Payload)
		case metadataField:
			buffer = appendJSONString(buffer, string(o.Metadata))
		case referenceField:
			buffer = appendJSONString(buffer, o.Reference)
		case sealField:
			buffer = appendHexString(buffer, o.Seal)
		default:
			buffer = strconv.AppendUint(buffer, *o.findInteger(name), 10)
		}
	}
	return buffer
}

func appendHexString(buffer, data []byte) []byte {
	return append(hex.AppendEncode(append(buffer, '"'), data), '"')
}

func appendJSONString(buffer []byte, text string) []byte {
	encoded, _ := json.Marshal(text) // Encoding a string cannot fail.
	return append(buffer, encoded...)
}
