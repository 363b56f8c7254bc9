package market

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"unicode/utf8"
	"unsafe"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Value is a Field of one Operation, or of one element of a list.
type Value struct {
	*Field
	base unsafe.Pointer
}

// ListValues returns the values that the encoding of o has, in its order.
func ListValues(o *Operation) (values []Value) {
	o.getLayout().visitValues(unsafe.Pointer(o), func(field *Field) { values = append(values, Value{field, unsafe.Pointer(o)}) })
	return values
}

// IsEncoded reports whether the encoding of o has v, which is one of its values.
func (v Value) IsEncoded(o *Operation) bool { return o.getLayout().hasValue(v) }

// GetInteger returns the address of v if it is a uint64, and otherwise nil.
func (v Value) GetInteger() *uint64 {
	if !v.isInteger {
		return nil
	}
	return getMember[uint64](v.base, v.offset)
}

// GetBytes returns the content of a key, a text, a reference or a TypeBytes, and otherwise nil.
func (v Value) GetBytes() []byte {
	switch v.Type {
	case TypePublicKey:
		return getMember[eddsa.PublicKey](v.base, v.offset)[:]
	case TypeKey:
		return getMember[protocol.AccountKey](v.base, v.offset).Bytes()
	case TypeText, TypeBytes:
		return *getMember[[]byte](v.base, v.offset)
	case TypeReference:
		return []byte(*getMember[string](v.base, v.offset))
	}
	return nil
}

// getLength returns the number of bytes or elements, or 0 if the size of v is fixed. All slices have one header layout.
func (v Value) getLength() int {
	switch v.Type {
	case TypeText, TypeBytes, TypeList:
		return len(*getMember[[]byte](v.base, v.offset))
	case TypeReference:
		return len(*getMember[string](v.base, v.offset))
	}
	return 0
}

// IsZero reports whether v is 0, false or empty.
func (v Value) IsZero() bool {
	switch {
	case v.isInteger:
		return *v.GetInteger() == 0
	case v.Type == TypeBoolean:
		return !*getMember[bool](v.base, v.offset)
	case v.Type == TypePublicKey:
		return *getMember[eddsa.PublicKey](v.base, v.offset) == eddsa.PublicKey{}
	case v.Type == TypeKey:
		return *getMember[protocol.AccountKey](v.base, v.offset) == protocol.AccountKey{}
	}
	return v.getLength() == 0
}

// isPresent reports whether v, which is optional, belongs into the encoding.
func (v Value) isPresent() bool {
	if v.HasFlag {
		return *getMember[bool](v.base, v.flagOffset)
	}
	return !v.IsZero()
}

func (v Value) setFlag(isPresent bool) {
	if v.HasFlag {
		*getMember[bool](v.base, v.flagOffset) = isPresent
	}
}

// hasEffect reports whether an encoding with v means something else than one without it.
func (v Value) hasEffect() bool {
	return (v.isPresent() || !v.IsZero()) && (!v.IsBound || *v.GetInteger() != math.MaxUint64)
}

// ListElements returns the members of each element of a TypeList.
func (v Value) ListElements() (elements [][]Value) {
	for index := range v.getLength() {
		first := unsafe.Pointer(unsafe.SliceData(*getMember[[]byte](v.base, v.offset)))
		members := make([]Value, len(v.Members))
		for offset, member := range v.Members {
			members[offset] = Value{member, unsafe.Add(first, uintptr(index)*v.GoType.Elem().Size())}
		}
		elements = append(elements, members)
	}
	return elements
}

// resetList replaces a TypeList with count zero elements.
func (v Value) resetList(count int) {
	var header []byte
	if count > 0 {
		header = unsafe.Slice((*byte)(reflect.MakeSlice(v.GoType, count, count).UnsafePointer()), count)
	}
	*getMember[[]byte](v.base, v.offset) = header
}

func (v Value) code(c *wire.Codec) {
	if v.isInteger {
		wire.Uint(c, getMember[uint64](v.base, v.offset))
		return
	}
	switch v.Type {
	case TypeBoolean:
		c.Bool(getMember[bool](v.base, v.offset))
	case TypePublicKey:
		getMember[eddsa.PublicKey](v.base, v.offset).Code(c)
	case TypeKey:
		getMember[protocol.AccountKey](v.base, v.offset).Code(c)
	case TypeText, TypeBytes:
		c.Bytes(getMember[[]byte](v.base, v.offset), v.MaxLength)
	case TypeReference:
		text := v.GetBytes()
		if c.Bytes(&text, v.MaxLength); !utf8.Valid(text) {
			c.Reject("reference is not valid UTF-8")
		}
		*getMember[string](v.base, v.offset) = string(text)
	case TypeList:
		v.codeList(c)
	}
}

func (v Value) codeList(c *wire.Codec) {
	count := v.getLength()
	if wire.Uint(c, &count); count != v.getLength() {
		if count > v.MaxLength {
			c.Reject("list has %d elements, expected at most %d", count, v.MaxLength)
			return
		}
		v.resetList(count)
	}
	for _, members := range v.ListElements() {
		for _, member := range members {
			member.code(c)
		}
	}
}

// AppendJSON appends v as a JSON value. Invalid UTF-8 in a text is replaced.
func (v Value) AppendJSON(buffer []byte) []byte {
	switch {
	case v.isInteger:
		return strconv.AppendUint(buffer, *v.GetInteger(), 10)
	case v.Type == TypeBoolean:
		return strconv.AppendBool(buffer, !v.IsZero())
	case v.Type == TypeText || v.Type == TypeReference:
		encoded, _ := json.Marshal(string(v.GetBytes())) // Encoding a string cannot fail.
		return append(buffer, encoded...)
	case v.Type != TypeList:
		return appendHexString(buffer, v.GetBytes())
	}
	buffer = append(buffer, '[')
	for index, members := range v.ListElements() {
		buffer = append(buffer, ","[:min(index, 1)]...)
		for offset, member := range members {
			buffer = member.appendJSONMember(append(buffer, "{,"[min(offset, 1)]))
		}
		buffer = append(buffer, '}')
	}
	return append(buffer, ']')
}

func (v Value) appendJSONMember(buffer []byte) []byte {
	return v.AppendJSON(append(append(append(buffer, '"'), v.Name...), `":`...))
}

func appendHexString(buffer, data []byte) []byte {
	return append(hex.AppendEncode(append(buffer, '"'), data), '"')
}

// ParseJSON is the inverse of AppendJSON. If data is invalid or empty, it returns a description of what it expected.
func (v Value) ParseJSON(data []byte) (expected string) {
	var err error
	switch {
	case v.isInteger:
		if *v.GetInteger(), err = strconv.ParseUint(string(data), 10, 64); err != nil {
			return "an unsigned 64-bit integer"
		}
		return ""
	case v.Type == TypeBoolean:
		if *getMember[bool](v.base, v.offset) = string(data) == "true"; v.IsZero() && string(data) != "false" {
			return "true or false"
		}
		return ""
	case v.Type == TypeList:
		return v.parseList(data)
	}
	var text string
	if json.Unmarshal(data, &text) != nil || !utf8.Valid(data) {
		return "a string in UTF-8"
	}
	return v.SetText(text)
}

// SetText is ParseJSON for the content of a string.
func (v Value) SetText(text string) (expected string) {
	var err error
	switch v.Type {
	case TypePublicKey:
		err, expected = getMember[eddsa.PublicKey](v.base, v.offset).UnmarshalText([]byte(text)), "64 hexadecimal digits"
	case TypeKey:
		err = getMember[protocol.AccountKey](v.base, v.offset).UnmarshalText([]byte(text))
		expected = "64 hexadecimal digits, or the 66 of a passkey"
	case TypeBytes:
		*getMember[[]byte](v.base, v.offset), err = hex.DecodeString(text)
		expected = "hexadecimal digits"
	case TypeText:
		*getMember[[]byte](v.base, v.offset) = []byte(text)
	case TypeReference:
		*getMember[string](v.base, v.offset) = text
	}
	if err == nil {
		return ""
	}
	return expected
}

func (v Value) parseList(data []byte) (expected string) {
	var names []string
	for _, member := range v.Members {
		names = append(names, member.Name)
	}
	var objects []map[string]json.RawMessage
	isValid := fileio.DecodeJSON(v.Name, data, &objects) == nil && objects != nil && len(objects) <= v.MaxLength
	for _, object := range objects {
		isValid = isValid && len(object) == len(names)
	}
	if !isValid {
		return fmt.Sprintf("a JSON array of at most %d objects with exactly the members %q", v.MaxLength, names)
	}
	v.resetList(len(objects))
	for index, members := range v.ListElements() {
		for _, member := range members {
			if memberExpected := member.ParseJSON(objects[index][member.Name]); memberExpected != "" {
				expected = cmp.Or(expected, fmt.Sprintf("%s as %s of element %d", memberExpected, member.Name, index))
			}
		}
	}
	return expected
}
