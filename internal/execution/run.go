package execution

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/wire"
)

// maxRunCalls bounds the host calls of a decoded run.
const maxRunCalls = 16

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
	callCredit
	callAllocate
	callSetPublicKey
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
	if h.kind > callSetPublicKey {
		c.Reject("unknown host call %d", h.kind)
	}
	c.Bool(&h.answer)
	if h.kind != callHasTimeReached {
		h.key.Code(c)
	}
	wire.Uint(c, &h.amount)
	wire.Uint(c, &h.limit)
	c.Bytes(&h.value, state.MaxValueBytes-contract.CounterBytes)
	if len(h.value) == 0 && (h.kind == callWrite || h.kind == callAmend || h.kind == callAllocate) {
		c.Reject("host call %d stores an empty value", h.kind)
	}
}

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
	case callWrite, callAmend:
		return true, h.value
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

// arena allocates immutable values from shared blocks. The zero value is ready to use.
type arena struct{ block []byte }

// reserveBytes returns an empty slice with capacity size. Blocks double, up to 64 KiB.
func (a *arena) reserveBytes(size int) []byte {
	if cap(a.block)-len(a.block) < size {
		a.block = make([]byte, 0, max(size, 128, min(2*cap(a.block), 64<<10)))
	}
	start := len(a.block)
	a.block = a.block[:start+size]
	return a.block[start : start : start+size]
}

func (a *arena) copyValue(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return append(a.reserveBytes(len(value)), value...)
}

func (a *arena) joinValue(counter uint64, suffix []byte) []byte {
	return append(binary.BigEndian.AppendUint64(a.reserveBytes(contract.CounterBytes+len(suffix)), counter), suffix...)
}

func (a *arena) replaceCounter(value []byte, counter uint64) []byte {
	return a.joinValue(counter, value[min(len(value), contract.CounterBytes):])
}

// contractRun is the immutable record of one run of the contract.
type contractRun struct {
	calls  []hostCall
	code   protocol.Code
	digest protocol.Hash
}

// Code implements wire.Coder.
func (r *contractRun) Code(c *wire.Codec) {
	wire.List(c, &r.calls, maxRunCalls)
	wire.Uint(c, &r.code)
	r.digest.Code(c)
}

// lacksFunds reports whether the run ended with a failed subtraction.
func (r *contractRun) lacksFunds() bool {
	last := len(r.calls) - 1
	return last >= 0 && r.calls[last].kind == callSubtract && !r.calls[last].answer
}

// findWrite returns the run's call of Write or Amend, or nil.
func (r *contractRun) findWrite() *hostCall {
	for index := range r.calls {
		if call := &r.calls[index]; call.kind == callWrite || call.kind == callAmend {
			return call
		}
	}
	return nil
}

// inputValues holds the value of each contract.AppendInputs key, after the fee.
type inputValues [contract.MaxInputs][]byte

// runContract runs transaction, with the full work, on inputs in a block with timeMs.
func runContract(transaction *protocol.CheckedTransaction, inputs *inputValues, timeMs, work uint64) *contractRun {
	host := &recorder{values: *inputs, timeMs: timeMs, calls: make([]hostCall, 0, 7)}
	host.inputs = contract.AppendInputs(host.inputBuffer[:0], &transaction.Transaction)
	code, digest := contract.Run(host, transaction, work)
	return &contractRun{calls: host.calls, code: code, digest: digest}
}

// recorder is the contract.Host of a run. It answers from a private copy of the inputs.
type recorder struct {
	inputs      []contract.Input
	inputBuffer [contract.MaxInputs]contract.Input
	values      inputValues
	timeMs      uint64
	arena       arena
	calls       []hostCall
}

// findValue returns the value of key, or nil if key is not an input.
func (r *recorder) findValue(key state.Key) *[]byte {
	for index := range r.inputs {
		if r.inputs[index].Key == key {
			return &r.values[index]
		}
	}
	return nil
}

func (r *recorder) recordCall(call hostCall) bool {
	switch value := r.findValue(call.key); {
	case call.kind == callHasTimeReached:
		call.answer, _ = call.evaluate(nil, r.timeMs, &r.arena)
	case value != nil:
		if call.kind == callRead {
			call.value = *value
		}
		call.answer, *value = call.evaluate(*value, r.timeMs, &r.arena)
	case call.kind == callCredit:
		call.answer = true
	default:
		panic(fmt.Sprintf("host call %d: key %x is not an input of the transaction", call.kind, call.key))
	}
	r.calls = append(r.calls, call)
	return call.answer
}

func (r *recorder) Read(key state.Key) []byte {
	r.recordCall(hostCall{kind: callRead, key: key})
	return r.calls[len(r.calls)-1].value
}

func (r *recorder) Exists(key state.Key) bool { return r.IsLongerThan(key, 0) }

func (r *recorder) IsLongerThan(key state.Key, byteCount uint64) bool {
	return r.recordCall(hostCall{kind: callIsLongerThan, key: key, amount: byteCount})
}

func (r *recorder) HasPrefix(key state.Key, prefix []byte) bool {
	return r.recordCall(hostCall{kind: callHasPrefix, key: key, value: prefix})
}

func (r *recorder) HasTimeReached(timeMs uint64) bool {
	return r.recordCall(hostCall{kind: callHasTimeReached, amount: timeMs})
}

func (r *recorder) Write(key state.Key, value []byte) {
	r.recordCall(hostCall{kind: callWrite, key: key, value: value})
}

func (r *recorder) Amend(key state.Key, value []byte) {
	r.recordCall(hostCall{kind: callAmend, key: key, value: value})
}

func (r *recorder) Subtract(key state.Key, amount uint64) bool {
	return r.recordCall(hostCall{kind: callSubtract, key: key, amount: amount})
}

func (r *recorder) Add(key state.Key, amount, limit uint64) bool {
	return r.recordCall(hostCall{kind: callAdd, key: key, amount: amount, limit: limit})
}

func (r *recorder) Credit(key state.Key, amount uint64) {
	r.recordCall(hostCall{kind: callCredit, key: key, amount: amount})
}

func (r *recorder) Allocate(counter state.Key, limit uint64, record []byte) bool {
	return r.recordCall(hostCall{kind: callAllocate, key: counter, amount: 1, limit: limit, value: record})
}

func (r *recorder) SetPublicKey(key state.Key, publicKey eddsa.PublicKey) {
	r.recordCall(hostCall{kind: callSetPublicKey, key: key, value: publicKey[:]})
}
