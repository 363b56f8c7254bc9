package execution

import (
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// maxHedgeCount bounds the hedges of one transaction. It covers the outcomes of any operation.
const maxHedgeCount = 6

// stallCounter counts the plans in which the first uncommitted transaction of section requested a run.
//
// More than CongestionLimit of them reveal a chain that congestion does not bound: each transaction
// succeeds because an earlier one failed. The cores are then idle, so the lookahead hedges: it runs
// the rest of the section on the inputs that other outcomes would give. Each further chain that it finds in
// the block doubles the number of hedged sections, so a block of n sections stalls in at most log2(n)+1 of them.
type stallCounter struct {
	section int32
	count   int
	// hedgeEnd is the first section after the hedgedSectionCount that are hedged.
	hedgeEnd, hedgedSectionCount int32
}

func (s *stallCounter) recordStall(section int32, congestionLimit int) {
	if s.section != section {
		s.section, s.count = section, 0
	}
	if s.count++; s.count > congestionLimit && section >= s.hedgeEnd {
		s.hedgedSectionCount = max(2*s.hedgedSectionCount, 1)
		s.hedgeEnd = section + s.hedgedSectionCount
	}
}

// planHedge returns inputs that tx, an operation at positionIndex, may get and for which it has no valid run.
func (t *transition) planHedge(tx *transactionState, positionIndex int) (inputs inputValues, found bool) {
	if tx.Code != protocol.CodeNone || tx.IsCostly || tx.hedgeCount == maxHedgeCount {
		return inputs, false
	}
	declared := tx.GetInputs()
	inputs = t.getInputs(tx) // The references keep their current values.
	var searchFrom func(index int) bool
	searchFrom = func(index int) bool {
		if index == len(declared) {
			return !slices.ContainsFunc(tx.runs, func(run *contractRun) bool { return run.isValidFor(declared, &inputs, t.timeMs) })
		}
		return slices.ContainsFunc(t.listPossibleValues(tx, positionIndex, index), func(value []byte) bool {
			inputs[index] = value
			return searchFrom(index + 1)
		})
	}
	if found = searchFrom(0); found {
		tx.hedgeCount++
	}
	return inputs, found
}

// listPossibleValues returns values that give each answer which the input with index may give.
func (t *transition) listPossibleValues(tx *transactionState, positionIndex, index int) [][]byte {
	access := tx.GetInputs()[index].Access
	if index == 0 || access == contract.AccessIncrement || access == contract.AccessAllocate {
		// The first leaves room for the increments of a run, so that a counter without a limit costs no hedge.
		return [][]byte{contract.EncodeCounter(math.MaxUint64 - contract.MaxHostCalls), contract.EncodeCounter(0)}
	}
	input := tx.inputs[index]
	values := [][]byte{input.value, input.old.Value}
	for _, earlier := range t.positions[max(t.committedCount, positionIndex-t.parameters.ChunkTransactions):positionIndex] {
		for operation := range earlier.transaction.visitOperations {
			if !slices.Contains(operation.inputs[:], input) {
				continue
			}
			for _, run := range operation.runs {
				write := run.findWrite(&input.key)
				if write != nil && len(values) < maxHedgeCount {
					values = append(values, write.value)
				}
			}
		}
	}
	return values
}

// isValidFor reports whether inputs, the values of declared, give the answers that r recorded.
func (r *contractRun) isValidFor(declared []contract.Input, inputs *inputValues, timeMs uint64) bool {
	host := recorder{inputs: declared, values: *inputs}
	for index := range r.calls {
		call, answer := &r.calls[index], false
		if value := host.findValue(call.key); value != nil {
			if answer, *value = call.evaluate(*value, timeMs, &host.arena); answer != call.answer {
				return false
			}
		}
	}
	return true
}
