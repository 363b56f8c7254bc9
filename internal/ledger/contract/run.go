package contract

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// Host is the contract's only access to the state. The nonce and the fee are already charged. If
// the run fails, the host discards its effects.
//
// The methods that change a counter are deferred operations: the contract learns at most whether
// they succeeded, so transactions that share a counter can run in parallel.
//
// A run fails with protocol.CodeUnsupportedCall if it stores an empty value or one above MaxRecordBytes, or if it deletes
// a key that is not deletable.
type Host interface {
	// Read returns the read-only value of key, which is empty if the key is absent.
	Read(key state.Key) []byte
	// Exists reports whether key is present.
	Exists(key state.Key) bool
	// IsLongerThan reports whether the value of key has more than byteCount bytes.
	IsLongerThan(key state.Key, byteCount uint64) bool
	// HasPrefix reports whether the value of key starts with prefix, and takes ownership of prefix.
	HasPrefix(key state.Key, prefix []byte) bool
	// HasTimeReached reports whether the block's time is at least timeMs.
	HasTimeReached(timeMs uint64) bool
	// Write replaces the value of key and takes ownership of value.
	Write(key state.Key, value []byte)
	// Insert is a Write of a key that is absent and that no other transaction can create, so it need not be an input.
	Insert(key state.Key, value []byte)
	// Amend is a Write whose repetition does not count towards congestion. It must not change what
	// a run that calls Amend observes of key, so that consecutive calls do not form a dependency chain.
	Amend(key state.Key, value []byte)
	// Delete removes key, for which IsDeletable must hold, if it is present. It needs protocol.Rules6.
	Delete(key state.Key)
	// Subtract lowers the counter of key by amount, unless it would become negative.
	Subtract(key state.Key, amount uint64) bool
	// Add raises the counter of key by amount, unless it would exceed limit.
	Add(key state.Key, amount, limit uint64) bool
	// Increase raises the counter of key by an amount that cannot overflow it, such as funds that Subtract has removed.
	Increase(key state.Key, amount uint64)
	// Allocate increments counter, unless it has reached limit, and stores record at the application's
	// MakeAllocatedKey of its previous value. That index goes to the outcome, not to the contract.
	Allocate(counter state.Key, limit uint64, record []byte) bool
	// SetPublicKey replaces the public key of the account at key and keeps its balance.
	SetPublicKey(key state.Key, publicKey eddsa.PublicKey)
	// HasPublicKey reports whether publicKey is that of the account at key, whose balance it does not reveal.
	HasPublicKey(key state.Key, publicKey eddsa.PublicKey) bool
	// AttachRecord stores record beside the one that the run has allocated from counter: at its key with field.
	AttachRecord(counter state.Key, field byte, record []byte)
	// WriteAllocated replaces the value of key with the index of the run's Allocate, as a counter. The run
	// must not access key afterwards.
	WriteAllocated(key state.Key)
	// InitializeAllocated is WriteAllocated if key is absent, and otherwise has no effect. The run does not learn which.
	InitializeAllocated(key state.Key)
	// AppendElement is AppendListElement. The run learns nothing about the list, so its calls form no dependency chain.
	AppendElement(list state.Key, element uint64)
	// AppendAllocated is AppendElement for the index of the run's Allocate.
	AppendAllocated(list state.Key)
	// StoreTime sets the counter of key to the block's time in milliseconds, or to 1 if that is 0. The run
	// must not access key afterwards.
	StoreTime(key state.Key)
	// StoreTrailingTime is StoreTime for the last 8 bytes of the value of key.
	StoreTrailingTime(key state.Key)
	// WriteHeight replaces the value of key by a counter with the block's height, which the contract does not learn.
	WriteHeight(key state.Key)
}

// Environment is what a run takes from its epoch.
type Environment struct {
	Rules protocol.RulesVersion
	Work  uint64
	Money protocol.Money
	// Seals verifies the seals of all epochs.
	Seals interface{ VerifySeal(*protocol.Seal) error }
}

// MakeEnvironment returns the environment of an epoch with parameters, on the chain of committee.
func MakeEnvironment(committee *protocol.Committee, parameters *protocol.Parameters) Environment {
	return Environment{parameters.RulesVersion, parameters.Work, parameters.Money, committee.Signatures()}
}

// Runner is the part of an application that changes the state.
type Runner interface {
	// RunOperation executes the well-formed payload of transaction through host, with at most MaxHostCalls
	// calls. It returns protocol.CodeNone, or a code from protocol.FirstFailureCode to LastFailureCode.
	RunOperation(host Host, transaction *protocol.Transaction, environment Environment) protocol.Code
}

// MaxHostCalls bounds the calls of one run. It is part of the worker protocol.
const MaxHostCalls = 40

// MaxRecordBytes bounds a value that a run stores or reads. It leaves space for a counter.
const MaxRecordBytes = state.MaxValueBytes - CounterBytes

// Run executes the operation of an admitted transaction and returns CodeNone or a failure code.
// digest is the result of environment.Work iterations of SHA-256, which stand for a virtual machine, from a
// seed that covers the transaction ID and everything that the operation observed.
func Run(application Runner, host Host, transaction *protocol.CheckedTransaction, environment Environment) (code protocol.Code, digest protocol.Hash) {
	observer := &observingHost{Host: host, rules: environment.Rules, seed: append(make([]byte, 0, 96), transaction.ID[:]...)}
	code = application.RunOperation(observer, &transaction.Transaction, environment)
	if observer.hasUnsupportedCall {
		code = protocol.CodeUnsupportedCall
	}
	digest = sha256.Sum256(observer.seed)
	for range environment.Work {
		digest = sha256.Sum256(digest[:])
	}
	return code, digest
}

// observingHost appends every answer of Host to seed, and passes no unsupported call to it.
type observingHost struct {
	Host
	rules              protocol.RulesVersion
	seed               []byte
	hasUnsupportedCall bool
}

// checkCall returns isSupported, and fails the run unless that is true.
func (h *observingHost) checkCall(isSupported bool) bool {
	h.hasUnsupportedCall = h.hasUnsupportedCall || !isSupported
	return isSupported
}

func (h *observingHost) checkRecord(value []byte) bool {
	return h.checkCall(len(value) > 0 && len(value) <= MaxRecordBytes)
}

func (h *observingHost) Write(key state.Key, value []byte) {
	if h.checkRecord(value) {
		h.Host.Write(key, value)
	}
}

func (h *observingHost) Insert(key state.Key, value []byte) {
	if h.checkRecord(value) {
		h.Host.Insert(key, value)
	}
}

func (h *observingHost) Amend(key state.Key, value []byte) {
	if h.checkRecord(value) {
		h.Host.Amend(key, value)
	}
}

func (h *observingHost) AttachRecord(counter state.Key, field byte, record []byte) {
	if h.checkRecord(record) {
		h.Host.AttachRecord(counter, field, record)
	}
}

func (h *observingHost) Delete(key state.Key) {
	if h.checkCall(key.IsDeletable() && h.rules >= protocol.Rules6) {
		h.Host.Delete(key)
	}
}

func (h *observingHost) observeBool(answer bool) bool {
	if answer {
		h.seed = append(h.seed, 1)
	} else {
		h.seed = append(h.seed, 0)
	}
	return answer
}

func (h *observingHost) Read(key state.Key) []byte {
	value := h.Host.Read(key)
	h.seed = append(binary.BigEndian.AppendUint16(h.seed, uint16(len(value))), value...)
	return value
}

func (h *observingHost) Exists(key state.Key) bool { return h.observeBool(h.Host.Exists(key)) }

func (h *observingHost) IsLongerThan(key state.Key, byteCount uint64) bool {
	return h.observeBool(h.Host.IsLongerThan(key, byteCount))
}

func (h *observingHost) HasPrefix(key state.Key, prefix []byte) bool {
	return h.observeBool(h.Host.HasPrefix(key, prefix))
}

func (h *observingHost) HasPublicKey(key state.Key, publicKey eddsa.PublicKey) bool {
	return h.observeBool(h.Host.HasPublicKey(key, publicKey))
}

func (h *observingHost) HasTimeReached(timeMs uint64) bool {
	return h.observeBool(h.Host.HasTimeReached(timeMs))
}

func (h *observingHost) Subtract(key state.Key, amount uint64) bool {
	return h.observeBool(h.Host.Subtract(key, amount))
}

func (h *observingHost) Add(key state.Key, amount, limit uint64) bool {
	return h.observeBool(h.Host.Add(key, amount, limit))
}

func (h *observingHost) Allocate(counter state.Key, limit uint64, record []byte) bool {
	return h.observeBool(h.checkRecord(record) && h.Host.Allocate(counter, limit, record))
}
