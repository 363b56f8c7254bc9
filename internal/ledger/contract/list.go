package contract

import (
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/ledger/state"
)

// MakeListElementKey returns the key of the element with index in the append-only list at the key list, whose sub-id is 0.
// The record of element 0 is the length of the list and then the element, and that of any other only the element.
func MakeListElementKey(list state.Key, index uint64) state.Key {
	binary.BigEndian.PutUint64(list[10:], index)
	return list
}

// EncodeListElement returns the record of the element with index in a list of length elements.
func EncodeListElement(element, index, length uint64) []byte {
	if index > 0 {
		return EncodeCounter(element)
	}
	return binary.BigEndian.AppendUint64(EncodeCounter(length), element)
}

// DecodeListElement is the inverse of EncodeListElement. length is 0 unless index is.
func DecodeListElement(value []byte, index uint64) (element, length uint64, err error) {
	if index > 0 {
		element, err = DecodeCounter(value)
		return element, 0, err
	}
	if len(value) != 2*CounterBytes {
		return 0, 0, fmt.Errorf("%w: the first element of a list has %d bytes, expected %d", ErrInvalidRecord, len(value), 2*CounterBytes)
	}
	return GetCounter(value[CounterBytes:]), GetCounter(value), nil
}

// AppendListElement appends element to the list at the key list. set takes ownership of the value.
func AppendListElement(get func(state.Key) []byte, set func(state.Key, []byte), list state.Key, element uint64) {
	// An invalid record, which only a forged state has, is an empty list.
	first, length, _ := DecodeListElement(get(list), 0)
	set(MakeListElementKey(list, length), EncodeListElement(element, length, length+1))
	if length > 0 {
		set(list, EncodeListElement(first, 0, length+1))
	}
}
