package market

import (
	"encoding/hex"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
)

// MaxMetadataBytes bounds the metadata of a drop.
const MaxMetadataBytes = 512

// The names of the fields that are not integers.
const (
	publicKeyField = "public_key"
	keyField       = "key"
	metadataField  = "metadata"
	payloadField   = "payload"
)

// Operation is the action of a transaction. Only the fields of its layout are encoded.
type Operation struct {
	Kind OperationKind
	// HasMaxPrice makes a BuyDrop fail above MaxPrice. With it, HasCreator makes a BuyDrop fail
	// unless Creator has created the drop.
	HasMaxPrice, HasCreator                bool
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
	// Payload is the encoding of an UnknownOperation.
	Payload []byte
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
	case "creator":
		return &o.Creator
	}
	return nil
}

// IsUnknown reports whether this version cannot decode o. Only Payload is then set.
func (o Operation) IsUnknown() bool { return o.Kind == UnknownOperation }

// HasPublicKey reports whether the layout of o has PublicKey.
func (o *Operation) HasPublicKey() bool { return o.hasField(publicKeyField) }

// HasKey reports whether the layout of o has Key.
func (o *Operation) HasKey() bool { return o.hasField(keyField) }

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
			text, _ := json.Marshal(string(o.Metadata)) // Encoding a string cannot fail.
			buffer = append(buffer, text...)
		default:
			buffer = strconv.AppendUint(buffer, *o.findInteger(name), 10)
		}
	}
	return buffer
}

func appendHexString(buffer, data []byte) []byte {
	return append(hex.AppendEncode(append(buffer, '"'), data), '"')
}
