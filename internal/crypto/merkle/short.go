package merkle

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
)

const (
	// minPaddingBytes is the byte 0x80 and the length with which SHA-256 ends a message.
	minPaddingBytes = 9
	// The marshaled state of crypto/sha256 has stateBytes, with the chaining value at chainingOffset.
	stateBytes, chainingOffset = 108, 4
)

// isStateLayoutKnown is false if a version of Go marshals the state in another way.
var isStateLayoutKnown = sumPadded(make([]byte, 1, sha256.BlockSize)) == sha256.Sum256([]byte{0})

// SumInPlace returns the SHA-256 of message, whose spare capacity must be zero and is overwritten. If the
// padding fits there, it takes a third less time than sha256.Sum256 for a message of two blocks.
func SumInPlace(message []byte) Hash {
	if !isStateLayoutKnown || countPaddedBytes(message) > cap(message) {
		return sha256.Sum256(message)
	}
	return sumPadded(message)
}

func countPaddedBytes(message []byte) int {
	return (len(message) + minPaddingBytes + sha256.BlockSize - 1) &^ (sha256.BlockSize - 1)
}

// sumPadded compresses all blocks in one call of the library, and reads the digest from its state.
func sumPadded(message []byte) (hash Hash) {
	padded := message[:countPaddedBytes(message)]
	padded[len(message)] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(len(message)))
	digest := sha256.New()
	digest.Write(padded)
	if appender, isAppender := digest.(encoding.BinaryAppender); isAppender {
		if state, err := appender.AppendBinary(make([]byte, 0, stateBytes)); err == nil {
			copy(hash[:], state[chainingOffset:])
		}
	}
	return hash
}
