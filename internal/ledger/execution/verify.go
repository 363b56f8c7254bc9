package execution

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// maxVerifyThreads bounds the cores of one verification, and with them the runs at risk of waste.
	maxVerifyThreads = 8
	// threadWork iterations of the contract take about two milliseconds. A thread with less to do costs more CPU
	// time in wake-ups and spinning than it saves in latency.
	threadWork = 20_000
)

var (
	// ErrWrongData reports data that does not have the chunk's DataHash. It proves nothing about the chunk.
	ErrWrongData = errors.New("chunk data does not match DataHash")
	// ErrWrongChunk reports a chunk that is not the canonical execution of the data it commits to.
	ErrWrongChunk = errors.New("wrong chunk")
)

// verifierTransitions holds transitions of one chunk.
var verifierTransitions = parallel.FreeList[transition]{New: func() *transition { return &transition{chunks: []*chunkExecution{{}}} }}

// VerifyChunk executes data, the encoded protocol.ChunkData of chunk, at header's height and time,
// and checks every field of chunk. The caller checks that chunk belongs to header. The error wraps
// ErrWrongData or ErrWrongChunk, and is the same on every machine.
func VerifyChunk(application Application, committee *protocol.Committee, header *protocol.ResultHeader, chunk *protocol.Chunk, data []byte) (workDigest protocol.Hash, err error) {
	if protocol.HashChunkData(data) != chunk.DataHash {
		return protocol.Hash{}, ErrWrongData
	}
	summary, err := executeChunkData(application, committee, header, chunk, data)
	if err == nil {
		err = compareChunks(chunk, &summary.chunk)
	}
	if err != nil {
		return protocol.Hash{}, fmt.Errorf("%w at height %d: %w", ErrWrongChunk, header.Height, err)
	}
	return summary.workDigest, nil
}

// executeChunkData returns the summary of data, with its EndRoot.
func executeChunkData(application Application, committee *protocol.Committee, header *protocol.ResultHeader, chunk *protocol.Chunk, data []byte) (*chunkSummary, error) {
	decoded, err := decodeChunkData(committee, chunk, data)
	if err != nil {
		return nil, err
	}
	t := verifierTransitions.Get()
	defer verifierTransitions.Put(t)
	execution := t.chunks[0]
	execution.reset(application, committee.ChainID, decoded.GetExcess(), decoded.Batches)
	var checking sync.WaitGroup
	defer checking.Wait()
	check := newSignatureCheck(execution.transactions)
	threadCount := chooseThreadCount(len(execution.transactions)+execution.stepCount, committee.Parameters.Work)
	if threadCount == 1 {
		check.verifySignatures()
	} else {
		checking.Go(check.verifySignatures)
	}
	partial, err := state.OpenProof(chunk.StartRoot, decoded.Proof)
	if err != nil {
		return nil, err
	}
	defer partial.Release()
	// A key that the proof lacks reads as absent, because a prefetch or a guess may name a key that
	// the chunk never accesses. ApplyStep rejects the chunk below if it did access one.
	t.reset(application, committee, header.Height, header.TimeMs, t.chunks, partial.GetMany)
	var seekErr error
	t.seek = func(start state.Key) (state.Key, bool) {
		key, isFound, err := partial.Seek(start)
		seekErr = cmp.Or(seekErr, err)
		return key, isFound
	}
	checking.Wait()
	check.updateTransactions()
	if newLocalDriver(threadCount).commitTransition(t); seekErr != nil {
		return nil, seekErr
	}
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

// chooseThreadCount returns the threads that verify runCount runs of work iterations each.
func chooseThreadCount(runCount int, work uint64) int {
	usefulCount := (runCount*int(min(work, threadWork)) + threadWork - 1) / threadWork
	return max(min(usefulCount, runtime.GOMAXPROCS(0), runtime.NumCPU(), maxVerifyThreads), 1)
}

func decodeChunkData(committee *protocol.Committee, chunk *protocol.Chunk, data []byte) (*protocol.ChunkData, error) {
	var decoded protocol.ChunkData
	if err := wire.Decode(data, &decoded); err != nil {
		return nil, err
	}
	count := protocol.NewChunkRange(decoded.Trim, decoded.Batches).CountTransactions()
	if limit := committee.Parameters.GetMaxChunkTransactions(); count < 1 || count > limit {
		return nil, fmt.Errorf("%d transactions, expected 1 to %d", count, limit)
	}
	return &decoded, chunk.CheckData(&decoded)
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
