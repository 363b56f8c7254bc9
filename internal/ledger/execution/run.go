package execution

import (
	"bytes"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/meter"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// callKind is a method of contract.Host. The numbers are part of the worker protocol.
type callKind uint8

const (
	callRead callKind = iota
	callIsLongerThan
	callHasPrefix
	callHasTimeReached
	callWrite
	callAmend
	callSubtract
	callAdd
	callIncrease
	callAllocate
	callHasPublicKey
	callAttachRecord
	callWriteAllocated
	callStoreTime
	callWriteHeight
	callSetPublicKey
	callStoreTrailingTime
	callAppendElement
	callAppendAllocated
	callDelete
	callInitializeAllocated
)

// hostCall is one call of the contract to its host.
type hostCall struct {
	kind callKind
	// answer is what the contract observed. It is true for a method without a boolean result.
	answer        bool
	key           state.Key
	amount, limit uint64
	// value is the value that was read, the prefix, or the value to store.
	value []byte
}

// Code implements wire.Coder.
func (h *hostCall) Code(c *wire.Codec) {
	wire.Uint(c, &h.kind)
	if h.kind > callInitializeAllocated {
		c.Reject("unknown host call %d", h.kind)
	}
	c.Bool(&h.answer)
	if h.kind != callHasTimeReached {
		h.key.Code(c)
	}
	wire.Uint(c, &h.amount)
	wire.Uint(c, &h.limit)
	c.Bytes(&h.value, contract.MaxRecordBytes)
	if len(h.value) == 0 && (h.kind == callWrite || h.kind == callAmend || h.kind == callAllocate || h.kind == callAttachRecord) {
		c.Reject("host call %d stores an empty value", h.kind)
	}
	if h.kind == callDelete && (len(h.value) > 0 || !h.key.IsDeletable()) {
		c.Reject("host call %d has a value, or a key %x that is not deletable", h.kind, h.key)
	}
}

// isReplacement reports whether h is a call of Write or Delete.
func (h *hostCall) isReplacement() bool { return h.kind == callWrite || h.kind == callDelete }

// evaluate returns the answer to the call and the next value of its key, given the current value.
// Recording and replay both use it. For callRead, the answer is whether the value is the same.
func (h *hostCall) evaluate(value []byte, timeMs uint64, values *arena) (answer bool, next []byte) {
	counter := contract.GetCounter(value)
	switch h.kind {
	case callRead:
		return bytes.Equal(value, h.value), value
	case callIsLongerThan:
		return uint64(len(value)) > h.amount, value
	case callHasTimeReached:
		return timeMs >= h.amount, value
	case callHasPrefix:
		return bytes.HasPrefix(value, h.value), value
	case callHasPublicKey:
		return bytes.HasSuffix(value, h.value), value
	case callWrite, callAmend, callDelete, callWriteAllocated, callWriteHeight:
		return true, h.value
	case callAttachRecord, callAppendElement, callAppendAllocated, callInitializeAllocated:
		return true, value
	case callStoreTime:
		return true, values.replaceCounter(value, max(timeMs, 1))
	case callStoreTrailingTime:
		return true, slices.Concat(value[:max(len(value)-contract.CounterBytes, 0)],
			contract.EncodeCounter(max(timeMs, 1)))
	case callSetPublicKey:
		return true, values.joinValue(counter, h.value)
	case callSubtract:
		if counter < h.amount {
			return false, value
		}
		return true, values.replaceCounter(value, counter-h.amount)
	case callAdd, callAllocate:
		if counter > h.limit || h.amount > h.limit-counter {
			return false, value
		}
	}
	return true, values.replaceCounter(value, counter+h.amount)
}

// contractRun is the immutable record of one run of the contract.
type contractRun struct {
	calls  []hostCall
	code   protocol.Code
	digest protocol.Hash
}

// Code implements wire.Coder.
func (r *contractRun) Code(c *wire.Codec) {
	wire.List(c, &r.calls, contract.MaxHostCalls)
	wire.Uint(c, &r.code)
	r.digest.Code(c)
}

// lacksFunds reports whether the run ended with a failed subtraction.
func (r *contractRun) lacksFunds() bool {
	last := len(r.calls) - 1
	return last >= 0 && r.calls[last].kind == callSubtract && !r.calls[last].answer
}

// findWrite returns the run's last call of Write, Delete or Amend for key, or nil.
func (r *contractRun) findWrite(key *state.Key) *hostCall {
	for index := len(r.calls) - 1; index >= 0; index-- {
		if call := &r.calls[index]; (call.isReplacement() || call.kind == callAmend) && call.key.Equal(key) {
			return call
		}
	}
	return nil
}

func (r *contractRun) hasAccessed(key *state.Key) bool {
	for index := range r.calls {
		if call := &r.calls[index]; call.kind != callHasTimeReached && call.key.Equal(key) {
			return true
		}
	}
	return false
}

// inputValues holds the value of each declared input, after the fee, and from contract.MaxInputs on that of each reference.
type inputValues [contract.MaxInputs + contract.MaxReferences][]byte

// runEnvironment is what a run takes from its block and epoch. Each Job carries one, so that a run
// never depends on the epoch that its worker has reached.
type runEnvironment struct {
	contract.Environment
	timeMs uint64
}

func makeRunEnvironment(committee *protocol.Committee, parameters *protocol.Parameters, timeMs uint64) runEnvironment {
	return runEnvironment{contract.MakeEnvironment(committee, parameters), timeMs}
}

// Code implements wire.Coder. The receiver supplies Seals.
func (e *runEnvironment) Code(c *wire.Codec) {
	if wire.Uint(c, &e.Rules); e.Rules > protocol.Implemented.Rules {
		c.Reject("job has rules_version=%d, but this binary implements versions up to %d", e.Rules, protocol.Implemented.Rules)
	}
	wire.Uint(c, &e.Work)
	e.Money.CodeMoney(c)
	wire.Uint(c, &e.timeMs)
}

// runContract runs transaction, with the full work, on inputs.
func runContract(application Application, transaction *contract.DeclaredTransaction, inputs *inputValues, environment runEnvironment) *contractRun {
	host := &recorder{inputs: transaction.GetInputs(), values: *inputs, timeMs: environment.timeMs, calls: make([]hostCall, 0, 7)}
	for index, reference := range transaction.GetReferences(environment.Rules) {
		host.references[index], host.referenceCount = reference.MakeKey(inputs[reference.InputIndex]), index+1
	}
	code, digest := contract.Run(application, host, &transaction.CheckedTransaction, environment.Environment)
	meter.Count(meter.ContractRun, 1)
	return &contractRun{calls: host.calls, code: code, digest: digest}
}
