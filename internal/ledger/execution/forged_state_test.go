package execution_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/wire"
)

// forgeValue returns an altered copy of value, which may be empty.
func forgeValue(random *rand.Rand, value []byte) []byte {
	value = slices.Clone(value)
	switch index := random.IntN(len(value)); random.IntN(5) {
	case 0:
		return value[:index]
	case 1:
		return append(value, bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(40))...)
	case 2:
		clear(value[index:min(index+8, len(value))])
	case 3:
		copy(value[index:], bytes.Repeat([]byte{0xff}, 8))
	default:
		value[index] = byte(random.Uint32())
	}
	return value
}

// forgeState returns a copy of trie with some altered values, and all keys of trie.
func forgeState(random *rand.Rand, trie *state.Trie) (forged *state.Trie, stateKeys []state.Key) {
	var entries []state.Entry
	divisor := 2 + random.IntN(20)
	trie.Scan(state.Key{}, func(entry state.Entry) bool {
		if entry.Leaf.Value = slices.Clone(entry.Leaf.Value); len(entry.Leaf.Value) > 0 && random.IntN(divisor) == 0 {
			entry.Leaf.Value = forgeValue(random, entry.Leaf.Value)
		}
		if stateKeys = append(stateKeys, entry.Key); len(entry.Leaf.Value) > 0 {
			entries = append(entries, entry)
		}
		return true
	})
	forged = state.NewTrie()
	forged.Update(entries)
	return forged, stateKeys
}

// A verifier may run a chunk before it has verified the ticket, so one faulty executor chooses the state and the header (I19).
func TestChunkOfAForgedStateIsRejectedWithoutAPanic(t *testing.T) {
	for seed := range uint64(2) {
		s := &scenario{accountCount: droptraffic.AccountCount, balance: devkeys.AccountBalance, committee: droptraffic.NewCommittee()}
		reference, trie, random := s.newReference(t), buildGenesis(t, s.accountCount, s.balance), rand.New(rand.NewPCG(seed, 1))
		generator, parent := droptraffic.NewGenerator(seed, reference.ledger.Values), &p.ResultHeader{TimeMs: startTimeMs}
		for range 40 {
			forged, stateKeys := forgeState(random, trie)
			block, batches := generator.GenerateBlock(s.committee, parent, keys[0])
			output := execution.ExecuteBlock(market.Application{}, s.committee, trie, parent, block, nil, batches)
			reference.checkOutput(t, testBlock{block, batches}, output)
			parent = &output.Executed.Result.Header
			for index, chunk := range output.Executed.Result.Chunks {
				var data p.ChunkData
				require.NoError(t, wire.Decode(output.ChunkData[index], &data))
				data.Proof = forged.Prove(stateKeys)
				encoded, header := wire.Encode(&data), *parent
				header.Height = []uint64{header.Height, header.Height, 0, math.MaxUint64}[random.IntN(4)]
				header.TimeMs = []uint64{header.TimeMs, header.TimeMs, 0, math.MaxUint64}[random.IntN(4)]
				chunk.StartRoot, chunk.DataHash = forged.Root(), p.HashChunkData(encoded)
				_, err := execution.VerifyChunk(market.Application{}, s.committee, &header, &chunk, encoded)
				require.ErrorIs(t, err, execution.ErrWrongChunk)
			}
		}
	}
}
