package protocol_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/merkle"
	. "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// makeSplitter returns a committee that suffices for SplitChunks under Rules2.
func makeSplitter(verifierCount, chunkTransactions int) *Committee {
	splitter := *committee
	splitter.Parameters.RulesVersion, splitter.Parameters.ChunkTransactions = Rules2, chunkTransactions
	splitter.Verifiers = make([]Member, verifierCount)
	return &splitter
}

// makeBatches returns a block with a batch of distinct transactions for each of sizes.
func makeBatches(sizes ...int) (block *Block, batches []Batch) {
	block = new(Block)
	for batchIndex, size := range sizes {
		var transactions []RawTransaction
		for index := range size {
			transactions = append(transactions, RawTransaction{byte(batchIndex), byte(index)})
		}
		batch := NewBatch(batchIndex, 1, transactions)
		batches, block.Payload.Batches = append(batches, batch), append(block.Payload.Batches, batch.Header)
	}
	return block, batches
}

func TestChunkCountFillsCycles(t *testing.T) {
	for _, test := range []struct{ batchCount, batchSize, demotedCount, expected int }{
		{0, 1, 0, 0}, {1, 1, 0, 1}, {1, 127, 0, 1}, {2, 80, 0, 2}, {10, 100, 0, 15}, {16, 84, 0, 21},
		{21, 128, 0, 21}, {22, 128, 0, 42}, {256, 128, 0, 273}, {10, 100, 136, 12},
	} {
		block, _ := makeBatches(slices.Repeat([]int{test.batchSize}, test.batchCount)...)
		for verifier := range test.demotedCount {
			block.Header.ChainState.Demoted.Set(verifier)
		}
		require.Len(t, makeSplitter(546, MaxBatchTransactions).Results().SplitChunks(block, nil), test.expected, "%+v", test)
	}
}

func TestEqualChunksCoverLiveBatchesOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		maxSize := []int{1, 2, 3, 8, MaxBatchTransactions}[random.IntN(5)]
		sizes := make([]int, []int{random.IntN(40), MaxBlockBatches}[random.IntN(20)/19])
		for index := range sizes {
			sizes[index] = 1 + random.IntN(maxSize)
		}
		block, batches := makeBatches(sizes...)
		voided := bitmap.New(random.IntN(40), random.IntN(40))
		batches = slices.DeleteFunc(batches, func(batch Batch) bool { return voided.Has(batch.Header.Author) })
		ranges := makeSplitter([]int{7, 76, 546}[random.IntN(3)], maxSize).Results().SplitChunks(block, voided)
		require.LessOrEqual(t, len(ranges), MaxBlockBatches)
		remaining := ListTransactions(batches)
		var effects []ChunkEffects
		for index, whole := range DistributeBatches(ranges, batches) {
			r, size := ranges[index], ranges[index].CountTransactions()
			require.True(t, size >= 1 && size <= maxSize, "size=%d", size)
			require.InDelta(t, ranges[0].CountTransactions(), size, 1)
			require.NoError(t, (&Chunk{BatchesHash: r.ComputeHash()}).CheckData(&ChunkData{Trim: r.Trim, Batches: whole}))
			cut := r.Trim.CutBatches(whole)
			require.Equal(t, remaining[:size], ListTransactions(cut))
			remaining, effects = remaining[size:], append(effects, ChunkEffects{Trim: r.Trim, Batches: cut})
		}
		require.Empty(t, remaining)
		require.Equal(t, append([]Batch(nil), batches...), JoinBatches(effects))
	}
}

func TestCutBatchesMustMatchChunk(t *testing.T) {
	_, batches := makeBatches(3, 1, 3)
	trim := Trim{Leading: 1, Trailing: 2}
	effects := &ChunkEffects{Trim: trim, Batches: trim.CutBatches(batches), Outcomes: make([]Outcome, 4)}
	var leaves []Hash
	for _, transaction := range ListTransactions(effects.Batches) {
		leaves = append(leaves, HashOutcome(transaction.ComputeID(), Outcome{}))
	}
	chunk := Chunk{BatchesHash: NewChunkRange(trim, batches).ComputeHash(), OutcomesRoot: merkle.ComputeRoot(leaves), WritesRoot: merkle.ComputeRoot(nil)}
	checkAlterations(t, &ChunkData{Trim: trim, Batches: batches}, chunk.CheckData, map[string]func(*ChunkData){
		"shifted range":               func(d *ChunkData) { d.Trim = Trim{Leading: 2, Trailing: 1} },
		"no trim":                     func(d *ChunkData) { d.Trim = Trim{} },
		"altered trimmed transaction": func(d *ChunkData) { d.Batches[0].Transactions[0] = RawTransaction{9, 9} },
		"cut batches":                 func(d *ChunkData) { d.Batches = effects.Batches },
	})
	checkAlterations(t, effects, func(e *ChunkEffects) error { _, err := chunk.CheckEffects(e); return err }, map[string]func(*ChunkEffects){
		"shifted range":       func(e *ChunkEffects) { e.Trim = Trim{Leading: 2, Trailing: 1} },
		"other part of batch": func(e *ChunkEffects) { e.Batches[0].Transactions = batches[0].Transactions[:2] },
		"whole batches":       func(e *ChunkEffects) { e.Batches = batches },
		"other batch boundary": func(e *ChunkEffects) {
			all := ListTransactions(e.Batches)
			e.Batches[0].Transactions, e.Batches[1].Transactions, e.Batches[2].Transactions = all[:1], all[1:2], all[2:]
		},
	})
	for _, excessive := range []Trim{{Leading: 3}, {Trailing: 200}} {
		chunk.BatchesHash = NewChunkRange(excessive, batches).ComputeHash()
		require.ErrorIs(t, chunk.CheckData(&ChunkData{Trim: excessive, Batches: batches}), ErrInvalid)
	}
}
