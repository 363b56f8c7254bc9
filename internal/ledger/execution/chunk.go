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
	// trim counts the transactions of batches that belong to other chunks. Only a verifier's batches may be pruned.
	trim         protocol.Trim
	batches      []protocol.Batch
	transactions []transactionState
	// stepCount is the total of the atomic ones among transactions.
	stepCount int
	// maxSlotCount bounds the slots that transactions declare.
	maxSlotCount int
	loader       slotLoader
	outcomes     []protocol.Outcome
	digests      []protocol.Hash
	// accesses is the result of workingSet.closeChunk.
	accesses []protocol.Write
	// step and writes are the result of sortAccesses.
	step   state.Step
	writes []protocol.Write
}

// checkSignatures verifies the signatures of the transactions on the calling goroutine.
func (e *chunkExecution) checkSignatures() {
	check := newSignatureCheck(e.transactions)
	check.verifySignatures()
	check.updateTransactions()
}

// reset makes e the unexecuted chunk of batches, with unchecked transactions. It reuses the memory of e.
func (e *chunkExecution) reset(application Application, chainID protocol.ChainID, trim protocol.Trim, batches []protocol.Batch) {
	e.parseTransactions(application, chainID, protocol.ListTransactions(trim.CutBatches(batches)))
	count := len(e.transactions)
	e.trim, e.batches = trim, batches
	e.outcomes, e.digests = slices.Grow(e.outcomes[:0], count), slices.Grow(e.digests[:0], count)
}

// parseTransactions replaces the transactions of e, in their memory, with the unchecked ones of encodings.
func (e *chunkExecution) parseTransactions(application Application, chainID protocol.ChainID, encodings []protocol.RawTransaction) {
	clear(e.transactions)
	e.stepCount, e.maxSlotCount = 0, 0
	e.transactions = slices.Grow(e.transactions[:0], len(encodings))[:len(encodings)]
	for index, raw := range encodings {
		tx := &e.transactions[index]
		tx.ParseRaw(application, chainID, raw)
		tx.raw, tx.isChecked = raw, tx.Code == protocol.CodeMalformed
		if tx.Atomic != nil {
			tx.parseSteps()
			e.stepCount += len(tx.steps)
		}
		e.maxSlotCount += tx.countDeclaredSlots()
		for stepIndex := range tx.steps {
			e.maxSlotCount += tx.steps[stepIndex].countDeclaredSlots()
		}
	}
}

// chunkSummary is everything about an executed chunk that needs no Merkle trie.
type chunkSummary struct {
	// chunk lacks BatchesHash, StartRoot, EndRoot and DataHash.
	chunk      protocol.Chunk
	effects    protocol.ChunkEffects
	batches    []protocol.Batch
	step       state.Step
	workDigest protocol.Hash
	// encodedEffects is nil outside an Engine.
	encodedEffects []byte
}

// summarize sorts and hashes the committed chunk, whose block has height. The result is valid until reset.
func (e *chunkExecution) summarize(height uint64) chunkSummary {
	summary := chunkSummary{
		effects:    protocol.ChunkEffects{Trim: e.trim, Batches: e.trim.CutBatches(e.batches), Outcomes: e.outcomes},
		batches:    e.batches,
		workDigest: merkle.ComputeRoot(e.digests),
	}
	e.sortAccesses(height)
	summary.step, summary.effects.Writes = e.step, e.writes
	leaves := protocol.HashOutcomes(e.outcomes, func(index int) *protocol.Hash { return &e.transactions[index].ID })
	summary.chunk = protocol.Chunk{
		OutcomesRoot: merkle.ComputeRoot(leaves),
		WritesRoot:   merkle.ComputeRoot(protocol.HashWrites(summary.effects.Writes)),
		WorkHash:     protocol.HashWorkDigest(summary.workDigest),
	}
	return summary
}

// sortAccesses sets the trie step and the writes of the accesses, in ascending order of key.
func (e *chunkExecution) sortAccesses(height uint64) {
	accesses := e.accesses
	// Nearly all comparisons end within the first 16 bytes of the key, without a visit of accesses.
	type sortKey struct {
		high, low uint64
		index     int
	}
	order, writeCount := make([]sortKey, len(accesses)), 0
	for index := range accesses {
		key := &accesses[index].Key
		order[index] = sortKey{binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:]), index}
		if isChange(&accesses[index]) {
			writeCount++
		}
	}
	slices.SortFunc(order, func(a, b sortKey) int {
		if a.high != b.high {
			return cmp.Compare(a.high, b.high)
		}
		if a.low != b.low {
			return cmp.Compare(a.low, b.low)
		}
		return state.CompareKeys(accesses[a.index].Key, accesses[b.index].Key)
	})
	step := state.Step{Keys: slices.Grow(e.step.Keys[:0], len(accesses)), Writes: slices.Grow(e.step.Writes[:0], writeCount)}
	writes := slices.Grow(e.writes[:0], writeCount)
	for _, next := range order {
		access := &accesses[next.index]
		step.Keys = append(step.Keys, access.Key)
		if isChange(access) {
			writes = append(writes, *access)
			step.Writes = append(step.Writes, state.Entry{Key: access.Key, Leaf: state.Leaf{Value: access.Value, Height: height}})
		}
	}
	e.step, e.writes = step, writes
}
