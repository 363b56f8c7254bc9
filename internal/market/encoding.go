package market

import (
	"bytes"
	"unicode/utf8"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// layoutsByNumber holds copies of the layouts, with preset.Kind set, by the first byte of their prefix.
var layoutsByNumber = func() (index [256][]layout) {
	for _, kind := range ListOperationKinds() {
		for _, l := range definitions[kind].layouts {
			l.preset.Kind = kind
			index[l.prefix[0]] = append(index[l.prefix[0]], l)
		}
	}
	return index
}()

func (o *Operation) getLayout() *layout {
	layouts := o.Kind.getDefinition().layouts
	index := len(layouts) - 1
	for index > 0 && !layouts[index].selects(*o) {
		index--
	}
	return &layouts[index]
}

// GetRequiredRules returns the first version that knows the encoding of o.
func (o Operation) GetRequiredRules() protocol.RulesVersion {
	return max(o.getLayout().rules, protocol.Rules1)
}

// Encode returns the protocol.Transaction.Payload of o.
func (o Operation) Encode() []byte {
	l := o.getLayout()
	c := wire.MakeEncoder(append(make([]byte, 0, 48), l.prefix...))
	o.codeFields(&c, l)
	return c.GetOutput()
}

// DecodeOperation is the inverse of Encode. The result aliases payload, and is an UnknownOperation if no
// layout describes that.
func DecodeOperation(payload []byte) (operation Operation) {
	operation.decodePayload(payload)
	return operation
}

// decodePayload replaces o with the result of DecodeOperation, and returns its layout, or nil if it is unknown.
func (o *Operation) decodePayload(payload []byte) *layout {
	if l := findLayout(payload); l != nil {
		*o = l.preset
		c := wire.MakeDecoder(payload[len(l.prefix):])
		if o.codeFields(&c, l); c.FinishDecoding() == nil {
			return l
		}
	}
	*o = Operation{Kind: UnknownOperation, Payload: payload}
	return nil
}

func findLayout(payload []byte) *layout {
	if len(payload) == 0 {
		return nil
	}
	layouts := layoutsByNumber[payload[0]]
	for index := range layouts {
		if bytes.HasPrefix(payload, layouts[index].prefix) {
			return &layouts[index]
		}
	}
	return nil
}

func (o *Operation) codeFields(c *wire.Codec, l *layout) {
	for _, name := range l.fields {
		switch name {
		case publicKeyField:
			o.PublicKey.Code(c)
		case keyField:
			o.Key.Code(c)
		case metadataField:
			c.Bytes(&o.Metadata, MaxMetadataBytes)
		case sealField:
			c.Bytes(&o.Seal, maxSealBytes)
		case referenceField:
			reference := []byte(o.Reference)
			if c.Bytes(&reference, maxReferenceBytes); !utf8.Valid(reference) {
				c.Reject("reference is not valid UTF-8")
			}
			o.Reference = string(reference)
		case payloadField:
			c.Remainder(&o.Payload, 0)
		default:
			wire.Uint(c, o.findInteger(name))
		}
	}
}

// DescribeTransaction decodes raw for a client, which may be older than the rules that executed it. The
// operation is an UnknownOperation if its payload or its envelope is of a later format.
func DescribeTransaction(chainID protocol.ChainID, raw protocol.RawTransaction) (protocol.CheckedTransaction, Operation) {
	parsed := protocol.ParseTransaction(chainID, raw)
	if parsed.Atomic != nil {
		return parsed, Operation{Kind: Atomic}
	}
	if parsed.Code != protocol.CodeMalformed {
		return parsed, DecodeOperation(parsed.Payload)
	}
	parsed = protocol.ParseLaterTransaction(chainID, raw)
	return parsed, Operation{Kind: UnknownOperation, Payload: parsed.Payload}
}
