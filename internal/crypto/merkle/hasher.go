package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

const (
	laneCount, maxLaneBlocks = 16, 2
	laneBytes                = maxLaneBlocks * sha256.BlockSize
	// minUsedLanes messages take longer in pairs than all lanes do together.
	minUsedLanes = 10
)

// Hasher computes the SHA-256 of independent messages. It compresses 16 short ones at once with AVX-512, or two
// with the SHA extensions. It is not safe for concurrent use.
type Hasher struct {
	// groups is indexed by the number of blocks, less 1.
	groups  [maxLaneBlocks]laneGroup
	digests [laneCount]Hash
}

// laneGroup holds count padded messages with equally many blocks.
type laneGroup struct {
	lanes   [laneCount][laneBytes]byte
	outputs [laneCount]*Hash
	count   int
}

var hashers = sync.Pool{New: func() any { return new(Hasher) }}

// NewHasher returns a Hasher without messages. The caller should call Release.
func NewHasher() *Hasher { return hashers.Get().(*Hasher) }

// Release calls Flush and lets a later NewHasher reuse h.
func (h *Hasher) Release() {
	h.Flush()
	hashers.Put(h)
}

// Add sets output to the SHA-256 of message, at the latest in the next Flush. It does not retain message, whose
// spare capacity is as for SumInPlace.
func (h *Hasher) Add(output *Hash, message []byte) {
	paddedBytes := countPaddedBytes(message)
	if !hasLanes && !hasPairs || paddedBytes > laneBytes {
		*output = SumInPlace(message)
		return
	}
	blockCount := paddedBytes / sha256.BlockSize
	group := &h.groups[blockCount-1]
	lane := &group.lanes[group.count]
	*lane = [laneBytes]byte{}
	lane[copy(lane[:], message)] = 0x80
	binary.BigEndian.PutUint64(lane[paddedBytes-8:], 8*uint64(len(message)))
	group.outputs[group.count] = output
	if group.count++; group.count == laneCount {
		h.flushGroup(blockCount)
	}
}

// pairPadding ends the message of AddPair: 66 bytes are 0x210 bits.
var pairPadding = [laneBytes - 66]byte{0: 0x80, 60: 0x02, 61: 0x10}

// AddPair is Add for the message domain || label || pair, with fewer copies.
func (h *Hasher) AddPair(output *Hash, domain, label byte, pair *[2]Hash) {
	group := &h.groups[maxLaneBlocks-1]
	lane := &group.lanes[group.count]
	lane[0], lane[1], *(*Hash)(lane[2:]), *(*Hash)(lane[34:]) = domain, label, pair[0], pair[1]
	*(*[len(pairPadding)]byte)(lane[66:]) = pairPadding
	if !hasLanes && !hasPairs {
		*output = SumInPlace(lane[:66])
		return
	}
	group.outputs[group.count] = output
	if group.count++; group.count == laneCount {
		h.flushGroup(maxLaneBlocks)
	}
}

// AddLeaf is Add for the hash that HashLeaf returns.
func (h *Hasher) AddLeaf(output *Hash, data []byte) {
	h.Add(output, append(append(make([]byte, 0, 4*sha256.BlockSize), leafDomain), data...))
}

// Flush sets the outputs of all added messages.
func (h *Hasher) Flush() {
	for index := range h.groups {
		if h.groups[index].count > 0 {
			h.flushGroup(index + 1)
		}
	}
}

func (h *Hasher) flushGroup(blockCount int) {
	group := &h.groups[blockCount-1]
	if !hasPairs || hasLanes && group.count >= minUsedLanes {
		compressLanes(&h.digests, &group.lanes, blockCount)
	} else {
		for index := 0; index < group.count; index += 2 {
			compressPair((*[2]Hash)(h.digests[index:]), (*[2][laneBytes]byte)(group.lanes[index:]), blockCount)
		}
	}
	for index := range group.count {
		*group.outputs[index], group.outputs[index] = h.digests[index], nil
	}
	group.count = 0
}
