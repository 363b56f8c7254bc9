package execution

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"

	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/wire"
)

const (
	// maxVerifyThreads bounds the cores of one verification, and with them the runs at risk of waste.
	maxVerifyThreads = 8
	// minPartSignatures is the least size of a signature batch, which takes about as long as the proof.
	minPartSignatures = 24
)

var (
	// ErrWrongData reports data that does not have the chunk's DataHash. It proves nothing about the chunk.
	ErrWrongData = errors.New("chunk data does not match DataHash")
	// ErrWrongChunk reports a chunk that is not the canonical execution of the data it commits to.
	ErrWrongChunk = errors.New("wrong chunk")
)

// VerifyChunk executes data, the encoded protocol.ChunkData of chunk, at header's height and time,
// and checks every field of chunk. The caller checks that chunk belongs to header. The error wraps
// ErrWrongData or ErrWrongChunk, and is the same on every machine.
func VerifyChunk(committee *protocol.Committee, header *protocol.ResultHeader, chunk *protocol.Chunk, data []byte) (workDigest protocol.Hash, err error) {
	if protocol.HashChunkData(data) != chunk.DataHash {
		return protocol.Hash{}, ErrWrongData
	}
	summary, err := executeChunkData(committee, header, chunk, data)
	if err == nil {
		err = compareChunks(chunk, &summary.chunk)
	}
	if err != nil {
		return protocol.Hash{}, fmt.Errorf("%w at height %d: %w", ErrWrongChunk, header.Height, err)
	}
	return summary.workDigest, nil
}

// executeChunkData returns the summary of data, with its EndRoot.
func executeChunkData(committee *protocol.Committee, header *protocol.ResultHeader, chunk *protocol.Chunk, data []byte) (*chunkSummary, error) {
	decoded, err := decodeChunkData(committee, chunk, data)
	if err != nil {
		return nil, err
	}
	threadCount := min(runtime.GOMAXPROCS(0), maxVerifyThreads)
	execution, partial, err := checkInputs(committee.ChainID, chunk.StartRoot, decoded, threadCount)
	if err != nil {
		return nil, err
	}
	// A key that the proof lacks reads as absent, because a prefetch or a guess may name a key that
	// the chunk never accesses. ApplyStep rejects the chunk below if it did access one.
	source := func(keys []state.Key, leaves []state.Leaf) {
		for index, key := range keys {
			leaves[index], _ = partial.Get(key)
		}
	}
	t := newTransition(&committee.Parameters, header.Height, header.TimeMs, []*chunkExecution{execution}, source)
	executeLocally(t, threadCount)
	summary := execution.summarize(header.Height)
	proof, endRoot, err := partial.ApplyStep(summary.step)
	if err != nil {
		return nil, err
	}
	// A padded proof would give one input a second approvable result.
	if !bytes.Equal(proof, decoded.Proof) {
		return nil, fmt.Errorf("the proof has %d bytes, expected the canonical %d", len(decoded.Proof), len(proof))
	}
	summary.chunk.EndRoot = endRoot
	return &summary, nil
}

// checkInputs opens the proof of data on one thread while the others verify its signatures.
func checkInputs(chainID protocol.ChainID, root protocol.Hash, data *protocol.ChunkData, threadCount int,
) (execution *chunkExecution, partial *state.Partial, err error) {
	transactions := protocol.ListTransactions(data.Batches)
	count := len(transactions)
	execution = allocateChunkExecution(data.Batches, count)
	execution.candidates = make([]candidate, count)
	partCount := max(min(count/minPartSignatures, threadCount-1), 1)
	parallel.ForEach(partCount+1, func(index int) {
		if index == partCount {
			partial, err = state.OpenProof(root, data.Proof)
			return
		}
		start, end := index*count/partCount, (index+1)*count/partCount
		checkCandidates(execution.candidates[start:end], chainID, transactions[start:end])
	})
	return execution, partial, err
}

func decodeChunkData(committee *protocol.Committee, chunk *protocol.Chunk, data []byte) (*protocol.ChunkData, error) {
	var decoded protocol.ChunkData
	if err := wire.Decode(data, &decoded); err != nil {
		return nil, err
	}
	count := 0
	for index := range decoded.Batches {
		count += len(decoded.Batches[index].Transactions)
	}
	if limit := committee.Parameters.ChunkTransactions; count < 1 || count > limit {
		return nil, fmt.Errorf("%d transactions, expected 1 to %d", count, limit)
	}
	return &decoded, chunk.CheckBatches(decoded.Batches)
}

// compareChunks compares the fields that execution yields. The caller checks the others, its inputs.
func compareChunks(claimed, expected *protocol.Chunk) error {
	for _, field := range []struct {
		name              string
		claimed, expected protocol.Hash
	}{
		{"EndRoot", claimed.EndRoot, expected.EndRoot},
		{"OutcomesRoot", claimed.OutcomesRoot, expected.OutcomesRoot},
		{"WritesRoot", claimed.WritesRoot, expected.WritesRoot},
		{"WorkHash", claimed.WorkHash, expected.WorkHash},
	} {
		if field.claimed != field.expected {
			return fmt.Errorf("%s=%s, expected %s", field.name, field.claimed, field.expected)
		}
	}
	return nil
}
