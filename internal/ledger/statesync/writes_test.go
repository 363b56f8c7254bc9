package statesync

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// makeRandomBlocks returns one-chunk blocks, and the last height that writes each key.
func makeRandomBlocks(blockCount, writeCount, keyCount int) (blocks []*blockstore.Sealed, lastHeights map[state.Key]uint64) {
	random, lastHeights := rand.New(rand.NewPCG(1, uint64(blockCount))), map[state.Key]uint64{}
	for height := range uint64(blockCount) {
		keys := map[state.Key]uint64{}
		for range writeCount {
			keys[makeKey(random.IntN(keyCount))] = height
		}
		maps.Copy(lastHeights, keys)
		var effects protocol.ChunkEffects
		for _, key := range slices.SortedFunc(maps.Keys(keys), state.CompareKeys) {
			effects.Writes = append(effects.Writes, protocol.Write{Key: key, Value: []byte{1}})
		}
		block := &protocol.SealedBlock{Block: protocol.Block{Header: protocol.BlockHeader{Height: height}}, Effects: []protocol.ChunkEffects{effects}}
		blocks = append(blocks, &blockstore.Sealed{Block: block})
	}
	return blocks, lastHeights
}

func TestMergeKeepsTheLastWriteOfEachKey(t *testing.T) {
	for blockCount := range 20 {
		blocks, lastHeights := makeRandomBlocks(blockCount, 10, 40)
		entries := MergeWrites(blocks)
		if !slices.EqualFunc(entries, slices.SortedFunc(maps.Keys(lastHeights), state.CompareKeys), func(entry state.Entry, key state.Key) bool {
			return entry.Key == key && entry.Leaf.Height == lastHeights[key]
		}) {
			t.Fatalf("blockCount=%d: merged %v, expected %v", blockCount, entries, lastHeights)
		}
	}
}

// BenchmarkMergeWrites merges the chunks of one catch-up commit.
func BenchmarkMergeWrites(b *testing.B) {
	blocks, _ := makeRandomBlocks(blockstore.MaxGroupChunks, 465, 12_000_000)
	for b.Loop() {
		MergeWrites(blocks)
	}
}

func TestUnorderedWritesAreAnError(t *testing.T) {
	blocks, _ := makeRandomBlocks(1, 10, 40)
	slices.Reverse(blocks[0].Block.Effects[0].Writes)
	if err := ApplyWrites(state.NewTrie(), blocks[0].Block); err == nil {
		t.Error("ApplyWrites accepted descending keys, expected an error")
	}
}

func makeKey(number int) (key state.Key) {
	binary.BigEndian.PutUint64(key[1:], uint64(number))
	return key
}
