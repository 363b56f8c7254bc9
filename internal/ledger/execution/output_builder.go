package execution

import (
	"slices"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/meter"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// outputBuilder writes the chunks of a block to a trie, in order, and assembles the Output.
type outputBuilder struct {
	*blockInput
	trie *state.Trie
	// summaries and chunkData are indexed by chunk. The first appliedCount chunks are in trie.
	summaries    []chunkSummary
	chunkData    [][]byte
	appliedCount int
}

func (b *blockInput) newOutputBuilder(trie *state.Trie, summaries []chunkSummary) *outputBuilder {
	return &outputBuilder{blockInput: b, trie: trie, summaries: summaries, chunkData: make([][]byte, len(summaries))}
}

// applyChunks proves and writes the chunks below endIndex that are not applied yet, and completes their summaries.
func (o *outputBuilder) applyChunks(endIndex int) {
	summaries, chunkData := o.summaries[o.appliedCount:endIndex], o.chunkData[o.appliedCount:endIndex]
	steps := make([]state.Step, len(summaries))
	for index := range summaries {
		steps[index] = summaries[index].step
	}
	root := o.trie.Root()
	endRoots := o.trie.ApplySteps(steps, func(index int, proof []byte) {
		summary := &summaries[index]
		chunkData[index] = encodeChunkData(summary.effects.Trim, summary.batches, proof)
		summary.chunk.BatchesHash = protocol.NewChunkRange(summary.effects.Trim, summary.batches).ComputeHash()
		summary.chunk.DataHash = protocol.HashChunkData(chunkData[index])
	})
	for index := range summaries {
		chunk := &summaries[index].chunk
		chunk.StartRoot, chunk.EndRoot, root = root, endRoots[index], endRoots[index]
	}
	o.appliedCount = endIndex
}

// revertChunks returns the trie to the state of the block's parent.
func (o *outputBuilder) revertChunks() {
	for _, summary := range slices.Backward(o.summaries[:o.appliedCount]) {
		entries := make([]state.Entry, len(summary.effects.Writes))
		for index, write := range summary.effects.Writes {
			entries[index] = state.Entry{Key: write.Key, Leaf: write.Old}
		}
		o.trie.Update(entries)
	}
	o.appliedCount = 0
}

// buildOutput applies the remaining chunks, which must all be summarized.
func (o *outputBuilder) buildOutput() *Output {
	o.applyChunks(len(o.summaries))
	output := &Output{Executed: protocol.ExecutedBlock{Block: *o.block}, ChunkData: o.chunkData}
	var chunks []protocol.Chunk
	for index := range o.summaries {
		summary := &o.summaries[index]
		meter.Count(meter.Commit, len(summary.effects.Outcomes))
		chunks = append(chunks, summary.chunk)
		output.Executed.Effects = append(output.Executed.Effects, summary.effects)
		output.WorkDigests = append(output.WorkDigests, summary.workDigest)
		if summary.encodedEffects != nil {
			output.Executed.EncodedEffects = append(output.Executed.EncodedEffects, summary.encodedEffects)
		}
	}
	output.Executed.Result = protocol.NewResult(&o.parent, &o.block.Header, o.voided, chunks)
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
