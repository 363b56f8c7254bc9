package execution

import (
	"iter"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// loadGroupSize is the number of slots that are loaded together, while they are in the cache.
const loadGroupSize = 120

// countDeclaredSlots covers the inputs of tx with their derived keys, its references, its two nonce keys, its sponsor,
// its keyring and the key that it allocates.
func (tx *transactionState) countDeclaredSlots() int {
	return 2*len(tx.GetInputs()) + contract.MaxReferences + 5
}

// transactionState is a distinct transaction of a block. All of its copies share it.
type transactionState struct {
	contract.DeclaredTransaction
	raw protocol.RawTransaction
	// copyCount is 0 in every copy but the first, which stands for all of them.
	copyCount int
	// isChecked is set once Code covers the signature. Only a checked transaction has runs.
	isChecked bool
	runs      []*contractRun
	// steps has the runs of an atomic transaction. Each has isStep and no position of its own.
	steps []transactionState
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
	// transactions with its allocator all succeed.
	allocated      *slot
	allocationRank int32
	// dependencies and isMetered, which is set if the sender's key has a daily limit, are those of the latest
	// admission.
	dependencies      dependencyDepth
	isMetered, isStep bool
	// nonceFailure is the result of contract.FindNonceFailure at the latest admission.
	nonceFailure protocol.Code

	// The remaining fields are the lookahead's.
	isInFlight, wasRefused, isHedged bool
	requestedRunCount, hedgeCount    int
}

// position is one ordered copy of a transaction.
type position struct {
	transaction *transactionState
	// index is that of the copy in its chunk. section counts from the start of the transition.
	chunk, index, section int32
}

// withStep returns the position of step, an operation of the transaction at p.
func (p position) withStep(step *transactionState) position {
	p.transaction = step
	return p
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
	transactions   map[protocol.Hash]*transactionState
	feePool        *slot
	committedCount int
	lookahead      lookahead
	nonceBuffer    [state.MaxValueBytes]byte
	// seek must be set with source if the ledger has a migration.
	seek keySeeker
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
	count, slotCount := 0, 0
	for _, chunk := range chunks {
		count += len(chunk.transactions) + chunk.stepCount
		slotCount += chunk.maxSlotCount
	}
	if clear(t.transactions); t.transactions == nil {
		t.transactions = make(map[protocol.Hash]*transactionState, count)
	}
	*t = transition{
		workingSet:  workingSet{source: source, table: t.table, loader: t.loader, journal: t.journal[:0], accessed: t.accessed[:0]},
		application: application, committee: committee, parameters: &committee.Parameters, height: height, timeMs: timeMs, chunks: chunks,
		positions: slices.Grow(t.positions[:0], count), transactions: t.transactions,
	}
	t.table.reset(slotCount)
	t.loader.reset()
	parallel.ForEach(len(chunks), func(index int) { t.loadInputs(chunks[index]) })
	firstSection := 0
	for chunkIndex, chunk := range chunks {
		sectionCount := t.parameters.CountSections(len(chunk.transactions))
		for index := range chunk.transactions {
			first, section := t.addTransaction(&chunk.transactions[index]), firstSection+index*sectionCount/len(chunk.transactions)
			t.positions = append(t.positions, position{first, int32(chunkIndex), int32(index), int32(section)})
		}
		firstSection += sectionCount
	}
	if len(chunks) > 1 {
		parallel.ForEach(len(chunks), func(index int) { t.loadAllocations(chunks[index]) })
	}
	for _, chunk := range chunks {
		t.declaredCount += chunk.loader.slotCount
	}
	t.feePool = t.getSlot(contract.MakeFeePoolKey())
}

// addTransaction returns the first copy of tx.
func (t *transition) addTransaction(tx *transactionState) *transactionState {
	if first := t.transactions[tx.ID]; first != nil {
		first.copyCount++
		return first
	}
	t.transactions[tx.ID], tx.copyCount = tx, 1
	for index := range tx.steps {
		t.transactions[tx.steps[index].getTaskID()] = &tx.steps[index]
	}
	if tx.allocator != nil {
		tx.allocationRank = tx.allocator.allocationCount
		tx.allocator.allocationCount++
	}
	return tx
}

// loadInputs links the transactions of chunk to their slots. Calls for different chunks may be
// concurrent, and the slots are loaded when all have returned.
func (t *transition) loadInputs(chunk *chunkExecution) {
	loader := &chunk.loader
	loader.reset()
	for index := range chunk.transactions {
		tx := &chunk.transactions[index]
		if tx.Code != protocol.CodeNone {
			continue
		}
		t.declareSlots(loader, tx)
		for stepIndex := range tx.steps {
			t.declareSlots(loader, &tx.steps[stepIndex])
		}
		if len(loader.unloaded) >= loadGroupSize {
			loader.loadSlots(t.source)
		}
	}
	loader.loadSlots(t.source)
}

func (t *transition) declareSlots(loader *slotLoader, tx *transactionState) {
	tx.nonceWord = loader.declareSlot(&t.table, contract.MakeNonceKey(tx.Account, tx.Nonce))
	if t.parameters.RulesVersion >= protocol.Rules2 {
		tx.nonceBucket = loader.declareSlot(&t.table, contract.MakeNonceBucketKey(tx.Account, tx.Nonce, 0))
	}
	for inputIndex, input := range tx.GetInputs() {
		tx.inputs[inputIndex] = loader.declareSlot(&t.table, input.Key)
		// Speculation has height 0, and finishes no chunk.
		if derived, found := t.application.FindDerivedKey(input.Key); found && t.height > 0 && t.parameters.RulesVersion >= protocol.Rules6 {
			loader.declareSlot(&t.table, derived)
		}
		if input.Access == contract.AccessAllocate {
			tx.allocator = tx.inputs[inputIndex]
		}
	}
	tx.payer = tx.inputs[0]
	if tx.Sponsor != nil {
		tx.payer = loader.declareSlot(&t.table, contract.MakeAccountKey(tx.Sponsor.Account))
	}
	if tx.Passkey != nil {
		tx.keyring = loader.declareSlot(&t.table, contract.MakeKeyringKey(tx.Account))
	}
}

// loadAllocations loads the slots that chunk will probably allocate or reference, which commitPrefix would
// otherwise do on one core. Calls for different chunks may be concurrent.
func (t *transition) loadAllocations(chunk *chunkExecution) {
	for index := range chunk.transactions {
		tx := &chunk.transactions[index]
		for _, reference := range tx.GetReferences(t.parameters.RulesVersion) {
			if input := tx.inputs[reference.InputIndex]; input != nil {
				chunk.loader.declareSlot(&t.table, reference.MakeKey(input.value))
			}
		}
		if tx.allocator != nil && tx.copyCount > 0 {
			allocatedIndex := contract.GetCounter(tx.allocator.value) + uint64(tx.allocationRank)
			tx.allocated = chunk.loader.declareSlot(&t.table, t.application.MakeAllocatedKey(tx.allocator.key, allocatedIndex))
		}
	}
	chunk.loader.loadSlots(t.source)
}

// selectInputs yields the slots of the inputs that tx declared with access.
func (tx *transactionState) selectInputs(access contract.Access) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		declared := tx.GetInputs()
		for index := range declared {
			if declared[index].Access == access && !yield(tx.inputs[index]) {
				return
			}
		}
	}
}

// acceptResult records the answer to a request for tx, or a speculative result.
func (t *transition) acceptResult(tx *transactionState, result taskResult) {
	if !tx.isChecked {
		tx.isChecked, tx.Code = true, result.code
	}
	if result.run != nil {
		tx.runs = append(tx.runs, result.run)
	}
	tx.isInFlight = false
}
