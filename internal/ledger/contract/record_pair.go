package contract

import (
	"encoding/binary"
	"slices"
)

// OverflowIndex is added to the index of a record whose key its chunk has already allocated. That happens to an application
// that reuses the keys of allocated records, and sized them for the shorter chunks before protocol.Rules6.
//
// The key then holds both records. A further key would not do, because a released client would reject its proof, and accept
// that of the first record. It reports a pair as a record of an unknown kind.
const OverflowIndex = 1 << 48

// A pair ends with the length of its first record in 2 bytes and pairMarker, with which no record of a reused key may end.
const (
	pairMarker       = 0x81
	pairTrailerBytes = 3
)

// JoinRecords returns the value of a key that a chunk has allocated for first and then for second.
func JoinRecords(first, second []byte) []byte {
	return append(binary.BigEndian.AppendUint16(slices.Concat(first, second), uint16(len(first))), pairMarker)
}

// SelectRecord returns the record with index in value, that of a reused key at the end of the record's chunk. It
// returns nil if value lacks it.
func SelectRecord(value []byte, index uint64) []byte {
	end := len(value) - pairTrailerBytes
	first, second := value, []byte(nil)
	if end >= 0 && value[len(value)-1] == pairMarker {
		middle := min(int(binary.BigEndian.Uint16(value[end:])), end)
		first, second = value[:middle], value[middle:end]
	}
	if index >= OverflowIndex {
		return second
	}
	return first
}
