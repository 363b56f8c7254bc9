package vectors

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// recordVector is a protocol.RecordProof of the key {5}, with the value that it shows after each chunk of heights 1 to 3.
// The values of a height are joined by commas, and an empty one marks a rejection.
type recordVector struct {
	Proof  string    `json:"proof"`
	Values [3]string `json:"values"`
}

// recordChunkKeys holds the first bytes of the keys that each chunk of height 2 writes.
var recordChunkKeys = [][]byte{{1}, {4, 5, 6}, {3, 4, 6, 7}, {}, {6, 7}, {3, 4}, {5}, {4}}

// TestRecordVectorsAreCurrent combines each write with each number of absences, among them false ones.
func TestRecordVectorsAreCurrent(t *testing.T) {
	key, result := state.Key{5}, protocol.Result{Header: protocol.ResultHeader{Height: 2}}
	writes, trees := make([][]protocol.Write, len(recordChunkKeys)), make([]*merkle.Tree, len(recordChunkKeys))
	leaf, trueValues := state.Leaf{Value: []byte{0xff}, Height: 1}, []string{}
	for index, keys := range recordChunkKeys {
		for _, first := range keys {
			write := protocol.Write{Key: state.Key{first}, Value: []byte{byte(index)}}
			if write.Key == key {
				write.Old, leaf = leaf, state.Leaf{Value: write.Value, Height: 2}
			}
			writes[index] = append(writes[index], write)
		}
		trees[index], trueValues = merkle.NewTree(protocol.HashWrites(writes[index])), append(trueValues, hex.EncodeToString(leaf.Value))
		result.Chunks = append(result.Chunks, protocol.Chunk{WritesRoot: trees[index].Root()})
	}
	chunkTree := result.BuildChunkTree()
	result.Header.ChunksRoot = chunkTree.Root()
	proveChunk := func(index int) protocol.ChunkProof {
		return protocol.ChunkProof{Chunk: result.Chunks[index], Path: chunkTree.Prove(index)}
	}
	proveWrite := func(index int) protocol.RecordProof {
		offset, _ := protocol.SearchWrites(writes[index], key)
		write := &protocol.WriteProof{Chunk: proveChunk(index), Write: writes[index][offset], Path: trees[index].Prove(offset)}
		return protocol.RecordProof{ValueProof: protocol.ValueProof{Seal: protocol.Seal{Header: result.Header}, NextWrite: write}}
	}
	proveAbsence := func(index int, absentKey byte) protocol.WriteAbsence {
		return protocol.NewWriteAbsence(proveChunk(index), writes[index], trees[index], state.Key{absentKey})
	}
	var vectors []recordVector
	provenChunks := map[int]bool{}
	addVector := func(proof protocol.RecordProof) (acceptedCount int) {
		vector := recordVector{Proof: hex.EncodeToString(wire.Encode(&proof))}
		for heightIndex := range vector.Values {
			values := make([]string, len(recordChunkKeys))
			for index := range values {
				value, err := state.GetRecordValue(&proof, key, protocol.Location{Height: uint64(heightIndex + 1), ChunkIndex: index})
				if err == nil {
					values[index] = hex.EncodeToString(value)
					require.Equal(t, []any{1, trueValues[index]}, []any{heightIndex, values[index]}, "chunk %d", index)
					provenChunks[index], acceptedCount = true, acceptedCount+1
				}
			}
			vector.Values[heightIndex] = strings.Join(values, ",")
		}
		vectors = append(vectors, vector)
		return acceptedCount
	}
	for _, first := range []int{1, 6} {
		proof := proveWrite(first)
		addVector(proof)
		for index := first + 1; index < len(recordChunkKeys); index++ {
			proof.Absences = append(proof.Absences, proveAbsence(index, key[0]))
			addVector(proof)
		}
	}
	require.Len(t, provenChunks, len(recordChunkKeys))
	honest := proveAbsence(2, key[0])
	for index, absence := range []protocol.WriteAbsence{
		proveAbsence(3, key[0]), proveAbsence(2, 2), proveAbsence(2, 8), {Chunk: honest.Chunk},
		{Chunk: honest.Chunk, Lower: honest.Lower}, {Chunk: honest.Chunk, Upper: honest.Upper},
		{Chunk: honest.Chunk, Lower: proveAbsence(2, 4).Lower, Upper: honest.Upper},
	} {
		proof := proveWrite(1)
		proof.Absences = []protocol.WriteAbsence{absence}
		require.Zero(t, addVector(proof), "false absence %d", index)
	}
	checkFile(t, "../../../sdk/testdata/record_vectors.json", vectors)
}
