package execution

import (
	"runtime"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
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
	return input.executeTransition(input.startTransition(input.parseChunks((*chunkExecution).checkSignatures), trie), trie, runtime.GOMAXPROCS(0))
}

// executeTransition commits t on threadCount local cores and applies it to trie.
func (b *blockInput) executeTransition(t *transition, trie *state.Trie, threadCount int) *Output {
	newLocalDriver(threadCount).commitTransition(t)
	summaries := make([]chunkSummary, len(t.chunks))
	parallel.ForEach(len(summaries), func(index int) { summaries[index] = t.chunks[index].summarize(t.height) })
	return b.newOutputBuilder(trie, summaries).buildOutput()
}

// parseChunks splits the batches into chunks and parses them on all cores. It calls prepare with each, on the same core.
func (b *blockInput) parseChunks(prepare func(*chunkExecution)) []*chunkExecution {
	ranges := b.committee.Results().SplitChunks(b.block, b.voided)
	batches, chunks := protocol.DistributeBatches(ranges, b.batches), make([]*chunkExecution, len(ranges))
	parallel.ForEach(len(chunks), func(index int) {
		chunks[index] = new(chunkExecution)
		chunks[index].reset(b.application, b.committee.ChainID, ranges[index].Trim, batches[index])
		prepare(chunks[index])
	})
	return chunks
}

func (b *blockInput) startTransition(chunks []*chunkExecution, trie *state.Trie) *transition {
	t := newTransition(b.application, b.committee, b.block.Header.Height, b.block.Header.TimeMs, chunks, trie.GetMany)
	t.seek = trie.Seek
	return t
}
