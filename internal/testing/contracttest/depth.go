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
	effectIncrease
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

// measureDepth returns the depth of transaction, and the part of it that is due to its signers, whose
// records are among admissionKeys.
func (l *Ledger) measureDepth(transaction *contract.DeclaredTransaction, admissionKeys []state.Key) (depth, senderDepth int) {
	if l.Parameters.RulesVersion < protocol.Rules2 {
		for _, input := range transaction.GetInputs() {
			writeCount, _, _ := l.summarizeEffects(effectWrite, input.Key)
			depth = max(depth, writeCount+1)
		}
		return depth, 0
	}
	for _, key := range admissionKeys {
		depth = max(depth, l.getRecordDepth(key)+1)
	}
	charges := map[uint64][]uint64{}
	for _, step := range listSteps(transaction) {
		charges[step.Account] = append(charges[step.Account], step.MaxPayment)
		charges[step.GetPayer()] = append(charges[step.GetPayer()], l.Parameters.Fee)
	}
	for account, amounts := range charges {
		key := contract.MakeAccountKey(account)
		_, increaseDepth, required := l.summarizeEffects(effectIncrease, key)
		for _, amount := range amounts {
			required.Add(required, new(big.Int).SetUint64(amount))
		}
		if !required.IsUint64() || required.Uint64() > contract.GetCounter(l.Values[key]) {
			depth = max(depth, increaseDepth+1)
		}
	}
	senderDepth = depth
	for _, step := range listSteps(transaction) {
		for _, input := range step.GetCongestionInputs(l.Parameters.RulesVersion) {
			if input.Access != contract.AccessInitialize {
				depth = max(depth, l.getRecordDepth(input.Key)+1)
			}
		}
		for _, reference := range step.GetReferences(l.Parameters.RulesVersion) {
			depth = max(depth, l.getRecordDepth(reference.MakeKey(l.Values[step.GetInputs()[reference.InputIndex].Key]))+1)
		}
	}
	if transaction.Atomic != nil {
		return depth + transaction.ChainLength - 1, depth + transaction.ChainLength - 1
	}
	return depth, senderDepth
}

func (l *Ledger) getRecordDepth(key state.Key) int {
	_, writeDepth, _ := l.summarizeEffects(effectWrite, key)
	_, recordDepth, _ := l.summarizeEffects(effectRecord, key)
	return max(writeDepth, recordDepth)
}
