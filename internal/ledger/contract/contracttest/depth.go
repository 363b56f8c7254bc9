package contracttest

import (
	"math/big"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

type effectKind int

const (
	effectWrite effectKind = iota
	// effectRecord is any other creation or replacement of a record.
	effectRecord
	effectCredit
	effectAllocation
)

// effect is a change by a successful transaction of the current chunk.
type effect struct {
	kind   effectKind
	key    state.Key
	depth  int
	amount uint64
}

// summarizeEffects returns the number, highest depth and total amount of the effects of kind on key.
func (l *Ledger) summarizeEffects(kind effectKind, key state.Key) (count, depth int, amount *big.Int) {
	amount = new(big.Int)
	for _, e := range l.effects {
		if e.kind == kind && e.key == key {
			count, depth = count+1, max(depth, e.depth)
			amount.Add(amount, new(big.Int).SetUint64(e.amount))
		}
	}
	return count, depth, amount
}

// measureDepth returns the depth of transaction, and the part of it that is due to the sender's account.
func (l *Ledger) measureDepth(transaction *contract.DeclaredTransaction) (depth, senderDepth int) {
	for index, input := range transaction.GetInputs() {
		writeCount, writeDepth, _ := l.summarizeEffects(effectWrite, input.Key)
		if l.Parameters.RulesVersion < protocol.Rules2 {
			depth = max(depth, writeCount+1)
			continue
		}
		_, recordDepth, _ := l.summarizeEffects(effectRecord, input.Key)
		if depth = max(depth, writeDepth+1, recordDepth+1); index > 0 {
			continue
		}
		_, creditDepth, required := l.summarizeEffects(effectCredit, input.Key)
		for _, amount := range []uint64{l.Parameters.Fee, transaction.MaxPayment} {
			required.Add(required, new(big.Int).SetUint64(amount))
		}
		if !required.IsUint64() || required.Uint64() > contract.GetCounter(l.Values[input.Key]) {
			depth = max(depth, creditDepth+1)
		}
		senderDepth = depth
	}
	return depth, senderDepth
}
