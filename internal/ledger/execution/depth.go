package execution

import (
	"math"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// keyDepth says how long the dependency chains are that have changed a key in one section. The package
// comment has the rule.
type keyDepth struct {
	section int32
	// record is the depth of the transaction that created or replaced the record, and counter the
	// highest depth of those that increased it or allocated from it.
	record, counter uint8
	// costlyCount counts the executed transactions with IsCostly and without padding. Only the fee pool has one.
	costlyCount uint8
	// received is the sum of the payments from other accounts, or the largest uint64.
	received uint64
}

func (d *keyDepth) getInSection(section int32) keyDepth {
	if d.section != section {
		return keyDepth{section: section}
	}
	return *d
}

// dependencyDepth is the highest depth on which a transaction depends: through the accounts and keyrings of
// its signers, and through those and all of its inputs.
type dependencyDepth struct{ sender, all uint8 }

// measureDependencies returns the depth of a transaction that has yet to pay its fee, and whose admission made accesses.
func (t *transition) measureDependencies(at position, accesses []journalEntry) (depth dependencyDepth) {
	tx := at.transaction
	for index := range accesses {
		depth.sender = max(depth.sender, accesses[index].saved.depth.getInSection(at.section).record)
	}
	if sender, fee := tx.inputs[0], t.parameters.Fee; tx.payer == sender {
		depth.sender = max(depth.sender, sender.getFundingDepth(at.section, fee, tx.MaxPayment))
	} else {
		depth.sender = max(depth.sender, sender.getFundingDepth(at.section, 0, tx.MaxPayment), tx.payer.getFundingDepth(at.section, fee, 0))
	}
	depth.all = depth.sender
	for index, input := range tx.GetCongestionInputs(t.parameters.RulesVersion) {
		if input.Access != contract.AccessInitialize {
			depth.all = max(depth.all, tx.inputs[index].depth.getInSection(at.section).record)
		}
	}
	for _, reference := range tx.GetReferences(t.parameters.RulesVersion) {
		// The input decides which key counts, so the proof needs it even if the transaction is congested.
		referenced := t.getSlot(reference.MakeKey(t.access(tx.inputs[reference.InputIndex]).value))
		depth.all = max(depth.all, referenced.depth.getInSection(at.section).record)
	}
	return depth
}

// getFundingDepth returns the depth of the payments to the account s in section, or 0 if its other funds cover
// fee and payment. Its balance must cover fee.
func (s *slot) getFundingDepth(section int32, fee, payment uint64) uint8 {
	depth, balance := s.depth.getInSection(section), contract.GetCounter(s.value)-fee
	if balance < depth.received || balance-depth.received < payment {
		return depth.counter
	}
	return 0
}

// reserveCostlyRun reports whether the transaction at, which has IsCostly, may run. Without its padding, it counts towards the
// CongestionLimit of its section. The count is in the slot of the fee pool, which every executed transaction accesses, so the
// journal restores it.
func (t *transition) reserveCostlyRun(at position) bool {
	if required := at.transaction.CountCostPadding(t.parameters); required > 0 && t.chunks[at.chunk].countPadding(int(at.index)) >= required {
		return true
	}
	depth := t.feePool.depth.getInSection(at.section)
	if int(depth.costlyCount) >= t.parameters.CongestionLimit {
		return false
	}
	depth.costlyCount++
	t.access(t.feePool).depth = depth
	return true
}

// chunkCounter is a count that is 0 in every other chunk.
type chunkCounter struct{ chunk, count int32 }

// countLogRecords returns the operations with WritesLogRecord that the chunk of at has if it admits that transaction.
// It returns 0 if the transaction has none, or if the chunk has one section, which cannot exceed the limit.
func (t *transition) countLogRecords(at position) int32 {
	if len(t.chunks[at.chunk].transactions) <= t.parameters.ChunkTransactions {
		return 0
	}
	count := int32(at.transaction.CountLogRecords())
	if earlier := t.feePool.logRecords; count > 0 && earlier.chunk == at.chunk {
		count += earlier.count
	}
	return count
}

// recordDepth updates target, which is accessed, for a call of the transaction that was admitted last.
func (t *transition) recordDepth(at position, call *hostCall, target *slot) {
	depth, dependencies := target.depth.getInSection(at.section), at.transaction.dependencies
	switch {
	case t.parameters.RulesVersion < protocol.Rules2:
		if call.kind == callWrite {
			depth.record++
		}
	case call.isReplacement() || call.kind == callSetPublicKey || call.kind == callWriteAllocated,
		call.kind == callStoreTime || call.kind == callStoreTrailingTime || call.kind == callWriteHeight:
		depth.record = dependencies.all + 1
	case call.kind == callAmend:
		depth.record = max(depth.record, dependencies.sender+1)
	case call.kind == callAllocate:
		depth.counter = max(depth.counter, dependencies.all+1)
	case call.kind == callIncrease && target != at.transaction.inputs[0]:
		depth.counter = max(depth.counter, dependencies.all+1)
		depth.received += min(call.amount, math.MaxUint64-depth.received)
	}
	target.depth = depth
}
