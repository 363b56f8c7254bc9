package execution

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
)

// recorder is the contract.Host of a run. It answers from a private copy of the inputs.
type recorder struct {
	inputs         []contract.Input
	references     [contract.MaxReferences]state.Key
	referenceCount int
	values         inputValues
	timeMs         uint64
	arena          arena
	calls          []hostCall
}

// findValue returns the value of key, or nil if key is neither an input nor a reference.
func (r *recorder) findValue(key state.Key) *[]byte {
	for index := range r.inputs {
		if r.inputs[index].Key == key {
			return &r.values[index]
		}
	}
	if index := slices.Index(r.references[:r.referenceCount], key); index >= 0 {
		return &r.values[contract.MaxInputs+index]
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
	case call.kind == callIncrease:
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

func (r *recorder) Insert(key state.Key, value []byte) {
	r.calls = append(r.calls, hostCall{kind: callWrite, answer: true, key: key, value: value})
}

func (r *recorder) Amend(key state.Key, value []byte) {
	r.recordCall(hostCall{kind: callAmend, key: key, value: value})
}

func (r *recorder) Delete(key state.Key) { r.recordCall(hostCall{kind: callDelete, key: key}) }

func (r *recorder) Subtract(key state.Key, amount uint64) bool {
	return r.recordCall(hostCall{kind: callSubtract, key: key, amount: amount})
}

func (r *recorder) Add(key state.Key, amount, limit uint64) bool {
	return r.recordCall(hostCall{kind: callAdd, key: key, amount: amount, limit: limit})
}

func (r *recorder) Increase(key state.Key, amount uint64) {
	r.recordCall(hostCall{kind: callIncrease, key: key, amount: amount})
}

func (r *recorder) Allocate(counter state.Key, limit uint64, record []byte) bool {
	return r.recordCall(hostCall{kind: callAllocate, key: counter, amount: 1, limit: limit, value: record})
}

func (r *recorder) SetPublicKey(key state.Key, publicKey eddsa.PublicKey) {
	r.recordCall(hostCall{kind: callSetPublicKey, key: key, value: publicKey[:]})
}

func (r *recorder) HasPublicKey(key state.Key, publicKey eddsa.PublicKey) bool {
	return r.recordCall(hostCall{kind: callHasPublicKey, key: key, value: publicKey[:]})
}

func (r *recorder) AttachRecord(counter state.Key, field byte, record []byte) {
	r.recordCall(hostCall{kind: callAttachRecord, key: counter, amount: uint64(field), value: record})
}

// WriteAllocated records no value, because only the replay knows the index.
func (r *recorder) WriteAllocated(key state.Key) {
	r.recordCall(hostCall{kind: callWriteAllocated, key: key})
}

func (r *recorder) InitializeAllocated(key state.Key) {
	r.recordCall(hostCall{kind: callInitializeAllocated, key: key})
}

func (r *recorder) AppendElement(list state.Key, element uint64) {
	r.recordCall(hostCall{kind: callAppendElement, key: list, amount: element})
}

func (r *recorder) AppendAllocated(list state.Key) {
	r.recordCall(hostCall{kind: callAppendAllocated, key: list})
}

func (r *recorder) StoreTime(key state.Key) { r.recordCall(hostCall{kind: callStoreTime, key: key}) }

func (r *recorder) StoreTrailingTime(key state.Key) {
	r.recordCall(hostCall{kind: callStoreTrailingTime, key: key})
}

func (r *recorder) WriteHeight(key state.Key) {
	r.recordCall(hostCall{kind: callWriteHeight, key: key})
}
