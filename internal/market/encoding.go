package market

import (
	"bytes"
	"unsafe"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// layoutsByNumber holds the layouts by the first byte of their prefix.
var layoutsByNumber [256][]*Layout

func (o *Operation) getLayout() *Layout {
	return selectLayout(GetDefinition(o.Kind).Layouts, unsafe.Pointer(o))
}

// GetRequiredRules returns the first version that knows the encoding of o.
func (o Operation) GetRequiredRules() protocol.RulesVersion {
	return max(o.getLayout().Rules, protocol.Rules1)
}

// Encode returns the protocol.Transaction.Payload of o.
func (o Operation) Encode() []byte {
	if GetDefinition(o.Kind) == &unknownDefinition {
		return append([]byte{}, o.Payload...)
	}
	l := o.getLayout()
	c := wire.MakeEncoder(append(make([]byte, 0, 48), l.Prefix...))
	l.code(&c, unsafe.Pointer(&o))
	return c.GetOutput()
}

// DecodeOperation is the inverse of Encode. The result aliases payload, and is an UnknownOperation if no
// layout describes that.
func DecodeOperation(payload []byte) (operation Operation) {
	operation.decodePayload(payload)
	return operation
}

// decodePayload replaces o with the result of DecodeOperation, and returns its layout, or nil if it is unknown.
func (o *Operation) decodePayload(payload []byte) *Layout {
	if l := findLayout(payload); l != nil {
		*o = Operation{Kind: l.kind}
		c := wire.MakeDecoder(payload[len(l.Prefix):])
		if l.code(&c, unsafe.Pointer(o)); c.FinishDecoding() == nil {
			return l
		}
	}
	*o = Operation{Kind: UnknownOperation, Payload: payload}
	return nil
}

func findLayout(payload []byte) *Layout {
	if len(payload) == 0 {
		return nil
	}
	for _, l := range layoutsByNumber[payload[0]] {
		if bytes.HasPrefix(payload, l.Prefix) {
			return l
		}
	}
	return nil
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
