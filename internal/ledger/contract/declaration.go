package contract

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// Access is how an operation may use one of its inputs.
type Access uint8

// Only AccessRead, AccessWrite and AccessAttached reveal a value.
const (
	// AccessDeferred allows Exists, Add, Subtract, HasPublicKey, SetPublicKey, AppendElement and AppendAllocated.
	AccessDeferred Access = iota
	// AccessIncrement allows Add with an amount of 1.
	AccessIncrement
	// AccessAllocate allows Allocate and AttachRecord. An operation has at most one such input.
	AccessAllocate
	// AccessRead allows Read, Exists, IsLongerThan and HasPrefix.
	AccessRead
	// AccessWrite allows the calls of AccessRead, Write, Amend, Delete, WriteAllocated, WriteHeight, StoreTime and
	// StoreTrailingTime.
	AccessWrite
	// AccessAttached is AccessWrite for a key that changes only together with another input, which has AccessWrite.
	// The engine orders the runs by that input alone.
	AccessAttached
	// AccessInitialize allows InitializeAllocated. The input does not count towards congestion.
	AccessInitialize
)

// MaxInputs is the largest number of inputs of one transaction, the sender's account included, and MaxReferences that
// of its references. Both are part of the worker protocol, but of no stored or signed format.
const MaxInputs, MaxReferences = 8, 2

// IsPredicted reports whether the engine tracks the pending changes of an input with access a.
func (a Access) IsPredicted() bool {
	return a != AccessDeferred && a != AccessAttached && a != AccessInitialize
}

// Input is a key on which the run of a transaction may depend.
type Input struct {
	Key    state.Key
	Access Access
}

// Reference is a key that a run may read from protocol.Rules6 on, and that depends on the state: Field of the account
// whose ID is the counter of the input with InputIndex, before the run.
type Reference struct{ InputIndex, Field uint8 }

// MakeKey returns the key of r, given the value of its input.
func (r Reference) MakeKey(value []byte) state.Key {
	return MakeKey(TableAccount, GetCounter(value), r.Field, 0)
}

// Declaration is all that the ledger knows about an operation before its run.
type Declaration struct {
	// RequiredRules is the first version that knows the encoding. Under earlier rules it is malformed.
	RequiredRules protocol.RulesVersion
	// MaxPayment bounds what the operation takes from its sender, apart from the fee.
	MaxPayment uint64
	// MaxIssuance bounds the funds that the operation creates.
	MaxIssuance uint64
	// Permission holds the bits that a LimitedKey needs to sign the operation.
	Permission uint64
	inputs     [MaxInputs]Input
	references [MaxReferences]Reference
	// condition, if not nil, concerns the input with conditionIndex, and selects conditionCode.
	condition                                  *Condition
	inputCount, referenceCount, conditionIndex uint8
	conditionCode                              protocol.Code
	// hasRules7Input is set by AddRules7Input.
	hasRules7Input bool
	// Authority selects the keys that may sign the operation.
	Authority Authority
	// IsCostly is set if the run may take as long as CostlySlots others. A section executes at most CongestionLimit such
	// operations that lack the padding of CountCostPadding, whether they succeed or fail.
	IsCostly bool
	// WritesLogRecord is set if the run may allocate a record whose key later chunks reuse. A chunk executes at most
	// protocol.MaxChunkLogRecords such operations, whether they succeed or fail.
	WritesLogRecord bool
	// ChangesKeys is set if the operation concerns its sender's keys. It may not share a transaction with another
	// operation, nor may one with IsCostly.
	ChangesKeys bool
	// UsedNonceCode, unless it is protocol.CodeNone, makes a transaction with a permanent nonce and no other operation
	// a revocation. It is the failure code of a revocation whose nonce is in a bucket, or that RecordDraftNonce has kept.
	// The run must have no effect.
	UsedNonceCode protocol.Code
}

// IsDefinedUnder reports whether rules know the encoding.
func (d *Declaration) IsDefinedUnder(rules protocol.RulesVersion) bool {
	return d.RequiredRules <= max(rules, protocol.Rules1)
}

// GetSpending returns what a success counts towards the DailyLimit of a LimitedKey.
func (d *Declaration) GetSpending() uint64 { return AddSaturating(d.MaxPayment, d.MaxIssuance) }

// AddInput declares key. A run passes no undeclared key to its Host, except to Increase and Insert.
func (d *Declaration) AddInput(key state.Key, access Access) {
	d.inputs[d.inputCount] = Input{key, access}
	d.inputCount++
}

// AddRules7Input is AddInput for the last input, which an operation of earlier rules uses only from protocol.Rules7 on, and
// which those rules can write. It is no part of their GetCongestionInputs, nor of a DeclaredTransaction.ChainLength.
func (d *Declaration) AddRules7Input(key state.Key, access Access) {
	d.AddInput(key, access)
	d.hasRules7Input = true
}

// GetCongestionInputs returns the prefix of GetInputs that can make the operation congested under rules.
func (d *Declaration) GetCongestionInputs(rules protocol.RulesVersion) []Input {
	if d.hasRules7Input && rules < protocol.Rules7 {
		return d.inputs[:d.inputCount-1]
	}
	return d.GetInputs()
}

// Condition is a predicate on the value of an input. The ledger evaluates it, because its effect depends on the envelope, which
// a run does not see. An operation has at most one.
type Condition struct{ Holds func(value []byte) bool }

func (d *Declaration) evaluateCondition(get func(state.Key) []byte) bool {
	return d.condition.Holds(get(d.inputs[d.conditionIndex].Key))
}

// SetDoneCondition states that the operation can never succeed again once isDone holds for the input that was added last.
// See DeclaredTransaction.IsAlreadyDone.
func (d *Declaration) SetDoneCondition(isDone *Condition) {
	d.condition, d.conditionIndex, d.conditionCode = isDone, d.inputCount-1, protocol.CodeAlreadyDone
}

// SetTradeCondition makes an otherwise successful operation fail with code if isRefused holds for the input that was added last,
// and if its transaction has several parties. See DeclaredTransaction.FindTradeFailure.
func (d *Declaration) SetTradeCondition(isRefused *Condition, code protocol.Code) {
	d.condition, d.conditionIndex, d.conditionCode = isRefused, d.inputCount-1, code
}

// GetInputs returns the read-only inputs, the sender's account first.
func (d *Declaration) GetInputs() []Input { return d.inputs[:d.inputCount] }

// AddReference declares field of the account whose ID begins the value of the input that was added last.
func (d *Declaration) AddReference(field uint8) {
	d.references[d.referenceCount] = Reference{d.inputCount - 1, field}
	d.referenceCount++
}

// GetReferences returns the read-only references under rules.
func (d *Declaration) GetReferences(rules protocol.RulesVersion) []Reference {
	if rules < protocol.Rules6 {
		return nil
	}
	return d.references[:d.referenceCount]
}

// Declarer is the part of an application that needs no state.
type Declarer interface {
	// DeclareOperation adds the operation in transaction.Payload to declaration, which already covers
	// the envelope. It returns false if the payload is malformed under all rules.
	DeclareOperation(transaction *protocol.Transaction, declaration *Declaration) (isWellFormed bool)
}
