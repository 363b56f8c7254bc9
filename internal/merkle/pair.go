package merkle

import (
	"crypto/sha256"
	"encoding/binary"
)

// nodeBlocks is a message of 65 or 66 bytes with its SHA-256 padding.
type nodeBlocks [2 * sha256.BlockSize]byte

func (b *nodeBlocks) setNode(prefix []byte, left, right *Hash) {
	length := len(prefix) + 2*sha256.Size
	b[0], b[1] = prefix[0], prefix[len(prefix)-1]
	*(*Hash)(b[len(prefix):]) = *left
	*(*Hash)(b[len(prefix)+sha256.Size:]) = *right
	b[length], b[length+1] = 0x80, 0
	binary.BigEndian.PutUint16(b[len(b)-2:], uint16(8*length))
}

// PairHasher computes the hashes of inner nodes two at a time. The rounds of one SHA-256 message
// depend on each other, so a core with SHA extensions hashes two in little more time than one. The
// zero value is ready to use.
type PairHasher struct {
	messages     [2]nodeBlocks
	outputs      [2]*Hash
	pendingCount int
}

// AddNode sets output, no later than the next Flush, to SHA-256(prefix || left || right). prefix
// must have 1 or 2 bytes. output may alias left or right.
func (h *PairHasher) AddNode(output *Hash, prefix []byte, left, right *Hash) {
	h.messages[h.pendingCount].setNode(prefix, left, right)
	h.outputs[h.pendingCount] = output
	if h.pendingCount++; h.pendingCount == len(h.messages) {
		h.Flush()
	}
}

// Flush sets the output of every added node.
func (h *PairHasher) Flush() {
	if h.pendingCount > 0 {
		var hashes [2]Hash
		hashMessages(&hashes, &h.messages, h.pendingCount)
		for index, output := range h.outputs[:h.pendingCount] {
			*output = hashes[index]
		}
		h.pendingCount = 0
	}
}

// appendParents appends the level above level, whose last node is carried up if it has no sibling.
// parents may be level[:0].
func appendParents(parents, level []Hash) []Hash {
	var messages [2]nodeBlocks
	var hashes [2]Hash
	for len(level) > 1 {
		count := min(len(level)/2, len(messages))
		for index := range count {
			messages[index].setNode([]byte{innerDomain}, &level[2*index], &level[2*index+1])
		}
		hashMessages(&hashes, &messages, count)
		parents, level = append(parents, hashes[:count]...), level[2*count:]
	}
	return append(parents, level...)
}

// hashMessagesPortably sets the first count hashes with the standard library.
func hashMessagesPortably(hashes *[2]Hash, messages *[2]nodeBlocks, count int) {
	for index := range count {
		message := &messages[index]
		hashes[index] = sha256.Sum256(message[:binary.BigEndian.Uint16(message[len(message)-2:])/8])
	}
}
