package execution

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// chunkExecution is the input of one chunk and what a transition makes of it.
type chunkExecution struct {
	trim         protocol.Trim
	wholeBatches []protocol.Batch
	transactions []transactionState
	// stepCount is the total of the atomic ones among transactions.
	stepCount int
	loader    slotLoader
	outcomes  []protocol.Outcome
	digests   []protocol.Hash
	// accesses is the result of workingSet.closeChunk.
	accesses []protocol.Write
}

// newChunkExecution parses the transactions that trim leaves of batches. With checkSignatures it also verifies them.
func newChunkExecution(application Application, chainID protocol.ChainID, trim protocol.Trim, batches []protocol.Batch, checkSignatures bool) *chunkExecution {
	chunk := new(chunkExecution)
	if chunk.reset(application, chainID, trim, batches); checkSignatures {
		check := newSignatureCheck(chunk.transactions)
		check.verifySignatures()
		check.updateTransactions()
	}
	return chunk
}

// reset makes e the unexecuted chunk of batches, with unchecked transactions. It reuses the memory of e.
func (e *chunkExecution) reset(application Application, chainID protocol.ChainID, trim protocol.Trim, batches []protocol.Batch) {
	e.parseTransactions(application, chainID, protocol.ListTransactions(trim.CutBatches(batches)))
	count := len(e.transactions)
	e.trim, e.wholeBatches = trim, batches
	e.outcomes, e.digests, e.accesses = slices.Grow(e.outcomes[:0], count), slices.Grow(e.digests[:0], count), nil
}

// parseTransactions replaces the transactions of e, in their memory, with the unchecked ones of encodings.
func (e *chunkExecution) parseTransactions(application Application, chainID protocol.ChainID, encodings []protocol.RawTransaction) {
	clear(e.transactions)
	e.stepCount = 0
	e.transactions = slices.Grow(e.transactions[:0], len(encodings))[:len(encodings)]
	for index, raw := range encodings {
		tx := &e.transactions[index]
		tx.ParseRaw(application, chainID, raw)
		tx.raw, tx.isChecked = raw, tx.Code == protocol.CodeMalformed
		if tx.Atomic != nil {
			tx.parseSteps()
			e.stepCount += len(tx.steps)
		}
	}
}

// chunkSummary is everything about an executed chunk that needs no Merkle trie.
type chunkSummary struct {
	// chunk lacks StartRoot, EndRoot and DataHash.
	chunk        protocol.Chunk
	effects      protocol.ChunkEffects
	wholeBatches []protocol.Batch
	step         state.Step
	workDigest   protocol.Hash
}

// summarize sorts and hashes the committed chunk, whose block has height.
func (e *chunkExecution) summarize(height uint64) chunkSummary {
	summary := chunkSummary{
		effects:      protocol.ChunkEffects{Trim: e.trim, Batches: e.trim.CutBatches(e.wholeBatches), Outcomes: e.outcomes},
		wholeBatches: e.wholeBatches,
		workDigest:   merkle.ComputeRoot(e.digests),
	}
	summary.step, summary.effects.Writes = sortAccesses(e.accesses, height)
	leaves := make([]protocol.Hash, len(e.outcomes))
	for index, outcome := range e.outcomes {
		leaves[index] = protocol.HashOutcome(e.transactions[index].ID, outcome)
	}
	summary.chunk = protocol.Chunk{
		BatchesHash:  protocol.NewChunkRange(e.trim, e.wholeBatches).ComputeHash(),
		OutcomesRoot: merkle.ComputeRoot(leaves),
		WritesRoot:   merkle.ComputeRoot(protocol.HashWrites(summary.effects.Writes)),
		WorkHash:     protocol.HashWorkDigest(summary.workDigest),
	}
	return summary
}

// sortAccesses returns the trie step and the writes of accesses, in ascending order of key.
func sortAccesses(accesses []protocol.Write, height uint64) (state.Step, []protocol.Write) {
	// Most comparisons end at prefix, the first 8 bytes of the key, without a visit of accesses.
	type sortKey struct {
		prefix uint64
		index  int
	}
	order, writeCount := make([]sortKey, len(accesses)), 0
	for index := range accesses {
		order[index] = sortKey{binary.BigEndian.Uint64(accesses[index].Key[:]), index}
		if isChange(&accesses[index]) {
			writeCount++
		}
	}
	slices.SortFunc(order, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return state.CompareKeys(accesses[a.index].Key, accesses[b.index].Key)
	})
	step := state.Step{Keys: make([]state.Key, 0, len(accesses)), Writes: make([]state.Entry, 0, writeCount)}
	writes := slices.Grow([]protocol.Write(nil), writeCount)
	for _, next := range order {
		access := &accesses[next.index]
		step.Keys = append(step.Keys, access.Key)
		if isChange(access) {
			writes = append(writes, *access)
			step.Writes = append(step.Writes, state.Entry{Key: access.Key, Leaf: state.Leaf{Value: access.Value, Height: height}})
		}
	}
	return step, writes
}
