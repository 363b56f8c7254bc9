package market

import (
	"encoding/binary"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// shuffleRounds is the number of rounds of the swap-or-not shuffle (Hoang, Morris and Rogaway, 2012). Each
// round halves the distance of an entry's rank from the uniform distribution.
const shuffleRounds = 90

// Draw ranks the entries of a raffle. Those with a rank below the supply win, and the rank is their serial.
// It is zero until the raffle is drawn.
type Draw struct {
	EntryCount uint64
	Seed       protocol.Hash
}

// ComputeSeed returns the seed of the raffle drop, which was closed at the height of seal. A height has only one
// valid seal, and nobody can compute it before the height's result is irrevocable.
func ComputeSeed(drop uint64, seal *protocol.Seal) protocol.Hash {
	return protocol.HashBytes(protocol.DomainRaffleSeed, append(binary.BigEndian.AppendUint64(nil, drop), seal.Signature[:]...))
}

// IsDrawn reports whether d is not zero.
func (d *Draw) IsDrawn() bool { return d.Seed != protocol.Hash{} }

// Code implements wire.Coder.
func (d *Draw) Code(c *wire.Codec) {
	isDrawn := d.IsDrawn()
	if c.Bool(&isDrawn); isDrawn {
		wire.Uint(c, &d.EntryCount)
		d.Seed.Code(c)
	}
}

// ComputeRank returns the rank of entry. Both are below EntryCount.
func (d *Draw) ComputeRank(entry uint64) uint64 {
	for round := range shuffleRounds {
		entry = d.applyRound(round, entry)
	}
	return entry
}

// ComputeEntry is the inverse of ComputeRank.
func (d *Draw) ComputeEntry(rank uint64) uint64 {
	for round := shuffleRounds - 1; round >= 0; round-- {
		rank = d.applyRound(round, rank)
	}
	return rank
}

// applyRound pairs the indexes whose sum is a pivot, and swaps about half of the pairs. It is its own inverse.
func (d *Draw) applyRound(round int, index uint64) uint64 {
	pivot := d.hashIndex(round, d.EntryCount) % d.EntryCount
	partner := pivot - index
	if pivot < index {
		partner += d.EntryCount
	}
	if d.hashIndex(round, max(index, partner))%2 == 1 {
		return partner
	}
	return index
}

func (d *Draw) hashIndex(round int, index uint64) uint64 {
	var buffer [len(d.Seed) + 9]byte
	hash := protocol.HashBytes(protocol.DomainRaffleShuffle, binary.BigEndian.AppendUint64(append(append(buffer[:0], d.Seed[:]...), byte(round)), index))
	return binary.BigEndian.Uint64(hash[:])
}
