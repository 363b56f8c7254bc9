package execution

import (
	"iter"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/parallel"
)

const (
	// loadGroupSize is the number of slots that are loaded together, while they are in the cache.
	loadGroupSize = 120
	// maxDeclaredSlots covers the inputs of a transaction, its two nonce keys, its sponsor, its keyring and the key that it allocates.
	maxDeclaredSlots = contract.MaxInputs + 5
)

// candidate is a distinct transaction of a block. All of its copies share it.
type candidate struct {
	contract.DeclaredTransaction
	raw protocol.RawTransaction
	// copyCount is 0 in every copy but the first, which stands for all of them.
	copyCount int
	// isChecked is set once Code covers the signature. Only a checked transaction has runs.
	isChecked bool
	runs      []*contractRun
	// speculation, if not nil, saves the speculator a lookup of ID.
	speculation *speculation

	// inputs has a slot for each declared input. allocator is the one with contract.AccessAllocate, or nil.
	inputs    [contract.MaxInputs]*slot
	allocator *slot
	// nonceBucket is that of level 0, or nil under protocol.Rules1.
	nonceWord, nonceBucket *slot
	// payer is the account that pays the fee. keyring is the sender's, or nil without a passkey.
	payer, keyring *slot
	// allocated, if not nil, is the slot that the transaction allocates if the allocationRank earlier
	// candidates with its allocator all succeed.
	allocated      *slot
	allocationRank int32
	// dependencies is that of the latest admission.
	dependencies dependencyDepth

	// The remaining fields are the lookahead's.
	isInFlight, wasRefused, isHedged bool
	requestedRunCount, hedgeCount    int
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
	application    Application
	committee      *protocol.Committee
	parameters     *protocol.Parameters
	height, timeMs uint64
	chunks         []*chunkExecution
	positions      []position
	candidates     map[protocol.Hash]*candidate
	feePool        *slot
	committedCount int
	lookahead      lookahead
	nonceBuffer    [state.MaxValueBytes]byte
	// onChunkCommitted, if not nil, is called by commitPrefix after the last transaction of a chunk.
	onChunkCommitted func(chunkIndex int)
}

// newTransition returns the transition of chunks. source must stay valid for all later calls, or be
// replaced by an equal one.
func newTransition(application Application, committee *protocol.Committee, height, timeMs uint64, chunks []*chunkExecution, source leafSource) *transition {
	t := new(transition)
	t.reset(application, committee, height, timeMs, chunks, source)
	return t
}

// reset makes t equal to the result of newTransition. It reuses the memory of the slots and the
// maps, but not that of values, which may still be referenced.
func (t *transition) reset(application Application, committee *protocol.Committee, height, timeMs uint64, chunks []*chunkExecution, source leafSource) {
	count := 0
	for _, chunk := range chunks {
		count += len(chunk.candidates)
	}
	if clear(t.candidates); t.candidates == nil {
		t.candidates = make(map[protocol.Hash]*candidate, count)
	}
	*t = transition{
		workingSet:  workingSet{source: source, table: t.table, loader: t.loader, journal: t.journal[:0], accessed: t.accessed[:0]},
		application: application, committee: committee, parameters: &committee.Parameters, height: height, timeMs: timeMs, chunks: chunks,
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
	for index := range chunk.candidates {
		c := &chunk.candidates[index]
		if c.Code != protocol.CodeNone {
			continue
		}
		c.nonceWord = loader.declareSlot(&t.table, contract.MakeNonceKey(c.Account, c.Nonce))
		if t.parameters.RulesVersion >= protocol.Rules2 {
			c.nonceBucket = loader.declareSlot(&t.table, contract.MakeNonceBucketKey(c.Account, c.Nonce, 0))
		}
		for inputIndex, input := range c.GetInputs() {
			if c.inputs[inputIndex] = loader.declareSlot(&t.table, input.Key); input.Access == contract.AccessAllocate {
				c.allocator = c.inputs[inputIndex]
			}
		}
		if c.payer = c.inputs[0]; c.Sponsor != nil {
			c.payer = loader.declareSlot(&t.table, contract.MakeAccountKey(c.Sponsor.Account))
		}
		if c.Passkey != nil {
			c.keyring = loader.declareSlot(&t.table, contract.MakeKeyringKey(c.Account))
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
			c.allocated = chunk.loader.declareSlot(&t.table, t.application.MakeAllocatedKey(c.allocator.key, allocatedIndex))
		}
	}
	chunk.loader.loadSlots(t.source)
}

// selectInputs yields the slots of the inputs that c declared with access.
func (c *candidate) selectInputs(access contract.Access) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		declared := c.GetInputs()
		for index := range declared {
			if declared[index].Access == access && !yield(c.inputs[index]) {
				return
			}
		}
	}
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
