package execution

import (
	"cmp"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// commitPrefix commits transactions in order until one lacks its signature check or a valid run. It
// reports whether all are committed.
func (t *transition) commitPrefix() bool {
	for ; t.committedCount < len(t.positions); t.committedCount++ {
		next := t.positions[t.committedCount]
		tx, chunk := next.transaction, t.chunks[next.chunk]
		if len(chunk.outcomes) == 0 {
			t.runSystemSteps(chunk)
		}
		if !tx.isChecked {
			return false
		}
		outcome := protocol.Outcome{Reason: t.admitTransaction(next)}
		if outcome.Reason == protocol.CodeNone {
			var isComplete bool
			if tx.steps == nil {
				outcome, isComplete = t.commitOperation(next)
			} else {
				outcome, isComplete = t.commitSteps(next)
			}
			if !isComplete {
				t.rollBack(0)
				return false
			}
		} else if tx.requestedRunCount > 0 && tx.copyCount == 1 {
			t.lookahead.wastedRunCount++
		}
		t.commitJournal()
		if chunk.outcomes = append(chunk.outcomes, outcome); len(chunk.outcomes) == len(chunk.transactions) {
			t.finishChunk(chunk)
			chunk.accesses = t.closeChunk(t.height, chunk.accesses)
			if t.onChunkCommitted != nil {
				t.onChunkCommitted(int(next.chunk))
			}
		}
	}
	return true
}

// commitOperation applies the valid run of an admitted operation, if there is one, and adds its digest to the chunk.
func (t *transition) commitOperation(at position) (outcome protocol.Outcome, hasRun bool) {
	run, outcome := t.applyValidRun(at)
	if tx := at.transaction; run == nil && t.runOnDemand != nil {
		tx.runs = append(tx.runs, t.runOnDemand(tx, t.getInputs(tx)))
		run, outcome = t.applyValidRun(at)
	}
	if run != nil {
		t.chunks[at.chunk].digests = append(t.chunks[at.chunk].digests, run.digest)
		t.countOmittedWrites(at.transaction, run)
	}
	return outcome, run != nil
}

// admitTransaction returns the code that skips the transaction, or charges its nonce and fee.
func (t *transition) admitTransaction(at position) protocol.Code {
	tx := at.transaction
	getValue := func(key state.Key) []byte { return t.access(t.getAdmissionSlot(tx, key)).value }
	mark := len(t.journal)
	code, metering := contract.CheckAdmission(getValue, &tx.DeclaredTransaction, t.timeMs, t.parameters)
	if code != protocol.CodeNone {
		return code
	} else if tx.IsAlreadyDone(getValue, t.parameters.RulesVersion) {
		return protocol.CodeAlreadyDone
	}
	if tx.steps == nil {
		tx.dependencies = t.measureDependencies(at, t.journal[mark:])
	} else {
		chunk := t.chunks[at.chunk]
		maxOperations := t.parameters.CountSections(len(chunk.transactions)) * t.parameters.ChunkTransactions
		code = chunk.checkPosition(int(at.index), len(tx.steps), maxOperations)
		if code != protocol.CodeNone {
			return code
		}
		tx.dependencies = t.measureAtomicDependencies(at, t.journal[mark:])
	}
	if int(tx.dependencies.all)-tx.GetExemptDepth(t.parameters.RulesVersion) >= t.parameters.CongestionLimit {
		return protocol.CodeCongested
	}
	logCount := t.countLogRecords(at)
	if logCount > protocol.MaxChunkLogRecords || tx.IsCostly && !t.reserveCostlyRun(at) {
		return protocol.CodeCongested
	}
	if logCount > 0 {
		t.access(t.feePool).logRecords = chunkCounter{at.chunk, logCount}
	}
	if tx.steps == nil {
		t.chargeOperation(tx, metering.Parties[0], metering.Sponsor)
	} else {
		t.chargeSteps(tx, metering)
	}
	return protocol.CodeNone
}

// chargeOperation consumes the nonce of an admitted operation and takes its fee.
func (t *transition) chargeOperation(tx *transactionState, isSenderMetered, isSponsorMetered bool) {
	fee := t.parameters.Fee
	getValue := func(key state.Key) []byte { return t.access(t.getAdmissionSlot(tx, key)).value }
	setValue := func(key state.Key, value []byte) {
		t.access(t.getAdmissionSlot(tx, key)).value = t.arena.copyValue(value)
	}
	tx.nonceFailure = contract.FindNonceFailure(getValue, &tx.DeclaredTransaction, t.parameters.RulesVersion)
	contract.UseNonce(getValue, setValue, t.nonceBuffer[:], &tx.Transaction, t.timeMs)
	if tx.isStep {
		contract.RecordDraftNonce(getValue, setValue, t.nonceBuffer[:], &tx.Transaction, t.parameters.RulesVersion)
	}
	payer, feePool := t.access(tx.payer), t.access(t.feePool)
	payer.value = t.arena.replaceCounter(payer.value, contract.GetCounter(payer.value)-fee)
	feePool.value = t.arena.replaceCounter(feePool.value, contract.GetCounter(feePool.value)+fee)
	tx.isMetered = isSenderMetered
	if isSponsorMetered {
		t.recordSpending(tx.Sponsor.Account, protocol.MakeAccountKey(tx.Sponsor.PublicKey), fee)
	} else if isSenderMetered && tx.Sponsor == nil {
		t.recordSpending(tx.Account, tx.GetSenderKey(), fee)
	}
}

// recordSpending counts amount towards the daily limit of key. No run observes the total and it has no depth, so the
// transactions of a limited key run in parallel.
func (t *transition) recordSpending(account uint64, key protocol.AccountKey, amount uint64) {
	spending := t.access(t.getSlot(contract.MakeSpendingKey(account, key)))
	buffer := t.arena.reserveBytes(2 * contract.CounterBytes)
	spending.value = contract.AppendSpending(buffer, spending.value, amount, t.timeMs)
}

// applyValidRun applies the run of the admitted transaction whose answers match the current values.
// It returns nil, and changes nothing, if there is none.
func (t *transition) applyValidRun(at position) (*contractRun, protocol.Outcome) {
	tx, mark := at.transaction, len(t.journal)
	for _, run := range tx.runs {
		allocated, isValid := t.replayRun(at, run)
		if !isValid {
			t.rollBack(mark)
			continue
		}
		if run.code != protocol.CodeNone {
			t.revertValues(mark)
			// A run that failed before it accessed the key must not add the key to the proof.
			for written := range tx.selectInputs(contract.AccessWrite) {
				if run.hasAccessed(&written.key) {
					t.access(written).unchangedCount++
				}
			}
		} else if tx.isMetered {
			t.recordSpending(tx.Account, tx.GetSenderKey(), tx.GetSpending())
		}
		return run, protocol.Outcome{Reason: cmp.Or(tx.nonceFailure, run.code), Allocated: allocated}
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
		target := t.access(t.getTransactionSlot(at.transaction, call.key))
		answer, next := call.evaluate(target.value, t.timeMs, &t.arena)
		if answer != call.answer {
			return 0, false
		}
		switch t.recordDepth(at, call, target); {
		case call.isReplacement():
			target.unchangedCount = 0
		case call.kind == callAmend:
			target.unchangedCount++
		case call.kind == callAttachRecord && run.code == protocol.CodeNone:
			key := contract.ReplaceField(t.application.MakeAllocatedKey(call.key, allocated), byte(call.amount))
			t.storeAllocatedRecord(at, key, call.value, target)
		case call.kind == callWriteAllocated:
			next, target.unchangedCount = t.arena.replaceCounter(nil, allocated), 0
		case call.kind == callInitializeAllocated && len(next) == 0:
			next = t.arena.replaceCounter(nil, allocated)
		case call.kind == callAppendElement:
			next = t.appendElement(target, call.amount)
		case call.kind == callAppendAllocated:
			next = t.appendElement(target, allocated)
		case call.kind == callWriteHeight:
			next, target.unchangedCount = t.arena.replaceCounter(nil, t.height), 0
		case call.kind == callAllocate && run.code == protocol.CodeNone:
			allocated = contract.GetCounter(target.value)
			t.storeAllocatedRecord(at, t.application.MakeAllocatedKey(call.key, allocated), call.value, target)
		}
		target.value = next
	}
	return allocated, true
}

// appendElement appends element to list, which is accessed, and returns the new value of that slot.
func (t *transition) appendElement(list *slot, element uint64) []byte {
	getValue := func(key state.Key) []byte { return t.access(t.getSlot(key)).value }
	contract.AppendListElement(getValue, func(key state.Key, value []byte) { t.access(t.getSlot(key)).value = value }, list.key, element)
	return list.value
}

// storeAllocatedRecord stores value at key, which depends on every earlier allocation from counter.
func (t *transition) storeAllocatedRecord(at position, key state.Key, value []byte, counter *slot) {
	record := t.access(t.getTransactionSlot(at.transaction, key))
	record.value, record.depth = value, keyDepth{section: at.section, record: counter.depth.counter}
}

// getTransactionSlot is getSlot without a table lookup for the keys that tx declared.
func (t *transition) getTransactionSlot(tx *transactionState, key state.Key) *slot {
	for _, input := range tx.inputs {
		if input != nil && input.key.Equal(&key) {
			return input
		}
	}
	if tx.allocated != nil && tx.allocated.key == key {
		return tx.allocated
	}
	return t.getSlot(key)
}

// getAdmissionSlot is getTransactionSlot for the keys of tx's admission.
func (t *transition) getAdmissionSlot(tx *transactionState, key state.Key) *slot {
	for _, declared := range [...]*slot{tx.nonceBucket, tx.nonceWord, tx.inputs[0], tx.payer, tx.keyring} {
		if declared != nil && declared.key.Equal(&key) {
			return declared
		}
	}
	return t.getSlot(key)
}
