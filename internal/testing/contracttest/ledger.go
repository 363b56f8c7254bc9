// Package contracttest is a sequential, map-based ledger. It is the reference for tests of the
// contract, the simulated network and the parallel engine, with which it shares no code.
package contracttest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Ledger executes one transaction at a time.
type Ledger struct {
	Values     map[state.Key][]byte
	Parameters protocol.Parameters
	// Committee verifies seals and names the operators. It may be nil in epoch 0 if no operation has a seal.
	Committee      *protocol.Committee
	Height, TimeMs uint64
	// Changes holds the Values that the current chunk has stored, and nil for each key that it has deleted.
	Changes map[state.Key][]byte
	// initialValues holds the previous values of Changes.
	initialValues  map[state.Key][]byte
	copies         []executedCopy
	effects        []effect
	logRecordCount int
	costlyCount    int
	application    execution.Application
}

// NewLedger returns a ledger with a copy of the values of trie.
func NewLedger(application execution.Application, trie *state.Trie, parameters protocol.Parameters) *Ledger {
	l := &Ledger{application: application, Values: map[state.Key][]byte{}, Changes: map[state.Key][]byte{}, Parameters: parameters}
	l.initialValues = map[state.Key][]byte{}
	trie.Scan(state.Key{}, func(entry state.Entry) bool {
		l.Values[entry.Key] = slices.Clone(entry.Leaf.Value)
		return true
	})
	return l
}

// StartChunk clears Changes, and the dependencies that count towards congestion. It then pays the operators.
func (l *Ledger) StartChunk() {
	clear(l.Changes)
	clear(l.initialValues)
	l.copies, l.logRecordCount = nil, 0
	getValue := func(key state.Key) []byte { return l.Values[key] }
	setValue := func(key state.Key, value []byte) { l.applyChanges(map[state.Key][]byte{key: value}) }
	contract.MarkActivation(getValue, setValue, l.Parameters.RulesVersion, l.Height)
	if l.effects, l.costlyCount = nil, 0; l.Committee != nil {
		contract.PayOperators(getValue, setValue, l.Committee)
	}
}

// EnterPosition precedes the transaction with index in a chunk of count. In the middle of a chunk with two sections, it
// clears the dependencies that count towards congestion.
func (l *Ledger) EnterPosition(index, count int) {
	if count > l.Parameters.ChunkTransactions && index == (count+1)/2 {
		l.effects, l.costlyCount = nil, 0
	}
}

func (l *Ledger) applyChanges(changes map[state.Key][]byte) {
	for key, value := range changes {
		if _, isChanged := l.Changes[key]; !isChanged {
			l.initialValues[key] = l.Values[key]
		}
		if l.Values[key], l.Changes[key] = value, value; value == nil {
			delete(l.Values, key)
		}
	}
}

// ExecuteTransaction applies transaction as one at the start of a batch, with the padding of its steps. The digest is that of
// its first operation, or zero if it is skipped.
func (l *Ledger) ExecuteTransaction(transaction *contract.DeclaredTransaction) (protocol.Outcome, protocol.Hash) {
	outcome, digests := l.executeCopy(transaction, 0, 0, protocol.CodeNone)
	l.copies = append(l.copies, executedCopy{transaction.Transaction, outcome})
	return outcome, append(digests, protocol.Hash{})[0]
}

// ExecuteChunk applies, as one chunk, the transactions that trim leaves of the whole batches. It returns their
// outcomes, and the digests of the executed operations.
func (l *Ledger) ExecuteChunk(
	chainID protocol.ChainID, trim protocol.Trim, batches []protocol.Batch,
) (outcomes []protocol.Outcome, digests []protocol.Hash) {
	l.StartChunk()
	if l.Committee != nil && contract.HasMigration(l.Committee) {
		l.ContinueMigration(len(protocol.ListTransactions(trim.CutBatches(batches))))
	}
	var paddingCounts []int
	for _, batch := range batches {
		for index := range batch.Transactions {
			paddingCounts = append(paddingCounts, protocol.CountLeadingPadding(batch.Transactions[index+1:]))
		}
	}
	encodings := protocol.ListTransactions(trim.CutBatches(batches))
	endIndex := l.Parameters.CountSections(len(encodings))*l.Parameters.ChunkTransactions + protocol.CountLeadingPadding(batches[0].Transactions[trim.Leading:])
	for index, transaction := range contract.CheckTransactions(l.application, chainID, encodings) {
		l.EnterPosition(index, len(encodings))
		positionCode := protocol.CodeNone
		if paddingCounts[int(trim.Leading)+index]+1 < len(transaction.Steps) {
			positionCode = protocol.CodeMissingPadding
		} else if index+len(transaction.Steps) > endIndex {
			positionCode = protocol.CodeCongested
		}
		outcome, added := l.executeCopy(&transaction, index, paddingCounts[int(trim.Leading)+index], positionCode)
		outcomes, digests = append(outcomes, outcome), append(digests, added...)
		l.copies = append(l.copies, executedCopy{transaction.Transaction, outcome})
	}
	l.FinishChunk()
	return outcomes, digests
}

// listSteps returns the steps of an atomic transaction, or else transaction as the only one.
func listSteps(transaction *contract.DeclaredTransaction) []contract.DeclaredStep {
	if transaction.Steps == nil {
		return []contract.DeclaredStep{{DeclaredTransaction: *transaction}}
	}
	return transaction.Steps
}

// executeCopy applies transaction at index of its chunk, before paddingCount empty ones. positionCode is the code with which
// that position skips it.
func (l *Ledger) executeCopy(
	transaction *contract.DeclaredTransaction, index, paddingCount int, positionCode protocol.Code,
) (protocol.Outcome, []protocol.Hash) {
	h := &host{ledger: l, changes: map[state.Key][]byte{}}
	var admissionKeys []state.Key
	readForAdmission := func(key state.Key) []byte {
		admissionKeys = append(admissionKeys, key)
		return h.Read(key)
	}
	code, metering := contract.CheckAdmission(readForAdmission, transaction, l.TimeMs, &l.Parameters)
	if cmp.Or(code, positionCode) != protocol.CodeNone {
		return protocol.Outcome{Reason: cmp.Or(code, positionCode)}, nil
	} else if transaction.IsAlreadyDone(readForAdmission, l.Parameters.RulesVersion) {
		return protocol.Outcome{Reason: protocol.CodeAlreadyDone}, nil
	}
	h.depth, h.senderDepth = l.measureDepth(transaction, admissionKeys)
	if h.depth > l.Parameters.CongestionLimit+transaction.GetExemptDepth(l.Parameters.RulesVersion) ||
		l.logRecordCount+transaction.CountLogRecords() > protocol.MaxChunkLogRecords {
		return protocol.Outcome{Reason: protocol.CodeCongested}, nil
	}
	if required := transaction.CountCostPadding(&l.Parameters); transaction.IsCostly && (required == 0 || paddingCount < required) {
		l.costlyCount++
		if l.costlyCount > l.Parameters.CongestionLimit {
			return protocol.Outcome{Reason: protocol.CodeCongested}, nil
		}
	}
	l.logRecordCount += transaction.CountLogRecords()
	h.nonceFailure = contract.FindNonceFailure(h.Read, transaction, l.Parameters.RulesVersion)
	for _, step := range listSteps(transaction) {
		h.chargeStep(&step, metering)
		if transaction.Atomic != nil {
			setValue := func(key state.Key, value []byte) { h.changes[key] = value }
			contract.RecordDraftNonce(h.Read, setValue, nil, &step.Transaction, l.Parameters.RulesVersion)
		}
	}
	l.applyChanges(h.changes)
	outcome, digests := h.runSteps(transaction, index, metering)
	if outcome.Reason == protocol.CodeNone {
		l.applyChanges(h.changes)
		l.effects = append(l.effects, h.effects...)
	}
	return outcome, digests
}

func (h *host) chargeStep(step *contract.DeclaredStep, metering contract.Metering) {
	fee, setValue := h.ledger.Parameters.Fee, func(key state.Key, value []byte) { h.changes[key] = value }
	contract.UseNonce(h.Read, setValue, nil, &step.Transaction, h.ledger.TimeMs)
	h.Subtract(contract.MakeAccountKey(step.GetPayer()), fee)
	h.Increase(contract.MakeFeePoolKey(), fee)
	if metering.Sponsor {
		h.addSpending(step.Sponsor.Account, protocol.MakeAccountKey(step.Sponsor.PublicKey), fee)
	}
	if step.Sponsor == nil && metering.Parties[step.PartyIndex] {
		h.addSpending(step.Account, step.GetSenderKey(), fee)
	}
}

func (h *host) addSpending(account uint64, signer protocol.AccountKey, amount uint64) {
	key := contract.MakeSpendingKey(account, signer)
	h.changes[key] = contract.AppendSpending(nil, h.Read(key), amount, h.ledger.TimeMs)
}

// runSteps runs every operation of transaction, which has index in its chunk.
func (h *host) runSteps(
	transaction *contract.DeclaredTransaction, index int, metering contract.Metering,
) (outcome protocol.Outcome, digests []protocol.Hash) {
	l, result := h.ledger, contract.AtomicResult{TransactionID: transaction.ID}
	environment := contract.MakeEnvironment(l.Committee, &l.Parameters)
	for stepIndex, step := range listSteps(transaction) {
		h.sender, h.allocated = contract.MakeAccountKey(step.Account), 0
		previous := maps.Clone(h.changes)
		code, digest := contract.Run(l.application, h, &step.CheckedTransaction, environment)
		code = cmp.Or(h.nonceFailure, code)
		digests, result.Allocated = append(digests, digest), append(result.Allocated, h.allocated)
		if code != protocol.CodeNone {
			h.changes, outcome = previous, cmp.Or(outcome, protocol.Outcome{Reason: code, Allocated: uint64(stepIndex)})
			continue
		}
		if metering.Parties[step.PartyIndex] {
			h.addSpending(step.Account, step.GetSenderKey(), step.GetSpending())
		}
		if code = transaction.FindTradeFailure(stepIndex, h.Read, l.Parameters.RulesVersion); code != protocol.CodeNone {
			outcome = cmp.Or(outcome, protocol.Outcome{Reason: code, Allocated: uint64(stepIndex)})
		}
	}
	if transaction.Atomic != nil {
		h.changes[contract.MakeAtomicResultKey(index)] = wire.Encode(&result)
	} else if outcome.Reason == protocol.CodeNone {
		outcome.Allocated = h.allocated
	}
	return outcome, digests
}

// host is the contract.Host of one transaction. It buffers its changes.
type host struct {
	ledger             *Ledger
	sender             state.Key
	changes            map[state.Key][]byte
	effects            []effect
	depth, senderDepth int
	allocated          uint64
	nonceFailure       protocol.Code
}

func (h *host) Read(key state.Key) []byte {
	if value, isChanged := h.changes[key]; isChanged {
		return value
	}
	return h.ledger.Values[key]
}

func (h *host) getCounter(key state.Key) uint64 { return contract.GetCounter(h.Read(key)) }

func (h *host) setCounter(key state.Key, counter uint64) {
	value := h.Read(key)
	h.changes[key] = append(contract.EncodeCounter(counter), value[min(len(value), contract.CounterBytes):]...)
}

func (h *host) Exists(key state.Key) bool { return len(h.Read(key)) > 0 }

func (h *host) IsLongerThan(key state.Key, byteCount uint64) bool {
	return uint64(len(h.Read(key))) > byteCount
}

func (h *host) HasPrefix(key state.Key, prefix []byte) bool {
	return bytes.HasPrefix(h.Read(key), prefix)
}

func (h *host) HasTimeReached(timeMs uint64) bool { return h.ledger.TimeMs >= timeMs }

func (h *host) Write(key state.Key, value []byte) {
	h.changes[key], h.effects = value, append(h.effects, effect{kind: effectWrite, key: key, depth: h.depth})
}

func (h *host) Insert(key state.Key, value []byte) { h.Write(key, value) }

func (h *host) Delete(key state.Key) { h.Write(key, nil) }

func (h *host) Amend(key state.Key, value []byte) {
	h.changes[key], h.effects = value, append(h.effects, effect{kind: effectRecord, key: key, depth: h.senderDepth})
}

func (h *host) Subtract(key state.Key, amount uint64) bool {
	if h.getCounter(key) < amount {
		return false
	}
	h.setCounter(key, h.getCounter(key)-amount)
	return true
}

func (h *host) Add(key state.Key, amount, limit uint64) bool {
	sum := h.getCounter(key) + amount
	if sum < amount || sum > limit {
		return false
	}
	h.setCounter(key, sum)
	return true
}

func (h *host) Increase(key state.Key, amount uint64) {
	if h.setCounter(key, h.getCounter(key)+amount); key != h.sender {
		h.effects = append(h.effects, effect{kind: effectIncrease, key: key, depth: h.depth, amount: amount})
	}
}

func (h *host) Allocate(counter state.Key, limit uint64, record []byte) bool {
	if h.allocated = h.getCounter(counter); !h.Add(counter, 1, limit) {
		return false
	}
	key := h.ledger.application.MakeAllocatedKey(counter, h.allocated)
	_, earlierDepth, _ := h.ledger.summarizeEffects(effectAllocation, counter)
	h.changes[key] = record
	h.effects = append(h.effects,
		effect{kind: effectAllocation, key: counter, depth: h.depth}, effect{kind: effectRecord, key: key, depth: max(h.depth, earlierDepth)})
	return true
}

func (h *host) SetPublicKey(key state.Key, publicKey eddsa.PublicKey) {
	h.changes[key] = contract.Account{PublicKey: publicKey, Balance: h.getCounter(key)}.Encode()
	h.effects = append(h.effects, effect{kind: effectRecord, key: key, depth: h.depth})
}

func (h *host) HasPublicKey(key state.Key, publicKey eddsa.PublicKey) bool {
	account, err := contract.DecodeAccount(h.Read(key))
	return err == nil && account.PublicKey == publicKey
}

func (h *host) AttachRecord(counter state.Key, field byte, record []byte) {
	key := contract.ReplaceField(h.ledger.application.MakeAllocatedKey(counter, h.allocated), field)
	_, depth, _ := h.ledger.summarizeEffects(effectAllocation, counter)
	h.changes[key], h.effects = record, append(h.effects, effect{kind: effectRecord, key: key, depth: max(h.depth, depth)})
}

func (h *host) WriteAllocated(key state.Key) { h.Write(key, contract.EncodeCounter(h.allocated)) }

func (h *host) InitializeAllocated(key state.Key) {
	if !h.Exists(key) {
		h.changes[key] = contract.EncodeCounter(h.allocated)
	}
}

func (h *host) AppendElement(list state.Key, element uint64) {
	contract.AppendListElement(h.Read, func(key state.Key, value []byte) { h.changes[key] = value }, list, element)
}

func (h *host) AppendAllocated(list state.Key) { h.AppendElement(list, h.allocated) }

func (h *host) StoreTime(key state.Key) {
	h.setCounter(key, max(h.ledger.TimeMs, 1))
	h.Write(key, h.Read(key))
}

func (h *host) StoreTrailingTime(key state.Key) {
	value := slices.Clone(h.Read(key))
	copy(value[len(value)-contract.CounterBytes:], contract.EncodeCounter(max(h.ledger.TimeMs, 1)))
	h.Write(key, value)
}

func (h *host) WriteHeight(key state.Key) { h.Write(key, contract.EncodeCounter(h.ledger.Height)) }
