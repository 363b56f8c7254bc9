package execution

import (
	"slices"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

const (
	// loadGroupSize is the number of slots that are loaded together, while they are in the cache.
	loadGroupSize = 120
	// maxDeclaredSlots covers the inputs of a transaction, its nonces and the key that it allocates.
	maxDeclaredSlots = contract.MaxInputs + 2
)

// candidate is a distinct transaction of a block. All of its copies share it.
type candidate struct {
	protocol.CheckedTransaction
	raw protocol.RawTransaction
	// copyCount is 0 in every copy but the first, which stands for all of them.
	copyCount int
	// isChecked is set once Code covers the signature. Only a checked transaction has runs.
	isChecked bool
	runs      []*contractRun
	// speculation, if not nil, saves the speculator a lookup of ID.
	speculation *speculation

	// inputs has a slot for each contract.AppendInputs key. readable, writable and allocator are
	// the inputs with that contract.Access, or nil.
	inputs                        [contract.MaxInputs]*slot
	nonces                        *slot
	readable, writable, allocator *slot
	// allocated, if not nil, is the slot that the transaction allocates if the allocationRank earlier
	// candidates with its allocator all succeed.
	allocated      *slot
	allocationRank int32

	// The remaining fields are the lookahead's.
	isInFlight, wasRefused, isHedged bool
	requestedRunCount                int
}

// position is one ordered copy of a transaction.
type position struct {
	candidate *candidate
	chunk     int32
}

// transition is the state transition function of consecutive chunks of one block. It performs no
// run and no signature check itself: its driver alternates commitPrefix and planRequests, and
// passes the results to acceptResult. It is not safe for concurrent use.
type transition struct {
	workingSet
	parameters     *protocol.Parameters
	height, timeMs uint64
	chunks         []*chunkExecution
	positions      []position
	candidates     map[protocol.Hash]*candidate
	feePool        *slot
	committedCount int
	lookahead      lookahead
	// onChunkCommitted, if not nil, is called by commitPrefix after the last transaction of a chunk.
	onChunkCommitted func(chunkIndex int)
}

// newTransition returns the transition of chunks. source must stay valid for all later calls, or be
// replaced by an equal one.
func newTransition(parameters *protocol.Parameters, height, timeMs uint64, chunks []*chunkExecution, source leafSource) *transition {
	t := new(transition)
	t.reset(parameters, height, timeMs, chunks, source)
	return t
}

// reset makes t equal to the result of newTransition. It reuses the memory of the slots and the
// maps, but not that of values, which may still be referenced.
func (t *transition) reset(parameters *protocol.Parameters, height, timeMs uint64, chunks []*chunkExecution, source leafSource) {
	count := 0
	for _, chunk := range chunks {
		count += len(chunk.candidates)
	}
	if clear(t.candidates); t.candidates == nil {
		t.candidates = make(map[protocol.Hash]*candidate, count)
	}
	*t = transition{
		workingSet: workingSet{source: source, table: t.table, loader: t.loader, journal: t.journal[:0], accessed: t.accessed[:0]},
		parameters: parameters, height: height, timeMs: timeMs, chunks: chunks,
		positions: slices.Grow(t.positions[:0], count), candidates: t.candidates,
	}
	t.table.reset(maxDeclaredSlots * count)
	t.loader.reset()
	parallel.ForEach(len(chunks), func(index int) { t.loadInputs(chunks[index]) })
	for chunkIndex, chunk := range chunks {
		for index := range chunk.candidates {
			t.positions = append(t.positions, position{t.addCandidate(&chunk.candidates[index]), int32(chunkIndex)})
		}
	}
	if len(chunks) > 1 {
		parallel.ForEach(len(chunks), func(index int) { t.loadAllocations(chunks[index]) })
	}
	for _, chunk := range chunks {
		t.declaredCount += chunk.loader.slotCount
	}
	t.feePool = t.getSlot(contract.MakeFeePoolKey())
}

// addCandidate returns the first copy of c.
func (t *transition) addCandidate(c *candidate) *candidate {
	if first := t.candidates[c.ID]; first != nil {
		first.copyCount++
		return first
	}
	t.candidates[c.ID], c.copyCount = c, 1
	if c.allocator != nil {
		c.allocationRank = c.allocator.allocationCount
		c.allocator.allocationCount++
	}
	return c
}

// loadInputs links the candidates of chunk to their slots. Calls for different chunks may be
// concurrent, and the slots are loaded when all have returned.
func (t *transition) loadInputs(chunk *chunkExecution) {
	loader := &chunk.loader
	loader.reset()
	var buffer [contract.MaxInputs]contract.Input
	for index := range chunk.candidates {
		c := &chunk.candidates[index]
		if c.Code != protocol.CodeNone {
			continue
		}
		c.nonces = loader.declareSlot(&t.table, contract.MakeNonceKey(c.Account, c.Nonce))
		for inputIndex, input := range contract.AppendInputs(buffer[:0], &c.Transaction) {
			c.setInput(inputIndex, input.Access, loader.declareSlot(&t.table, input.Key))
		}
		if len(loader.unloaded) >= loadGroupSize {
			loader.loadSlots(t.source)
		}
	}
	loader.loadSlots(t.source)
}

// loadAllocations loads the slots that chunk will probably allocate, which commitPrefix would
// otherwise do on one core. Calls for different chunks may be concurrent.
func (t *transition) loadAllocations(chunk *chunkExecution) {
	for index := range chunk.candidates {
		if c := &chunk.candidates[index]; c.allocator != nil && c.copyCount > 0 {
			allocatedIndex := contract.GetCounter(c.allocator.value) + uint64(c.allocationRank)
			c.allocated = chunk.loader.declareSlot(&t.table, contract.MakeAllocatedKey(c.allocator.key, allocatedIndex))
		}
	}
	chunk.loader.loadSlots(t.source)
}

func (c *candidate) setInput(index int, access contract.Access, input *slot) {
	c.inputs[index] = input
	switch access {
	case contract.AccessRead:
		c.readable = input
	case contract.AccessWrite:
		c.writable = input
	case contract.AccessAllocate:
		c.allocator = input
	}
}

// getCandidateSlot is getSlot without a table lookup for the keys that c declared.
func (t *transition) getCandidateSlot(c *candidate, key state.Key) *slot {
	for _, input := range c.inputs {
		if input != nil && input.key == key {
			return input
		}
	}
	if c.nonces.key == key {
		return c.nonces
	}
	if c.allocated != nil && c.allocated.key == key {
		return c.allocated
	}
	return t.getSlot(key)
}

// acceptResult records the answer to a request for c, or a speculative result.
func (t *transition) acceptResult(c *candidate, result taskResult) {
	if !c.isChecked {
		c.isChecked, c.Code = true, result.code
	}
	if result.run != nil {
		c.runs = append(c.runs, result.run)
	}
	c.isInFlight = false
}

// commitPrefix commits transactions in order until one lacks its signature check or a valid run. It
// reports whether all are committed.
func (t *transition) commitPrefix() bool {
	for ; t.committedCount < len(t.positions); t.committedCount++ {
		next := t.positions[t.committedCount]
		c, chunk := next.candidate, t.chunks[next.chunk]
		if !c.isChecked {
			return false
		}
		outcome := protocol.Outcome{Reason: t.admitTransaction(next)}
		if outcome.Reason == protocol.CodeNone {
			var run *contractRun
			if run, outcome = t.applyValidRun(next); run == nil {
				t.rollBack(0)
				return false
			}
			chunk.digests = append(chunk.digests, run.digest)
		} else if c.requestedRunCount > 0 && c.copyCount == 1 {
			t.lookahead.wastedRunCount++
		}
		t.commitJournal()
		if chunk.outcomes = append(chunk.outcomes, outcome); len(chunk.outcomes) == len(chunk.candidates) {
			chunk.accesses = t.closeChunk(t.height)
			if t.onChunkCommitted != nil {
				t.onChunkCommitted(int(next.chunk))
			}
		}
	}
	return true
}

// admitTransaction returns the code that skips the transaction, or charges its nonce and fee.
func (t *transition) admitTransaction(at position) protocol.Code {
	c, fee := at.candidate, t.parameters.Fee
	getValue := func(key state.Key) []byte { return t.access(t.getCandidateSlot(c, key)).value }
	if code := contract.CheckAdmission(getValue, &c.CheckedTransaction, t.timeMs, fee); code != protocol.CodeNone {
		return code
	}
	for _, observed := range [...]*slot{c.readable, c.writable} {
		if observed != nil && observed.writeChunk == at.chunk && int(observed.writeCount) >= t.parameters.CongestionLimit {
			return protocol.CodeCongested
		}
	}
	account, nonces, feePool := t.access(c.inputs[0]), t.access(c.nonces), t.access(t.feePool)
	account.value = t.arena.replaceCounter(account.value, contract.GetCounter(account.value)-fee)
	nonces.value = contract.AppendUsedNonce(t.arena.reserveBytes(contract.NoncesPerWord/8), nonces.value, c.Nonce)
	feePool.value = t.arena.replaceCounter(feePool.value, contract.GetCounter(feePool.value)+fee)
	return protocol.CodeNone
}

// applyValidRun applies the run of the admitted transaction whose answers match the current values.
// It returns nil, and changes nothing, if there is none.
func (t *transition) applyValidRun(at position) (*contractRun, protocol.Outcome) {
	c, mark := at.candidate, len(t.journal)
	for _, run := range c.runs {
		allocated, isValid := t.replayRun(at, run)
		if !isValid {
			t.rollBack(mark)
			continue
		}
		if run.code != protocol.CodeNone {
			t.revertValues(mark)
			// A run that failed before it accessed the key must not add the key to the proof.
			if c.writable != nil && len(run.calls) > 0 && run.calls[0].key == c.writable.key {
				t.access(c.writable).unchangedCount++
			}
		}
		return run, protocol.Outcome{Reason: run.code, Allocated: allocated}
	}
	return nil, protocol.Outcome{}
}

// replayRun applies the calls of run until an answer differs from the recorded one.
func (t *transition) replayRun(at position, run *contractRun) (allocated uint64, isValid bool) {
	for index := range run.calls {
		call := &run.calls[index]
		if call.kind == callHasTimeReached {
			if answer, _ := call.evaluate(nil, t.timeMs, &t.arena); answer != call.answer {
				return 0, false
			}
			continue
		}
		target := t.access(t.getCandidateSlot(at.candidate, call.key))
		answer, next := call.evaluate(target.value, t.timeMs, &t.arena)
		switch {
		case answer != call.answer:
			return 0, false
		case call.kind == callWrite:
			target.countWrite(at.chunk)
		case call.kind == callAmend:
			target.unchangedCount++
		case call.kind == callAllocate && run.code == protocol.CodeNone:
			allocated = contract.GetCounter(target.value)
			t.access(t.getCandidateSlot(at.candidate, contract.MakeAllocatedKey(call.key, allocated))).value = call.value
		}
		target.value = next
	}
	return allocated, true
}
