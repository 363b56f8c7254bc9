package gateway

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxRequestFields bounds the fields of a request before it is decoded. The quotas count bytes, and
// an empty query of 2 bytes takes about 70 in memory.
const maxRequestFields = 8 * maxRequestItems

// boundedCodec is one of Connect's default codecs with the limit maxRequestFields.
type boundedCodec struct {
	name          string
	countFields   func(data []byte) int
	marshalAppend func(buffer []byte, message proto.Message) ([]byte, error)
	unmarshal     func(data []byte, message proto.Message) error
}

// withBoundedCodecs replaces every default codec of a handler. Each rejects an unknown
// field, because a misspelled account or drop would otherwise select ID 0.
func withBoundedCodecs() connect.HandlerOption {
	options := []connect.HandlerOption{
		connect.WithCodec(&boundedCodec{"proto", countBinaryFields, proto.MarshalOptions{}.MarshalAppend, unmarshalKnownFields}),
	}
	for _, name := range []string{"json", "json; charset=utf-8"} {
		options = append(options, connect.WithCodec(&boundedCodec{
			name, countJSONFields, protojson.MarshalOptions{}.MarshalAppend, protojson.Unmarshal,
		}))
	}
	return connect.WithHandlerOptions(options...)
}

// countBinaryFields counts the top-level fields up to the first malformed one. No request has a
// nested list.
func countBinaryFields(data []byte) (fieldCount int) {
	for ; ; fieldCount++ {
		_, _, byteCount := protowire.ConsumeField(data)
		if byteCount < 0 {
			return fieldCount
		}
		data = data[byteCount:]
	}
}

// countJSONFields counts the separators outside strings.
func countJSONFields(data []byte) int {
	fieldCount, isInString := 1, false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case character == ',' && !isInString:
			fieldCount++
		}
	}
	return fieldCount
}

func unmarshalKnownFields(data []byte, message proto.Message) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	return checkKnownFields(message.ProtoReflect())
}

// checkKnownFields fails if message or a nested one has an unknown field. No request has a map.
func checkKnownFields(message protoreflect.Message) (err error) {
	if unknown := message.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return fmt.Errorf("%s has no field number %d of that wire type", message.Descriptor().FullName(), number)
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for index := 0; index < value.List().Len() && err == nil; index++ {
				err = checkKnownFields(value.List().Get(index).Message())
			}
		default:
			err = checkKnownFields(value.Message())
		}
		return err == nil
	})
	return err
}

// Name implements connect.Codec.
func (c *boundedCodec) Name() string { return c.name }

// Marshal implements connect.Codec.
func (c *boundedCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (c *boundedCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return c.marshalAppend(buffer, message.(proto.Message))
}

// Unmarshal implements connect.Codec.
func (c *boundedCodec) Unmarshal(data []byte, message any) error {
	if fieldCount := c.countFields(data); fieldCount > maxRequestFields {
		return fmt.Errorf("%d fields exceed the limit of %d: send at most %d transactions or queries per request",
			fieldCount, maxRequestFields, maxRequestItems)
	}
	return c.unmarshal(data, message.(proto.Message))
}
