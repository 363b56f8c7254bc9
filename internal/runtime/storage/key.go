package storage

import "encoding/binary"

// MakeKey returns the table byte followed by each number in big-endian order, so that keys sort
// numerically. The result has spare capacity for a 32-byte suffix.
func MakeKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)+32), table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}
