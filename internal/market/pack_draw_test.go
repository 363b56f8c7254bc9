package market

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func makeTestPack(rareSupply uint64) *Pack {
	return &Pack{SlotCount: 2, Editions: []Edition{
		{Drop: 0, Supply: rareSupply, Weights: []uint64{5, 20}},
		{Drop: 1, Supply: math.MaxUint64, Weights: []uint64{35, 50}},
		{Drop: 2, Supply: math.MaxUint64, Weights: []uint64{60, 30}},
	}}
}

func drawTestRound(pack *Pack, seed, openingCount uint64) *Round {
	round := &Round{OpeningCount: openingCount, editions: pack.Editions}
	round.drawShares(pack, sha256.Sum256(binary.BigEndian.AppendUint64(nil, seed)), make([]uint64, len(pack.Editions)))
	return round
}

// requireDistribution applies Pearson's test. With 8 degrees of freedom, a correct sample exceeds the bound with a
// probability of 0.0001.
func requireDistribution(t *testing.T, name string, counts *[3][3]float64, getProbability func(first, second int) float64) {
	var total, statistic float64
	for cell := range 9 {
		total += counts[cell/3][cell%3]
	}
	for cell := range 9 {
		expected := total * getProbability(cell/3, cell%3)
		deviation := counts[cell/3][cell%3] - expected
		statistic += deviation * deviation / expected
	}
	require.Less(t, statistic, 31.8, "%s: counts=%v", name, counts)
}

func TestPacksHaveThePublishedOdds(t *testing.T) {
	pack := makeTestPack(math.MaxUint64)
	getOdds := func(edition, slot int) float64 { return float64(pack.Editions[edition].Weights[slot]) / 100 }
	for _, roundSize := range []uint64{1, 2, 7, 1000} {
		var slots, firstSlots, neighbors [3][3]float64
		for seed := range 100_000 / roundSize {
			round, previous := drawTestRound(pack, seed<<16+roundSize, roundSize), uint64(0)
			for index := range roundSize {
				contents := round.FindContents(index)
				if slots[contents[0].Drop][contents[1].Drop]++; index == 0 {
					firstSlots[contents[0].Drop][contents[1].Drop]++
				} else if index%2 == 1 {
					neighbors[previous][contents[1].Drop]++
				}
				previous = contents[1].Drop
			}
		}
		name := fmt.Sprintf("roundSize=%d", roundSize)
		requireDistribution(t, name, &slots, func(a, b int) float64 { return getOdds(a, 0) * getOdds(b, 1) })
		if roundSize < 1000 {
			requireDistribution(t, name+", first opening", &firstSlots, func(a, b int) float64 { return getOdds(a, 0) * getOdds(b, 1) })
		}
		if roundSize > 1 {
			requireDistribution(t, name+", neighbors", &neighbors, func(a, b int) float64 { return getOdds(a, 1) * getOdds(b, 1) })
		}
	}
}

// A leader chooses the order of the openings in its block.
func TestEveryPositionInARoundHasTheSameChanceOfTheLastItem(t *testing.T) {
	var winners [3][3]float64
	for seed := range uint64(20_000) {
		round := drawTestRound(makeTestPack(1), seed, 9)
		for index := range uint64(9) {
			if slices.Contains(round.FindContents(index), PackItem{}) {
				winners[index/3][index%3]++
			}
		}
	}
	requireDistribution(t, "winners", &winners, func(int, int) float64 { return 1.0 / 9 })
}

func TestLargestRoundFitsInARecord(t *testing.T) {
	round := Round{math.MaxUint64, protocol.MaxBlockTransactions, math.MaxUint64, true, protocol.Hash{1}, MaxPackSlots, nil, nil}
	for index := range MaxPackEditions {
		// The counts of a slot sum to the openings, so only a few need three bytes.
		count := uint64(1 << 7)
		if index < protocol.MaxBlockTransactions>>14 {
			count = 1 << 14
		}
		round.shares = append(round.shares, editionShare{math.MaxUint64, slices.Repeat([]uint64{count}, MaxPackSlots)})
	}
	require.LessOrEqual(t, len(wire.Encode(&round)), contract.MaxRecordBytes)
}

func BenchmarkPackDraw(b *testing.B) {
	pack := makeTestPack(math.MaxUint64)
	b.Run("round of 1000", func(b *testing.B) {
		for b.Loop() {
			drawTestRound(pack, 1, 1000)
		}
	})
	b.Run("contents", func(b *testing.B) {
		for round := drawTestRound(pack, 1, 1000); b.Loop(); {
			round.FindContents(500)
		}
	})
}
