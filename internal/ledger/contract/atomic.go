package contract

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// DeclaredStep is one operation of an atomic transaction, in the form of a transaction of its own, so that it
// runs like one. Its signature field holds the ID of the atomic transaction and the step's index, which gives
// each step its own work digest.
type DeclaredStep struct {
	DeclaredTransaction
	Raw        protocol.RawTransaction
	PartyIndex int
}

// declareSteps sets t.Steps, and reports whether they are well-formed and may be combined.
func (t *DeclaredTransaction) declareSteps(application Declarer) bool {
	t.Steps = make([]DeclaredStep, len(t.Atomic.Steps))
	for index := range t.Steps {
		envelope := t.ExtractStep(index)
		copy(envelope.Signature[:], t.ID[:])
		envelope.Signature[len(t.ID)] = byte(index)
		if envelope.Passkey != nil {
			envelope.Passkey.Assertion.Signature = envelope.Signature
		}
		step := &t.Steps[index]
		step.Raw, step.PartyIndex = wire.Encode(&envelope), t.Atomic.Steps[index].PartyIndex
		step.ParseRaw(application, t.ChainID, step.Raw)
		step.Party = envelope.Party
		if step.Code != protocol.CodeNone || len(t.Steps) > 1 && (step.ChangesKeys || step.IsCostly) {
			return false
		}
		t.RequiredRules = max(t.RequiredRules, step.RequiredRules)
		t.IsCostly, t.UsedNonceCode = step.IsCostly, step.UsedNonceCode
	}
	t.ChainLength = measureChain(t.Steps)
	return true
}

func measureChain(steps []DeclaredStep) int {
	var lengths [protocol.MaxAtomicSteps]int
	for index := range steps {
		for _, input := range steps[index].GetCongestionInputs(protocol.Rules6) {
			for earlier := range index {
				if slices.Contains(steps[earlier].GetInputs(), Input{input.Key, AccessWrite}) {
					lengths[index] = max(lengths[index], lengths[earlier])
				}
			}
		}
		lengths[index]++
	}
	return slices.Max(lengths[:])
}

// GetExemptDepth returns the part of t's depth that cannot make it congested. From protocol.Rules6 on, that is its own chain,
// so that CongestionLimit fees precede every congested transaction.
func (t *DeclaredTransaction) GetExemptDepth(rules protocol.RulesVersion) int {
	if t.Steps == nil || rules < protocol.Rules6 {
		return 0
	}
	return t.ChainLength - 1
}

// FindTradeFailure returns the code of SetTradeCondition for the step with index, whose run has succeeded, or protocol.CodeNone.
func (t *DeclaredTransaction) FindTradeFailure(index int, get func(state.Key) []byte, rules protocol.RulesVersion) protocol.Code {
	if t.Atomic == nil || len(t.Atomic.Parties) == 1 || rules < protocol.Rules6 {
		return protocol.CodeNone
	}
	if step := &t.Steps[index]; step.conditionCode.Status() == protocol.StatusFailed && step.evaluateCondition(get) {
		return step.conditionCode
	}
	return protocol.CodeNone
}

// FitsChunk reports whether t would not be congested as the first transaction of a chunk.
func (t *DeclaredTransaction) FitsChunk(parameters *protocol.Parameters) bool {
	return len(t.Steps) <= parameters.ChunkTransactions && t.ChainLength <= parameters.CongestionLimit
}

// partyCodes holds the results of checkParty in order of precedence.
var partyCodes = []protocol.Code{
	protocol.CodeUnknownAccount, protocol.CodeWrongKey, protocol.CodeRecoveryPending, protocol.CodeRecoveryNotDue,
	protocol.CodeKeyExpired, protocol.CodeKeyNotPermitted, protocol.CodeOverKeyLimit, protocol.CodeTooFewSignatures,
	protocol.CodeNonceUsed, protocol.CodeCannotPayFee, protocol.CodeNone,
}

// checkParties is checkParty for each party of an atomic transaction, followed by checkSponsor. Before protocol.Rules5,
// it ends at the first party that has a code.
func (a *admissionCheck) checkParties() (code protocol.Code, metering Metering) {
	t := a.transaction
	for partyIndex, party := range t.Atomic.Parties {
		request, operationCount := keyRequest{account: party.Account, keys: party.ListKeys()}, 0
		for index := range t.Steps {
			if t.Steps[index].PartyIndex == partyIndex {
				request.addOperation(&t.Steps[index].Declaration)
				operationCount++
			}
		}
		partyCode, isMetered := a.checkParty(&request, party.Nonce, operationCount)
		metering.Parties[partyIndex] = isMetered
		if slices.Index(partyCodes, partyCode) < slices.Index(partyCodes, code) {
			code = partyCode
		}
		if code != protocol.CodeNone && a.parameters.RulesVersion < protocol.Rules5 {
			break
		}
	}
	if code == protocol.CodeNone && t.Sponsor != nil {
		code, metering.Sponsor = a.checkSponsor()
	}
	return code, metering
}

// MakeAtomicResultKey returns the key of the AtomicResult of the transaction with index in its chunk. Later chunks
// reuse the key, so the proof of a result is the chunk's write.
func MakeAtomicResultKey(index int) state.Key {
	return MakeKey(TableGlobal, 0, fieldAtomicResult, uint64(index))
}

// AtomicResult is what a successful atomic transaction has allocated, for which its Outcome has no space.
type AtomicResult struct {
	// TransactionID makes the record differ from the one that it replaces.
	TransactionID protocol.Hash
	// Allocated holds the Outcome.Allocated of each step.
	Allocated []uint64
}

// Code implements wire.Coder.
func (r *AtomicResult) Code(c *wire.Codec) {
	r.TransactionID.Code(c)
	wire.ListFunc(c, &r.Allocated, protocol.MaxAtomicSteps, wire.Uint[uint64])
}

// DecodeAtomicResult decodes the value of a MakeAtomicResultKey.
func DecodeAtomicResult(value []byte) (result AtomicResult, _ error) {
	err := wire.Decode(value, &result)
	if err != nil {
		return AtomicResult{}, fmt.Errorf("%w: atomic result: %w", ErrInvalidRecord, err)
	}
	return result, nil
}
