package execution

import (
	"slices"

	"github.com/remint/remint/internal/merkle"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

// chunkExecution is the input of one chunk and what a transition makes of it.
type chunkExecution struct {
	batches    []protocol.Batch
	candidates []candidate
	outcomes   []protocol.Outcome
	digests    []protocol.Hash
	// accesses is the result of workingSet.closeChunk.
	accesses []protocol.Write
}

// newChunkExecution parses the transactions of batches. With checkSignatures it also verifies them.
func newChunkExecution(chainID protocol.ChainID, batches []protocol.Batch, checkSignatures bool) *chunkExecution {
	transactions := protocol.ListTransactions(batches)
	count := len(transactions)
	chunk := &chunkExecution{
		batches: batches, candidates: make([]candidate, count),
		outcomes: make([]protocol.Outcome, 0, count), digests: make([]protocol.Hash, 0, count),
	}
	var checked []protocol.CheckedTransaction
	if checkSignatures {
		checked = protocol.CheckTransactions(chainID, transactions)
	}
	for index, raw := range transactions {
		c := &chunk.candidates[index]
		if checkSignatures {
			c.CheckedTransaction = checked[index]
		} else {
			c.CheckedTransaction = protocol.ParseTransaction(chainID, raw)
		}
		c.raw, c.isChecked = raw, checkSignatures || c.Code == protocol.CodeMalformed
	}
	return chunk
}

// chunkSummary is everything about an executed chunk that needs no Merkle trie.
type chunkSummary struct {
	// chunk lacks StartRoot, EndRoot and DataHash.
	chunk      protocol.Chunk
	effects    protocol.ChunkEffects
	step       state.Step
	workDigest protocol.Hash
}

// summarize sorts and hashes the committed chunk, whose block has height.
func (e *chunkExecution) summarize(height uint64) chunkSummary {
	summary := chunkSummary{
		effects:    protocol.ChunkEffects{Batches: e.batches, Outcomes: e.outcomes},
		workDigest: merkle.ComputeRoot(e.digests),
	}
	summary.step, summary.effects.Writes = sortAccesses(e.accesses, height)
	headers := make([]protocol.BatchHeader, len(e.batches))
	for index := range e.batches {
		headers[index] = e.batches[index].Header
	}
	leaves := make([]protocol.Hash, len(e.outcomes))
	for index, outcome := range e.outcomes {
		leaves[index] = protocol.HashOutcome(e.candidates[index].ID, outcome)
	}
	summary.chunk = protocol.Chunk{
		BatchesHash:  protocol.HashBatchList(headers),
		OutcomesRoot: merkle.ComputeRoot(leaves),
		WritesRoot:   merkle.ComputeRoot(protocol.HashWrites(summary.effects.Writes)),
		WorkHash:     protocol.HashWorkDigest(summary.workDigest),
	}
	return summary
}

// sortAccesses returns the trie step and the writes of accesses, in ascending order of key.
func sortAccesses(accesses []protocol.Write, height uint64) (state.Step, []protocol.Write) {
	order, writeCount := make([]int32, len(accesses)), 0
	for index := range accesses {
		order[index] = int32(index)
		if accesses[index].Value != nil {
			writeCount++
		}
	}
	slices.SortFunc(order, func(a, b int32) int { return state.CompareKeys(accesses[a].Key, accesses[b].Key) })
	step := state.Step{Keys: make([]state.Key, 0, len(accesses)), Writes: make([]state.Entry, 0, writeCount)}
	writes := slices.Grow([]protocol.Write(nil), writeCount)
	for _, index := range order {
		access := &accesses[index]
		step.Keys = append(step.Keys, access.Key)
		if access.Value != nil {
			writes = append(writes, *access)
			step.Writes = append(step.Writes, state.Entry{Key: access.Key, Leaf: state.Leaf{Value: access.Value, Height: height}})
		}
	}
	return step, writes
}
