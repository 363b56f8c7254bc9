package execution

import (
	"iter"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// maxRunCount bounds the runs that an operation keeps, each of which every plan may replay. A further one replaces the oldest.
const maxRunCount = 8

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
	// allocated, if not nil, is the slot that the transaction allocates if it and the earlier ones raise the counter of
	// allocator as expected: it by allocationStep, and all of them by allocationSum.
	allocated                     *slot
	allocationStep, allocationSum uint32
	// dependencies and isMetered, which is set if the sender's key has a daily limit, are those of the latest
	// admission.
	dependencies      dependencyDepth
	isMetered, isStep bool
	// nonceFailure is the result of contract.FindNonceFailure at the latest admission.
	nonceFailure protocol.Code

	// The remaining fields are the lookahead's.
	isInFlight, wasRefused, isHedged bool
	hedgeCount, hedgeSearchCount     uint8
	requestedRunCount                int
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
	// runOnDemand, if not nil, is called by commitPrefix for an operation without a valid run.
	runOnDemand func(*transactionState, inputValues) *contractRun
	// onChunkCommitted, if not nil, is called by commitPrefix after the last transaction of a chunk.
	onChunkCommitted func(chunkIndex int)
}

// newTransition returns the transition of chunks. source must stay valid for all later calls, or be
// replaced by an equal one. If it is nil, the caller must call loadState first.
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
	if source != nil {
		t.loadDependentSlots()
	}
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
		tx.allocator.allocationCount += tx.allocationStep
		tx.allocationSum = tx.allocator.allocationCount
	}
	return tx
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
func (tx *transactionState) acceptResult(result taskResult) {
	if !tx.isChecked {
		tx.isChecked, tx.Code = true, result.code
	}
	if result.run != nil {
		tx.runs = append(tx.runs[max(len(tx.runs)+1-maxRunCount, 0):], result.run)
	}
	tx.isInFlight = false
}
