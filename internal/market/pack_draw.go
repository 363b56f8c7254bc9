package market

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// RoundsPerReveal bounds the rounds that one reveal_packs draws, and thereby its writes.
	RoundsPerReveal = 8
	// rankShuffleRounds is the number of swap-or-not rounds that assign the items of a slot to the openings of a Round.
	rankShuffleRounds = 64
)

// updateRounds applies e, an operation of chunk at height, to the rounds of its drop. Runs only read rounds, so openings
// and reveals form no dependency chain.
func updateRounds(chunk contract.FinishedChunk, e *Event, height uint64) {
	switch {
	case e.Outcome.Reason != protocol.CodeNone:
	case e.Operation.Kind == OpenPack:
		recordOpening(chunk, e.Operation.Drop, e.Outcome.Allocated, height)
	case e.Operation.Kind == RevealPacks:
		drawRounds(chunk, e.Operation.Drop)
	}
}

// recordOpening adds the opening with index, which has executed at height, to the round of that height.
// It ignores errors, as drawRounds does, because only a forged state has an invalid record.
func recordOpening(chunk contract.FinishedChunk, drop, index, height uint64) {
	opening, _ := DecodeOpening(chunk.Read(MakeOpeningKey(drop, index)))
	opening.Height = height
	chunk.Write(MakeOpeningKey(drop, index), wire.Encode(&opening))

	round := Round{FirstOpening: index}
	if value := chunk.Read(makeRoundKey(drop, height)); len(value) > 0 {
		round, _ = decodeRecord[Round]("round", value)
	} else {
		enqueueRound(chunk, drop, height)
	}
	round.OpeningCount++
	chunk.Write(makeRoundKey(drop, height), wire.Encode(&round))
}

func enqueueRound(chunk contract.FinishedChunk, drop, height uint64) {
	queue, _ := decodeRoundQueue(chunk.Read(makeRoundQueueKey(drop)))
	if queue.headHeight == 0 {
		queue.headHeight = height
	} else {
		tail, _ := decodeRecord[Round]("round", chunk.Read(makeRoundKey(drop, queue.tailHeight)))
		tail.NextHeight = height
		chunk.Write(makeRoundKey(drop, queue.tailHeight), wire.Encode(&tail))
	}
	queue.tailHeight = height
	chunk.Write(makeRoundQueueKey(drop), wire.Encode(&queue))
}

// drawRounds draws up to RoundsPerReveal of the oldest rounds of drop, and stops at the first whose seal the state lacks.
// A round therefore depends only on its own seal and on those of the earlier rounds, whenever they arrive.
func drawRounds(chunk contract.FinishedChunk, drop uint64) {
	queue, _ := decodeRoundQueue(chunk.Read(makeRoundQueueKey(drop)))
	pack, _ := decodeRecord[Pack]("pack", chunk.Read(makePackKey(drop)))
	for count := 0; count < RoundsPerReveal && queue.headHeight > 0; count++ {
		var seal protocol.Seal
		if copy(seal.Signature[:], chunk.Read(makeSealKey(queue.headHeight))) == 0 {
			return
		}
		if len(queue.drawnCounts) != len(pack.Editions) {
			queue.drawnCounts = make([]uint64, len(pack.Editions))
		}
		key := makeRoundKey(drop, queue.headHeight)
		round, _ := decodeRecord[Round]("round", chunk.Read(key))
		round.drawShares(&pack, ComputeSeed(drop, &seal), queue.drawnCounts)
		queue.headHeight = round.NextHeight
		chunk.Write(key, wire.Encode(&round))
		chunk.Write(makeRoundQueueKey(drop), wire.Encode(&queue))
	}
}

// drawShares draws an edition for each slot of each opening of r, and adds the items to drawnCounts. It keeps only the
// totals, so that its record has a fixed size.
func (r *Round) drawShares(pack *Pack, seed protocol.Hash, drawnCounts []uint64) {
	r.Seed, r.slotCount, r.shares = seed, pack.SlotCount, make([]editionShare, len(pack.Editions))
	var weights [MaxPackSlots][MaxPackEditions]uint64
	var totalWeights [MaxPackSlots]uint64
	for index, edition := range pack.Editions {
		r.shares[index] = editionShare{drawnCounts[index], make([]uint64, pack.SlotCount)}
		for slot, weight := range edition.Weights {
			if drawnCounts[index] < edition.Supply {
				weights[slot][index], totalWeights[slot] = weight, totalWeights[slot]+weight
			}
		}
	}
	random := rand.NewChaCha8(seed)
	// Only a forged state has more openings in a round, or a slot without an edition.
	for range min(r.OpeningCount, protocol.MaxBlockTransactions) {
		for slot := 0; slot < pack.SlotCount && totalWeights[slot] > 0; slot++ {
			ticket, _ := bits.Mul64(random.Uint64(), totalWeights[slot])
			index := 0
			for ; ticket >= weights[slot][index]; index++ {
				ticket -= weights[slot][index]
			}
			r.shares[index].counts[slot]++
			if drawnCounts[index]++; drawnCounts[index] == pack.Editions[index].Supply {
				for other := range weights {
					weights[other][index], totalWeights[other] = 0, totalWeights[other]-weights[other][index]
				}
			}
		}
	}
}

// FindContents returns the item in each slot of the opening with index, or nil unless r is drawn and has that opening.
func (r *Round) FindContents(index uint64) []PackItem {
	position := index - r.FirstOpening
	if !r.IsDrawn() || position >= r.OpeningCount || len(r.shares) != len(r.editions) {
		return nil
	}
	contents := make([]PackItem, r.slotCount)
	for slot := range contents {
		rank := ComputePackRank(r.Seed, slot, position, r.OpeningCount)
		for index, share := range r.shares {
			if rank < share.counts[slot] {
				for _, earlierCount := range share.counts[:slot] {
					rank += earlierCount
				}
				contents[slot] = PackItem{r.editions[index].Drop, share.firstSerial + rank}
				break
			}
			rank -= share.counts[slot]
		}
	}
	return contents
}

// ComputePackRank maps position to its rank in a random permutation of count positions, which differs for each slot. It is
// the swap-or-not shuffle of Draw with the SplitMix64 mixer for a hash, because nobody knows seed when the positions are fixed.
func ComputePackRank(seed protocol.Hash, slot int, position, count uint64) uint64 {
	const increment = 0x9e3779b97f4a7c15
	counter := binary.BigEndian.Uint64(seed[:]) + uint64(slot)*rankShuffleRounds*increment
	for range rankShuffleRounds {
		counter += increment
		key := mixBits(counter)
		pivot, _ := bits.Mul64(key, count)
		partner := pivot - position
		if pivot < position {
			partner += count
		}
		if mixBits(key+max(position, partner)*increment)&1 == 1 {
			position = partner
		}
	}
	return position
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
