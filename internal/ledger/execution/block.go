package execution

import (
	"runtime"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/meter"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Output is an executed block with the encoded protocol.ChunkData and the work digest of each chunk.
type Output struct {
	Executed    protocol.ExecutedBlock
	ChunkData   [][]byte
	WorkDigests []protocol.Hash
}

// blockInput is the input of a result. batches are the block's batches that are not voided.
type blockInput struct {
	application Application
	committee   *protocol.Committee
	parent      protocol.ResultHeader
	block       *protocol.Block
	voided      bitmap.Bitmap
	batches     []protocol.Batch
}

// ExecuteBlock executes block on local cores and applies it to trie, which must be the state of
// parent. batches are the batches of block that are not voided, in order, already checked against
// their headers, none of them empty. The output aliases block, voided and batches. Tests and the
// CometBFT baseline use it; executors use an Engine.
func ExecuteBlock(application Application, committee *protocol.Committee, trie *state.Trie, parent *protocol.ResultHeader, block *protocol.Block,
	voided bitmap.Bitmap, batches []protocol.Batch,
) *Output {
	input := &blockInput{application, committee, *parent, block, voided, batches}
	return input.executeTransition(input.startTransition(input.parseChunks(true), trie), trie, runtime.GOMAXPROCS(0))
}

// executeTransition commits t on threadCount local cores and applies it to trie.
func (b *blockInput) executeTransition(t *transition, trie *state.Trie, threadCount int) *Output {
	newLocalDriver(threadCount).commitTransition(t)
	summaries := make([]chunkSummary, len(t.chunks))
	parallel.ForEach(len(summaries), func(index int) { summaries[index] = t.chunks[index].summarize(t.height) })
	return b.applySummaries(trie, summaries)
}

// parseChunks splits the batches into chunks and parses them on all cores.
func (b *blockInput) parseChunks(checkSignatures bool) []*chunkExecution {
	ranges := b.committee.SplitChunks(b.block, b.voided)
	batches, chunks := protocol.DistributeBatches(ranges, b.batches), make([]*chunkExecution, len(ranges))
	parallel.ForEach(len(chunks), func(index int) {
		chunks[index] = newChunkExecution(b.application, b.committee.ChainID, ranges[index].Trim, batches[index], checkSignatures)
	})
	return chunks
}

func (b *blockInput) startTransition(chunks []*chunkExecution, trie *state.Trie) *transition {
	t := newTransition(b.application, b.committee, b.block.Header.Height, b.block.Header.TimeMs, chunks, trie.GetMany)
	t.seek = trie.Seek
	return t
}

// applySummaries writes the chunks to trie and assembles the output.
func (b *blockInput) applySummaries(trie *state.Trie, summaries []chunkSummary) *Output {
	output := &Output{Executed: protocol.ExecutedBlock{Block: *b.block}}
	var steps []state.Step
	var chunks []protocol.Chunk
	for index := range summaries {
		summary := &summaries[index]
		meter.Count(meter.Commit, len(summary.effects.Outcomes))
		steps, chunks = append(steps, summary.step), append(chunks, summary.chunk)
		output.Executed.Effects = append(output.Executed.Effects, summary.effects)
		output.WorkDigests = append(output.WorkDigests, summary.workDigest)
	}
	root := trie.Root()
	output.ChunkData = make([][]byte, len(chunks))
	endRoots := trie.ApplySteps(steps, func(index int, proof []byte) {
		trim, batches := summaries[index].effects.Trim, summaries[index].batches
		output.ChunkData[index] = encodeChunkData(trim, batches, proof)
		chunks[index].BatchesHash = protocol.NewChunkRange(trim, batches).ComputeHash()
		chunks[index].DataHash = protocol.HashChunkData(output.ChunkData[index])
	})
	for index := range chunks {
		chunks[index].StartRoot, chunks[index].EndRoot, root = root, endRoots[index], endRoots[index]
	}
	output.Executed.Result = protocol.NewResult(&b.parent, &b.block.Header, b.voided, chunks)
	return output
}

func encodeChunkData(trim protocol.Trim, batches []protocol.Batch, proof []byte) []byte {
	const framingBytes = 64 // More than a batch header or a length prefix.
	data := protocol.NewChunkData(trim, batches, proof)
	size := len(proof) + len(data.Siblings)*len(protocol.Hash{}) + framingBytes
	for _, batch := range data.Batches {
		size += framingBytes
		for _, transaction := range batch.Transactions {
			size += len(transaction) + 2
		}
	}
	return wire.Append(make([]byte, 0, size), data)
}
