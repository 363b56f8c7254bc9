// Package wire is the canonical binary encoding of signed, stored and transmitted values.
//
// A type describes its layout once, in a Code method that serves both directions. Every value has
// exactly one encoding: the decoder rejects padded integers, other booleans than 0 and 1, and
// trailing bytes. Integers are unsigned LEB128, and lists and byte strings have a length prefix.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"reflect"
	"slices"
)

// A decoded list starts with at most listMemoryFactor times the remaining bytes, and then grows
// listGrowthCount elements ahead of those decoded, so a forged count allocates little.
const (
	listMemoryFactor = 2
	listGrowthCount  = 128
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Coder is a value with a canonical encoding. Code must not modify the value while encoding.
type Coder interface{ Code(c *Codec) }

// Pointer constrains P to a *T that implements Coder.
type Pointer[T any] interface {
	*T
	Coder
}

// Codec encodes to or decodes from a buffer. After the first error, decoding calls do nothing.
type Codec struct {
	buffer   []byte
	decoding bool
	err      error
}

// MakeEncoder returns a Codec that appends to buffer. Unlike Append and Decode, it and MakeDecoder let
// the value stay on the stack.
func MakeEncoder(buffer []byte) Codec { return Codec{buffer: buffer} }

// GetOutput returns the buffer of an encoder.
func (c *Codec) GetOutput() []byte { return c.buffer }

// MakeDecoder returns a Codec that decodes data. The caller ends with FinishDecoding.
func MakeDecoder(data []byte) Codec { return Codec{buffer: data, decoding: true} }

// FinishDecoding returns the first error of a decoder. Trailing bytes are one.
func (c *Codec) FinishDecoding() error {
	if len(c.buffer) > 0 {
		c.Reject("%d trailing bytes", len(c.buffer))
	}
	return c.err
}

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value Coder) []byte {
	c := MakeEncoder(buffer)
	value.Code(&c)
	return c.GetOutput()
}

// Encode returns the encoding of value.
func Encode(value Coder) []byte { return Append(make([]byte, 0, 256), value) }

// Decode fills the zero value from all of data. Decoded byte strings alias data.
func Decode(data []byte, value Coder) error {
	c := MakeDecoder(data)
	value.Code(&c)
	return c.FinishDecoding()
}

// Func adapts a function to Coder.
type Func func(c *Codec)

// Code implements Coder.
func (f Func) Code(c *Codec) { f(c) }

// Reject records a decoding error. It does nothing while encoding.
func (c *Codec) Reject(format string, arguments ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		c.buffer = nil
	}
}

// IsDecoding reports the direction of c.
func (c *Codec) IsDecoding() bool { return c.decoding }

// HasInput reports whether c is decoding and has bytes left.
func (c *Codec) HasInput() bool { return c.decoding && len(c.buffer) > 0 }

func (c *Codec) takeBytes(count int) []byte {
	if count > len(c.buffer) {
		c.Reject("expected %d bytes, found %d", count, len(c.buffer))
		return nil
	}
	taken := c.buffer[:count:count]
	c.buffer = c.buffer[count:]
	return taken
}

// Fixed codes the bytes of an array, without a length prefix.
func (c *Codec) Fixed(array []byte) {
	if c.decoding {
		copy(array, c.takeBytes(len(array)))
	} else {
		c.buffer = append(c.buffer, array...)
	}
}

// Version codes a format version and rejects any other than supported.
func (c *Codec) Version(format string, supported uint8) {
	version := supported
	Uint(c, &version)
	if version != supported {
		c.Reject("%s has version %d, expected %d", format, version, supported)
	}
}

// AddVersion returns a Coder of the version of format, followed by value.
func AddVersion(format string, supported uint8, value Coder) Coder {
	return Func(func(c *Codec) {
		c.Version(format, supported)
		value.Code(c)
	})
}

// Uint codes a non-negative integer and rejects one that overflows T.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	if len(c.buffer) > 0 && c.buffer[0] < 0x80 {
		*value, c.buffer = T(c.buffer[0]), c.buffer[1:]
		return
	}
	decoded, size := binary.Uvarint(c.buffer)
	switch {
	case size <= 0 || size != (bits.Len64(decoded|1)+6)/7:
		c.Reject("truncated or non-canonical integer")
	case uint64(T(decoded)) != decoded || T(decoded) < 0:
		c.Reject("integer %d overflows %T", decoded, *value)
	default:
		c.buffer = c.buffer[size:]
		*value = T(decoded)
	}
}

// Bool codes a boolean.
func (c *Codec) Bool(value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	Uint(c, &number)
	if number > 1 {
		c.Reject("boolean is %d, expected 0 or 1", number)
	} else if c.decoding {
		*value = number == 1
	}
}

// Marker codes the bytes of marker if isPresent, and nothing otherwise. It returns whether the encoding has it.
// Whatever may follow an absent marker must not start with it.
func (c *Codec) Marker(marker string, isPresent bool) bool {
	if c.decoding {
		isPresent = len(c.buffer) >= len(marker) && string(c.buffer[:len(marker)]) == marker
	}
	if isPresent {
		c.Fixed([]byte(marker))
	}
	return isPresent
}

// codeLength codes a length. Each element takes at least one byte, which bounds a decoded length.
func (c *Codec) codeLength(length, maxLength int) int {
	Uint(c, &length)
	if c.decoding && length > min(maxLength, len(c.buffer)) {
		c.Reject("length %d exceeds the limit %d or the %d remaining bytes", length, maxLength, len(c.buffer))
		return 0
	}
	return length
}

// Bytes codes a byte string of at most maxLength bytes. An empty one decodes to nil.
func (c *Codec) Bytes(value *[]byte, maxLength int) {
	length := c.codeLength(len(*value), maxLength)
	if !c.decoding {
		c.buffer = append(c.buffer, *value...)
	} else if length > 0 {
		*value = c.takeBytes(length)
	}
}

// Remainder codes, without a length prefix, all but the last suffixLength bytes. An empty string decodes to nil.
func (c *Codec) Remainder(value *[]byte, suffixLength int) {
	if !c.decoding {
		c.buffer = append(c.buffer, *value...)
	} else if length := len(c.buffer) - suffixLength; length > 0 {
		*value = c.takeBytes(length)
	}
}

// ListFunc codes at most maxCount elements with codeElement. An empty list decodes to nil.
func ListFunc[T any](c *Codec, list *[]T, maxCount int, codeElement func(c *Codec, element *T)) {
	count := c.codeLength(len(*list), maxCount)
	if c.decoding && count > listGrowthCount {
		*list = slices.Grow(*list, min(count, listMemoryFactor*len(c.buffer)/max(int(reflect.TypeFor[T]().Size()), 1)))
	}
	for index := 0; index < count && c.err == nil; index++ {
		if c.decoding {
			*list = slices.Grow(*list, min(count-index, listGrowthCount))[:index+1]
		}
		codeElement(c, &(*list)[index])
	}
}

// List codes at most maxCount elements.
func List[T any, P Pointer[T]](c *Codec, list *[]T, maxCount int) {
	ListFunc(c, list, maxCount, func(c *Codec, element *T) { P(element).Code(c) })
}

// Optional codes a pointer that may be nil.
func Optional[T any, P Pointer[T]](c *Codec, value **T) {
	present := *value != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.decoding {
		*value = new(T)
	}
	P(*value).Code(c)
}
