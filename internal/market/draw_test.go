package market_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/wire"
)

func makeDraw(entryCount, seed uint64) *market.Draw {
	return &market.Draw{EntryCount: entryCount, Seed: sha256.Sum256(binary.AppendUvarint(nil, seed))}
}

func TestDrawIsAPermutation(t *testing.T) {
	for _, entryCount := range []uint64{1, 2, 3, 64, 100, 1 << 32, math.MaxUint64} {
		draw := makeDraw(entryCount, entryCount)
		for offset := range min(entryCount, 100) {
			entry := entryCount - 1 - offset
			rank := draw.ComputeRank(entry)
			require.Less(t, rank, entryCount)
			require.Equal(t, entry, draw.ComputeEntry(rank))
		}
	}
}

func TestEveryOrderOfEntriesIsEquallyLikely(t *testing.T) {
	// A chi-squared statistic with 23 degrees of freedom exceeds maxStatistic with probability 0.001.
	const orderCount, expectedCount, maxStatistic = 24, 100, 49.7
	counts := map[[3]uint64]float64{}
	for seed := range uint64(orderCount * expectedCount) {
		draw := makeDraw(4, seed)
		counts[[3]uint64{draw.ComputeRank(0), draw.ComputeRank(1), draw.ComputeRank(2)}]++
	}
	statistic := 0.0
	for _, count := range counts {
		statistic += (count - expectedCount) * (count - expectedCount) / expectedCount
	}
	require.Len(t, counts, orderCount)
	require.Less(t, statistic, maxStatistic)
}

func TestEarlyEntriesWinTheirShare(t *testing.T) {
	// The bots' wins in one raffle have a mean of 100 and a standard deviation of 8.
	const supply, botCount, entryCount, raffleCount = 500, 500, 2500, 25
	winCount := 0
	for seed := range uint64(raffleCount) {
		draw := makeDraw(entryCount, seed)
		for serial := range uint64(supply) {
			if draw.ComputeEntry(serial) < botCount {
				winCount++
			}
		}
	}
	require.InDelta(t, 100*raffleCount, winCount, 3*8*math.Sqrt(raffleCount))
}

func BenchmarkComputeRank(b *testing.B) {
	for draw := makeDraw(10_000_000, 1); b.Loop(); {
		draw.ComputeRank(1)
	}
}

// A verifier may decode any value, because all executors may have forged the state.
func FuzzDecodeRecords(f *testing.F) {
	f.Add(market.Drop{Supply: 1, EndTimeMs: 1, Status: market.DropPaused, Draw: *makeDraw(3, 1)}.Encode())
	f.Add(wire.Encode(&market.Entry{Account: 1, Status: market.EntryAwarded}))
	f.Add(wire.Encode(&market.Payment{Amount: 1}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if drop, err := market.DecodeDrop(value); err == nil && drop.IsRaffle() && drop.Draw.IsDrawn() {
			require.Equal(t, value, drop.Encode(), drop.Status.String())
		}
		if entry, err := market.DecodeEntry(value); err == nil {
			require.Equal(t, value, wire.Encode(&entry), entry.Status.String())
		}
		if payment, err := market.DecodePayment(value); err == nil {
			require.Equal(t, value, wire.Encode(&payment))
		}
	})
}
