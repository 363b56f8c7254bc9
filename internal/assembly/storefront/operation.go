package storefront

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
)

func convertOperation(operation market.Operation) *remintv1.Operation {
	message := &remintv1.Operation{Op: operation.Kind.String()}
	setFields(message.ProtoReflect(), market.ListValues(&operation))
	return message
}

// setFields copies values to message, which package bindings has generated from their fields.
func setFields(message protoreflect.Message, values []market.Value) {
	for _, value := range values {
		switch field := message.Descriptor().Fields().ByNumber(protoreflect.FieldNumber(value.APINumber)); field.Kind() {
		case protoreflect.Uint64Kind:
			message.Set(field, protoreflect.ValueOfUint64(*value.GetInteger()))
		case protoreflect.BoolKind:
			message.Set(field, protoreflect.ValueOfBool(!value.IsZero()))
		case protoreflect.StringKind:
			message.Set(field, protoreflect.ValueOfString(string(value.GetBytes())))
		case protoreflect.MessageKind:
			for _, members := range value.ListElements() {
				setFields(message.Mutable(field).List().AppendMutable().Message(), members)
			}
		default:
			message.Set(field, protoreflect.ValueOfBytes(value.GetBytes()))
		}
	}
}
