package execution

import (
	"bytes"
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const (
	// maxHedgeCount bounds the hedges of one operation, and maxHedgeSearchCount the searches for them.
	maxHedgeCount, maxHedgeSearchCount = 6, 12
	// maxWrittenValueCount bounds the values of earlier operations that a search tries for one input.
	maxWrittenValueCount = 4
)

// extremeCounters begins with a value that leaves room for the increments of a run, so that a counter without a limit costs no hedge.
var extremeCounters = [][]byte{contract.EncodeCounter(math.MaxUint64 - contract.MaxHostCalls), contract.EncodeCounter(0)}

// stallCounter counts the positions of a section that requested a run while they were the first uncommitted one.
//
// More than CongestionLimit of them reveal a chain that congestion does not bound: each transaction
// succeeds because an earlier one failed. The cores are then idle, so the lookahead hedges: it runs
// the rest of the section on the inputs that other outcomes would give. Each further chain that it finds in
// the block doubles the number of hedged sections, so a block of n sections stalls in at most log2(n)+1 of them.
type stallCounter struct {
	// last is the latest of those positions, without its transaction.
	last  position
	count int
	// hedgeEnd is the first section after the hedgedSectionCount that are hedged.
	hedgeEnd, hedgedSectionCount int32
}

func (s *stallCounter) recordStall(at position, congestionLimit int) {
	if at.transaction = nil; s.last.section != at.section {
		s.count = 0
	} else if s.count > 0 && s.last == at {
		return
	}
	s.last = at
	if s.count++; s.count > congestionLimit && at.section >= s.hedgeEnd {
		s.hedgedSectionCount = max(2*s.hedgedSectionCount, 1)
		s.hedgeEnd = at.section + s.hedgedSectionCount
	}
}

// writtenValues holds, for each slot, the latest distinct values that the runs of one plan's operations write.
type writtenValues map[*slot][][]byte

// addWrites adds the values that any run of tx writes to an input.
func (w writtenValues) addWrites(tx *transactionState) {
	for _, input := range tx.inputs[:len(tx.GetInputs())] {
		for _, run := range tx.runs {
			write := run.findWrite(&input.key)
			if write != nil && !slices.ContainsFunc(w[input], func(value []byte) bool { return bytes.Equal(value, write.value) }) {
				values := append(w[input], write.value)
				w[input] = values[max(len(values)-maxWrittenValueCount, 0):]
			}
		}
	}
}

// runSet has a bit for each index of transactionState.runs.
type runSet uint8

// planHedge returns inputs that the operation tx may get and for which it has no valid run.
//
// A run is valid if it is valid for each input by itself. The search therefore tests each value once against each run, and
// keeps one combination of values for each set of runs that is still valid.
func (t *transition) planHedge(tx *transactionState, written writtenValues) (_ inputValues, found bool) {
	if tx.Code != protocol.CodeNone || tx.IsCostly || tx.hedgeCount == maxHedgeCount || tx.hedgeSearchCount == maxHedgeSearchCount {
		return inputValues{}, false
	}
	tx.hedgeSearchCount++
	type combination struct {
		validRuns runSet
		inputs    inputValues
	}
	// The references keep their current values.
	combinations := []combination{{1<<len(tx.runs) - 1, t.getInputs(tx)}}
	for index := range tx.GetInputs() {
		values := listPossibleValues(tx, index, written)
		var validRuns [2 + maxWrittenValueCount]runSet
		for valueIndex, value := range values {
			validRuns[valueIndex] = t.findValidRuns(tx, &tx.inputs[index].key, value)
		}
		var extended []combination
		for _, previous := range combinations {
			for valueIndex, value := range values {
				remaining := previous.validRuns & validRuns[valueIndex]
				if !slices.ContainsFunc(extended, func(c combination) bool { return c.validRuns == remaining }) {
					previous.inputs[index] = value
					extended = append(extended, combination{remaining, previous.inputs})
				}
			}
		}
		combinations = extended[:min(len(extended), 2*maxRunCount)]
	}
	index := slices.IndexFunc(combinations, func(c combination) bool { return c.validRuns == 0 })
	if index < 0 {
		return inputValues{}, false
	}
	tx.hedgeCount++
	return combinations[index].inputs, true
}

// listPossibleValues returns values that give each answer which the input of tx with index may give.
func listPossibleValues(tx *transactionState, index int, written writtenValues) [][]byte {
	access := tx.GetInputs()[index].Access
	if index == 0 || access == contract.AccessIncrement || access == contract.AccessAllocate {
		return extremeCounters
	}
	input := tx.inputs[index]
	return append([][]byte{input.value, input.old.Value}, written[input]...)
}

// findValidRuns returns the runs of tx whose calls on key get their recorded answers if key starts with value.
func (t *transition) findValidRuns(tx *transactionState, key *state.Key, value []byte) (validRuns runSet) {
	t.lookahead.stepCount += len(tx.runs)
	for runIndex, run := range tx.runs {
		current, isValid := value, true
		for index := 0; isValid && index < len(run.calls); index++ {
			if call := &run.calls[index]; call.kind != callHasTimeReached && call.key.Equal(key) {
				var answer bool
				answer, current = call.evaluate(current, t.timeMs, &t.arena)
				isValid = answer == call.answer
			}
		}
		if isValid {
			validRuns |= 1 << runIndex
		}
	}
	return validRuns
}
