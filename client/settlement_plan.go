package client

import (
	"math/big"
	"math/rand/v2"
)

// The first batch precedes any sign of another Settler, so it has at most one in firstBatchDivisor entries.
const (
	firstSettlementBatchSize = 16
	firstBatchDivisor        = 128
)

// settlementPlan divides a raffle's entries into batches, so that Settlers that cannot communicate rarely send
// the same entry. Each visits the entries in its own random order. Its batches double, but while others also make
// progress, all batches together cover about a third of the pending entries.
type settlementPlan struct {
	entryCount, remainingCount uint64
	// The order begins at nextEntry and advances by stride, which is coprime to entryCount.
	nextEntry, stride       uint64
	batchSize, maxBatchSize uint64
}

func newSettlementPlan(entryCount, maxBatchSize uint64) *settlementPlan {
	p := &settlementPlan{
		entryCount: entryCount, remainingCount: entryCount,
		batchSize: min(firstSettlementBatchSize, 1+entryCount/firstBatchDivisor, maxBatchSize), maxBatchSize: maxBatchSize,
	}
	for entryCount > 0 && !areCoprime(p.stride, entryCount) {
		p.nextEntry, p.stride = rand.Uint64N(entryCount), rand.Uint64N(entryCount)
	}
	return p
}

func areCoprime(a, b uint64) bool {
	return new(big.Int).GCD(nil, nil, new(big.Int).SetUint64(a), new(big.Int).SetUint64(b)).Uint64() == 1
}

// takeBatch returns entries that no earlier batch had.
func (p *settlementPlan) takeBatch() []uint64 {
	entries := make([]uint64, min(p.batchSize, p.remainingCount))
	for index := range entries {
		entries[index] = p.nextEntry
		p.nextEntry = (p.nextEntry + p.stride) % p.entryCount
	}
	p.remainingCount -= uint64(len(entries))
	return entries
}

// recordBatch sizes the next batch. During the last one, this Settler settled ownCount entries and all totalCount.
func (p *settlementPlan) recordBatch(ownCount, totalCount uint64) {
	p.batchSize = min(2*p.batchSize, p.maxBatchSize)
	if totalCount > ownCount {
		share := float64(ownCount+1) / float64(totalCount+1)
		p.batchSize = min(p.batchSize, 1+uint64(share*float64(p.remainingCount)/3))
	}
}
