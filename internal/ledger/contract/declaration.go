package contract

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// Access is how an operation may use one of its inputs.
type Access uint8

// Only AccessRead and AccessWrite reveal a value.
const (
	// AccessDeferred allows Exists, Add, Subtract, HasPublicKey, SetPublicKey, AppendElement and AppendAllocated.
	AccessDeferred Access = iota
	// AccessIncrement allows Add with an amount of 1.
	AccessIncrement
	// AccessAllocate allows Allocate and AttachRecord. An operation has at most one such input.
	AccessAllocate
	// AccessRead allows Read, Exists, IsLongerThan and HasPrefix.
	AccessRead
	// AccessWrite allows the calls of AccessRead, Write, Amend, WriteAllocated, WriteHeight, StoreTime and
	// StoreTrailingTime.
	AccessWrite
)

// MaxInputs is the largest number of inputs of one transaction, the sender's account included. It is
// part of the worker protocol, but of no stored or signed format.
const MaxInputs = 4

// Input is a key on which the run of a transaction may depend.
type Input struct {
	Key    state.Key
	Access Access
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
	inputCount uint8
	// Authority selects the keys that may sign the operation.
	Authority Authority
	// IsCostly is set if the run may take much longer than the work that its fee pays for. A chunk executes at
	// most CongestionLimit such operations, whether they succeed or fail.
	IsCostly bool
	// ChangesKeys is set if the operation concerns its sender's keys. Neither it nor one with IsCostly may share a
	// transaction with another operation.
	ChangesKeys bool
	// UsedNonceCode, unless it is protocol.CodeNone, makes a transaction with a permanent nonce and no other operation
	// a revocation. It is the failure code of a revocation whose nonce is in a bucket, or that RecordDraftNonce has kept.
	// The run must have no effect.
	UsedNonceCode protocol.Code
}

// GetSpending returns what a success counts towards the DailyLimit of a LimitedKey.
func (d *Declaration) GetSpending() uint64 { return AddSaturating(d.MaxPayment, d.MaxIssuance) }

// AddInput declares key. A run passes no undeclared key to its Host, except to Increase.
func (d *Declaration) AddInput(key state.Key, access Access) {
	d.inputs[d.inputCount] = Input{key, access}
	d.inputCount++
}

// GetInputs returns the read-only inputs, the sender's account first.
func (d *Declaration) GetInputs() []Input { return d.inputs[:d.inputCount] }

// Declarer is the part of an application that needs no state.
type Declarer interface {
	// DeclareOperation adds the operation in transaction.Payload to declaration, which already covers
	// the envelope. It returns false if the payload is malformed under all rules.
	DeclareOperation(transaction *protocol.Transaction, declaration *Declaration) (isWellFormed bool)
}
