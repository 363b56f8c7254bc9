package execution

import (
	"math"

	"github.com/remint/remint/internal/protocol"
)

// keyDepth says how long the dependency chains are that have changed a key in one chunk. The package
// comment has the rule.
type keyDepth struct {
	chunk int32
	// record is the depth of the transaction that created or replaced the record, and counter the
	// highest depth of those that credited it or allocated from it.
	record, counter uint8
	// credited is the sum of the credits from other accounts, or the largest uint64.
	credited uint64
}

func (d *keyDepth) getInChunk(chunk int32) keyDepth {
	if d.chunk != chunk {
		return keyDepth{chunk: chunk}
	}
	return *d
}

// dependencyDepth is the highest depth on which a transaction depends: through its sender's account,
// and through all of its inputs.
type dependencyDepth struct{ sender, all uint8 }

// measureDependencies returns the depth for a transaction whose sender has balance after the fee.
func (t *transition) measureDependencies(at position, balance uint64) (depth dependencyDepth) {
	c := at.candidate
	for _, input := range c.inputs {
		if input != nil {
			depth.all = max(depth.all, input.depth.getInChunk(at.chunk).record)
		}
	}
	account := c.inputs[0].depth.getInChunk(at.chunk)
	if depth.sender = account.record; balance < account.credited || balance-account.credited < c.MaxPayment {
		depth.sender = max(depth.sender, account.counter)
	}
	depth.all = max(depth.all, depth.sender)
	return depth
}

// recordDepth updates target, which is accessed, for a call of the transaction that was admitted last.
func (t *transition) recordDepth(at position, call *hostCall, target *slot) {
	depth, dependencies := target.depth.getInChunk(at.chunk), at.candidate.dependencies
	switch {
	case t.parameters.RulesVersion < protocol.Rules2:
		if call.kind == callWrite {
			depth.record++
		}
	case call.kind == callWrite || call.kind == callSetPublicKey:
		depth.record = dependencies.all + 1
	case call.kind == callAmend:
		depth.record = max(depth.record, dependencies.sender+1)
	case call.kind == callAllocate:
		depth.counter = max(depth.counter, dependencies.all+1)
	case call.kind == callCredit && target != at.candidate.inputs[0]:
		depth.counter = max(depth.counter, dependencies.all+1)
		depth.credited += min(call.amount, math.MaxUint64-depth.credited)
	}
	target.depth = depth
}
