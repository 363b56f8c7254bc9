package protocol_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	. "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func makeRules6Splitter(verifierCount, chunkTransactions int) *Committee {
	splitter := makeSplitter(verifierCount, chunkTransactions)
	splitter.Parameters.RulesVersion = Rules6
	return splitter
}

func TestChunkDataOfMixedBatchesHasItsTransactions(t *testing.T) {
	random, splitter := rand.New(rand.NewPCG(3, 4)), makeRules6Splitter(76, 16)
	for range 300 {
		block, batches := new(Block), make([]Batch, 1+random.IntN(8))
		for batchIndex := range batches {
			transactions := make([]RawTransaction, 1+random.IntN(16))
			for index := range transactions {
				transactions[index] = RawTransaction{byte(batchIndex), byte(index)}[:2*random.IntN(2)]
			}
			if batches[batchIndex] = splitter.Batches().MakeBatch(0, 1, transactions); random.IntN(3) == 0 {
				batches[batchIndex] = NewBatch(0, 1, transactions)
			}
			block.Payload.Batches = append(block.Payload.Batches, batches[batchIndex].Header)
		}
		ranges := splitter.Results().SplitChunks(block, nil)
		for index, whole := range DistributeBatches(ranges, batches) {
			trim := ranges[index].Trim
			var data ChunkData
			require.NoError(t, wire.Decode(wire.Encode(NewChunkData(trim, whole, nil)), &data))
			require.NoError(t, (&Chunk{BatchesHash: ranges[index].ComputeHash()}).CheckData(&data))
			excess := data.GetExcess()
			require.Equal(t, wire.Encode(&ChunkEffects{Batches: trim.CutBatches(whole)}), wire.Encode(&ChunkEffects{Batches: excess.CutBatches(data.Batches)}))
			countPadding := func(batches []Batch, trim Trim) int {
				last := batches[len(batches)-1].Transactions
				return CountLeadingPadding(last[len(last)-int(trim.Trailing):])
			}
			require.Equal(t, countPadding(whole, trim), countPadding(data.Batches, excess))
		}
	}
}

func TestPrunedChunkDataIsUnique(t *testing.T) {
	splitter, trim := makeRules6Splitter(7, 8), Trim{Leading: 3, Trailing: 5}
	batches := []Batch{
		splitter.Batches().MakeBatch(0, 1, []RawTransaction{{1}, {2}, {3}, {4}, {5}}),
		splitter.Batches().MakeBatch(1, 1, []RawTransaction{{6}, {7}, {}, {}, {8}, {9}, {10}}),
	}
	data, chunk := NewChunkData(trim, batches, nil), Chunk{BatchesHash: NewChunkRange(trim, batches).ComputeHash()}
	require.Equal(t, []RawTransaction{{4}, {5}, {6}, {7}, {}, {}, {8}}, ListTransactions(data.Batches))
	// useTrailing replaces the data with that of a chunk which ends elsewhere, whose siblings are valid.
	useTrailing := func(trailing uint8) func(*ChunkData) {
		return func(d *ChunkData) {
			*d = *NewChunkData(Trim{Leading: trim.Leading, Trailing: trailing}, batches, nil)
			d.Trim = trim
		}
	}
	checkAlterations(t, data, chunk.CheckData, map[string]func(*ChunkData){
		"altered transaction": func(d *ChunkData) { d.Batches[0].Transactions[0] = RawTransaction{9} },
		"altered padding":     func(d *ChunkData) { d.Batches[1].Transactions = []RawTransaction{{6}, {7}, {8}} },
		"hidden padding":      useTrailing(6),
		"further transaction": useTrailing(2),
		"no transaction":      func(d *ChunkData) { d.Batches[0].Transactions = nil },
		"whole batches":       func(d *ChunkData) { d.Batches, d.Siblings = batches, nil },
		"altered sibling":     func(d *ChunkData) { d.Siblings[0][0]++ },
		"missing sibling":     func(d *ChunkData) { d.Siblings = d.Siblings[:len(d.Siblings)-1] },
		"unused sibling":      func(d *ChunkData) { d.Siblings = append(d.Siblings, Hash{}) },
	})
}

func TestContentTreeNeedsRules6(t *testing.T) {
	splitter := makeRules6Splitter(7, 8)
	batch := splitter.Batches().MakeBatch(0, 1, []RawTransaction{{1}})
	require.NoError(t, splitter.Batches().CheckHeader(&batch.Header))
	splitter.Parameters.RulesVersion = Rules5
	require.ErrorIs(t, splitter.Batches().CheckHeader(&batch.Header), ErrInvalid)
	require.Equal(t, NewBatch(0, 1, batch.Transactions), splitter.Batches().MakeBatch(0, 1, batch.Transactions))
}

func TestRules6FillsOneCycleWithLongerChunks(t *testing.T) {
	for _, test := range []struct{ batchCount, batchSize, expected int }{
		{1, 127, 1}, {2, 80, 2}, {10, 100, 15}, {21, 128, 21}, {22, 128, 21}, {42, 128, 21}, {43, 128, 42}, {256, 128, 147},
	} {
		block, _ := makeBatches(slices.Repeat([]int{test.batchSize}, test.batchCount)...)
		require.Len(t, makeRules6Splitter(546, MaxBatchTransactions).Results().SplitChunks(block, nil), test.expected, "%+v", test)
	}
}

// The length 255 starts with the marker of a Trim.
func TestChunksWithAnyNumberOfBatchesSurviveRoundTrip(t *testing.T) {
	_, batches := makeBatches(slices.Repeat([]int{2}, MaxChunkTransactions)...)
	for count := 1; count <= len(batches); count++ {
		for _, trim := range []Trim{{}, {Leading: 1}} {
			var decoded ChunkEffects
			require.NoError(t, wire.Decode(wire.Encode(&ChunkEffects{Trim: trim, Batches: batches[:count]}), &decoded))
			require.Equal(t, trim, decoded.Trim)
			require.Len(t, decoded.Batches, count)
		}
	}
	require.Error(t, wire.Decode(append([]byte{0xff, 0, 0}, wire.Encode(&ChunkEffects{Batches: batches[:1]})...), new(ChunkEffects)))
}

func TestBlockWithManyLogRecordsHasShortChunks(t *testing.T) {
	splitter := makeRules6Splitter(546, MaxBatchTransactions)
	for recordCount, expected := range map[int]int{0: 21, 64: 21, 65: 42, 128: 42} {
		block, _ := makeBatches(slices.Repeat([]int{MaxBatchTransactions}, 42)...)
		for index := range block.Payload.Batches {
			block.Payload.Batches[index].LogRecordCount = recordCount
		}
		require.Len(t, splitter.Results().SplitChunks(block, nil), expected, "recordCount=%d", recordCount)
	}
}

func TestLogRecordCountIsBoundedAndHasOneEncoding(t *testing.T) {
	splitter := makeRules6Splitter(4, MaxBatchTransactions)
	splitter.Collectors = make([]Member, 1)
	header := splitter.Batches().MakeBatch(0, 1, []RawTransaction{{1}, {2}}).Header
	require.Error(t, wire.Decode(append([]byte{0x80, 0, 0x80, 0, 0}, wire.Encode(&header)[2:]...), new(BatchHeader)))
	for header.LogRecordCount = range 4 {
		var decoded BatchHeader
		require.NoError(t, wire.Decode(wire.Encode(&header), &decoded))
		require.Equal(t, header, decoded)
		require.Equal(t, header.LogRecordCount > 2, splitter.Batches().CheckHeader(&header) != nil)
	}
}
