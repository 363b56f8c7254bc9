package execution

import (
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

// loadState completes a transition that was created without a source.
func (t *transition) loadState(source leafSource) {
	t.source = source
	parallel.ForEach(len(t.chunks), func(index int) { t.chunks[index].loader.loadSlots(source) })
	t.loadDependentSlots()
}

// loadDependentSlots loads the fee pool, and the slots whose keys depend on the values of the inputs.
func (t *transition) loadDependentSlots() {
	if len(t.chunks) > 1 {
		parallel.ForEach(len(t.chunks), func(index int) { t.loadAllocations(t.chunks[index]) })
	}
	for _, chunk := range t.chunks {
		t.declaredCount += chunk.loader.slotCount
	}
	t.feePool = t.getSlot(contract.MakeFeePoolKey())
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
		t.declareDerivedSlot(loader, input.Key)
		if input.Access == contract.AccessAllocate {
			tx.allocator, tx.allocationStep = tx.inputs[inputIndex], tx.predictIncrease(&input.Key)
		}
	}
	tx.payer = tx.inputs[0]
	if tx.Sponsor != nil {
		tx.payer = loader.declareSlot(&t.table, contract.MakeAccountKey(tx.Sponsor.Account))
	}
	if tx.Passkey != nil {
		tx.keyring = loader.declareSlot(&t.table, contract.MakeKeyringKey(tx.Account))
	}
	for key := range tx.visitUndeclaredKeys {
		loader.declareSlot(&t.table, key)
		t.declareDerivedSlot(loader, key)
	}
}

// declareDerivedSlot declares the key that Application.FinishChunk updates with key, if any.
func (t *transition) declareDerivedSlot(loader *slotLoader, key state.Key) {
	// Speculation has height 0, and finishes no chunk.
	if t.height > 0 && t.parameters.RulesVersion >= protocol.Rules6 {
		if derived, found := t.application.FindDerivedKey(key); found {
			loader.declareSlot(&t.table, derived)
		}
	}
}

// visitUndeclaredKeys iterates over the keys that the runs of tx change, although they are no inputs.
func (tx *transactionState) visitUndeclaredKeys(yield func(state.Key) bool) {
	for _, run := range tx.runs {
		for index := range run.calls {
			call := &run.calls[index]
			isInput := func(input contract.Input) bool { return input.Key.Equal(&call.key) }
			if (call.kind == callIncrease || call.kind == callWrite) && !slices.ContainsFunc(tx.GetInputs(), isInput) && !yield(call.key) {
				return
			}
		}
	}
}

// predictIncrease returns what the first run of tx adds to the counter with key, or 1 without a run.
func (tx *transactionState) predictIncrease(key *state.Key) (amount uint32) {
	if len(tx.runs) == 0 {
		return 1
	}
	run := tx.runs[0]
	for index := range run.calls {
		call := &run.calls[index]
		if run.code == protocol.CodeNone && (call.kind == callAllocate || call.kind == callIncrease) && call.key.Equal(key) {
			amount += uint32(call.amount)
		}
	}
	return amount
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
		if tx.allocationStep > 0 && tx.copyCount > 0 {
			allocatedIndex := contract.GetCounter(tx.allocator.value) + uint64(tx.allocationSum) - 1
			tx.allocated = chunk.loader.declareSlot(&t.table, t.application.MakeAllocatedKey(tx.allocator.key, allocatedIndex))
		}
	}
	chunk.loader.loadSlots(t.source)
}
