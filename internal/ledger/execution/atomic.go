package execution

import (
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// parseSteps creates the steps of an atomic transaction, whose signature check covers them.
func (tx *transactionState) parseSteps() {
	tx.steps = make([]transactionState, len(tx.Steps))
	for index := range tx.Steps {
		step := &tx.Steps[index]
		tx.steps[index] = transactionState{
			DeclaredTransaction: step.DeclaredTransaction, raw: step.Raw, isChecked: true, isStep: true,
		}
	}
	// The encoding of a step has only the first key of its party, and an operation on keys needs all of them.
	if tx.Steps[0].ChangesKeys {
		tx.steps[0].raw = tx.raw
	}
}

// getTaskID returns the key of tx in transition.transactions. That of a step is no transaction ID, because
// anybody can submit the bytes of a step as a transaction.
func (tx *transactionState) getTaskID() protocol.Hash {
	if tx.isStep {
		return protocol.HashBytes(protocol.DomainStepTask, tx.ID[:])
	}
	return tx.ID
}

// visitOperations iterates over what has runs: the steps of an atomic transaction, and otherwise tx.
func (tx *transactionState) visitOperations(yield func(*transactionState) bool) {
	if tx.steps == nil {
		yield(tx)
	}
	for index := range tx.steps {
		if !yield(&tx.steps[index]) {
			return
		}
	}
}

// countPadding returns the number of empty transactions that follow, in its batch, the copy with index in e.
func (e *chunkExecution) countPadding(index int) int {
	batches, offset := e.batches, int(e.trim.Leading)+index
	for offset >= len(batches[0].Transactions) {
		batches, offset = batches[1:], offset-len(batches[0].Transactions)
	}
	return protocol.CountLeadingPadding(batches[0].Transactions[offset+1:])
}

// checkPosition returns the code that skips the copy with index in e of an atomic transaction with stepCount steps.
// Its padding may continue in the next chunk, unless e would then have more than maxOperations operations.
func (e *chunkExecution) checkPosition(index, stepCount, maxOperations int) protocol.Code {
	if e.countPadding(index) < stepCount-1 {
		return protocol.CodeMissingPadding
	}
	unusedCount := protocol.CountLeadingPadding(e.batches[0].Transactions[e.trim.Leading:])
	if index-unusedCount+stepCount > maxOperations {
		return protocol.CodeCongested
	}
	return protocol.CodeNone
}

// measureAtomicDependencies is measureDependencies for an atomic transaction. Each effect depends on all steps.
func (t *transition) measureAtomicDependencies(at position, accesses []journalEntry) dependencyDepth {
	tx, depth := at.transaction, uint8(0)
	for step := range tx.visitOperations {
		depth = max(depth, t.measureDependencies(at.withStep(step), accesses).all)
		for _, account := range [...]*slot{step.inputs[0], step.payer} {
			fees, payments := tx.sumCharges(account, t.parameters.Fee)
			depth = max(depth, account.getFundingDepth(at.section, fees, payments))
		}
	}
	depth += uint8(tx.ChainLength - 1)
	return dependencyDepth{sender: depth, all: depth}
}

// sumCharges returns the fees that tx takes from account, and the most that its operations do.
func (tx *transactionState) sumCharges(account *slot, fee uint64) (fees, payments uint64) {
	for step := range tx.visitOperations {
		if step.payer == account {
			fees += fee
		}
		if step.inputs[0] == account {
			payments = contract.AddSaturating(payments, step.MaxPayment)
		}
	}
	return fees, payments
}

// chargeSteps is chargeOperation for each step of an admitted atomic transaction.
func (t *transition) chargeSteps(tx *transactionState, metering contract.Metering) {
	for index := range tx.steps {
		tx.steps[index].dependencies = tx.dependencies
		t.chargeOperation(&tx.steps[index], metering.Parties[tx.Steps[index].PartyIndex], metering.Sponsor)
		// Under earlier rules, a revocation also fails because an earlier step of its party has used the nonce.
		if len(tx.steps) > 1 && t.parameters.RulesVersion >= protocol.Rules5 {
			tx.steps[index].nonceFailure = protocol.CodeNone
		}
	}
}

// commitSteps is commitOperation for an atomic transaction. The steps after a failed one also run, so that each
// fee pays for the full work (I10).
func (t *transition) commitSteps(at position) (outcome protocol.Outcome, isComplete bool) {
	tx, chunk, mark := at.transaction, t.chunks[at.chunk], len(t.journal)
	getValue := func(key state.Key) []byte { return t.access(t.getSlot(key)).value }
	result := contract.AtomicResult{TransactionID: tx.ID, Allocated: make([]uint64, len(tx.steps))}
	for index := range tx.steps {
		stepOutcome, hasRun := t.commitOperation(at.withStep(&tx.steps[index]))
		if !hasRun {
			chunk.digests = chunk.digests[:len(chunk.digests)-index]
			return protocol.Outcome{}, false
		}
		if result.Allocated[index] = stepOutcome.Allocated; stepOutcome.Reason == protocol.CodeNone {
			stepOutcome.Reason = tx.FindTradeFailure(index, getValue, t.parameters.RulesVersion)
		}
		if outcome.Reason == protocol.CodeNone && stepOutcome.Reason != protocol.CodeNone {
			outcome = protocol.Outcome{Reason: stepOutcome.Reason, Allocated: uint64(index)}
		}
	}
	if outcome.Reason == protocol.CodeNone {
		t.access(t.getSlot(contract.MakeAtomicResultKey(int(at.index)))).value = wire.Encode(&result)
	} else {
		t.revertSteps(tx, mark)
	}
	return outcome, true
}

// revertSteps undoes the steps of the failed transaction tx, which began when the journal had length mark. Like a failed
// operation, it counts in the unchangedCount of its keys, so that the lookahead runs further such transactions at once.
func (t *transition) revertSteps(tx *transactionState, mark int) {
	t.revertValues(mark)
	t.lookahead.hasFailedAtomic = true
	for step := range tx.visitOperations {
		for written := range step.selectInputs(contract.AccessWrite) {
			// A key that no step accessed must not enter the proof. The first entry of any other one restores the count.
			if index := slices.IndexFunc(t.journal[mark:], func(entry journalEntry) bool { return entry.slot == written }); index >= 0 {
				written.unchangedCount = t.journal[mark+index].saved.unchangedCount + 1
			}
		}
	}
}
