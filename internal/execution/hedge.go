package execution

import (
	"math"
	"slices"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/protocol"
)

// maxHedgeCount bounds the hedges of one transaction. It covers the outcomes of any operation.
const maxHedgeCount = 6

// stallCounter counts the plans in which the first uncommitted transaction of chunk requested a run.
//
// More than CongestionLimit of them reveal a chain that congestion does not bound: each transaction
// succeeds because an earlier one failed. The cores are then idle, so the lookahead hedges: it runs
// the rest of the chunk on the inputs that other outcomes would give.
type stallCounter struct {
	chunk int32
	count int
}

// planHedge returns inputs that the transaction at may get and for which it has no valid run.
func (t *transition) planHedge(at position) (inputs inputValues, found bool) {
	c := at.candidate
	if c.Code != protocol.CodeNone || c.hedgeCount == maxHedgeCount {
		return inputs, false
	}
	declared := contract.AppendInputs(nil, &c.Transaction)
	var searchFrom func(index int) bool
	searchFrom = func(index int) bool {
		if index == len(declared) {
			return !slices.ContainsFunc(c.runs, func(run *contractRun) bool { return run.isValidFor(declared, &inputs, t.timeMs) })
		}
		return slices.ContainsFunc(t.listPossibleValues(at, index, declared[index].Access), func(value []byte) bool {
			inputs[index] = value
			return searchFrom(index + 1)
		})
	}
	if found = searchFrom(0); found {
		c.hedgeCount++
	}
	return inputs, found
}

// listPossibleValues returns values that give each answer which the input with index may give.
func (t *transition) listPossibleValues(at position, index int, access contract.Access) [][]byte {
	if index == 0 || access == contract.AccessIncrement || access == contract.AccessAllocate {
		return [][]byte{contract.EncodeCounter(math.MaxUint64), contract.EncodeCounter(0)}
	}
	input := at.candidate.inputs[index]
	values := [][]byte{input.value, input.old.Value}
	for _, earlier := range t.positions[t.committedCount:] {
		if earlier == at {
			break
		}
		for _, run := range earlier.candidate.runs {
			if write := run.findWrite(); write != nil && write.key == input.key && len(values) < maxHedgeCount {
				values = append(values, write.value)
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
