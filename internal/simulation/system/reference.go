package system

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/merkle"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

// nonceKey is one nonce of one account.
type nonceKey struct{ account, nonce uint64 }

// execution is the transaction that consumed a nonce.
type execution struct {
	transactionID protocol.Hash
	height        uint64
	outcome       protocol.Outcome
}

// reference executes sealed blocks one transaction at a time, without package execution.
type reference struct {
	committee  *protocol.Committee
	trie       *state.Trie
	executions map[nonceKey]execution
}

func newReference(committee *protocol.Committee, trie *state.Trie) *reference {
	return &reference{committee: committee, trie: trie, executions: map[nonceKey]execution{}}
}

// checkResult executes block and compares every field of result but the chunks' DataHash.
func (r *reference) checkResult(result *protocol.Result, parent *protocol.ResultHeader, block *protocol.Block,
	batches map[protocol.BatchHeader]*protocol.Batch,
) error {
	var chunks []protocol.Chunk
	for index, headers := range r.committee.SplitChunks(block, result.Header.Voided) {
		var transactions []protocol.RawTransaction
		for _, header := range headers {
			transactions = append(transactions, batches[header].Transactions...)
		}
		chunk, err := r.executeChunk(&block.Header, transactions)
		if err != nil {
			return err
		}
		if chunk.BatchesHash = protocol.HashBatchList(headers); index < len(result.Chunks) {
			chunk.DataHash = result.Chunks[index].DataHash
		}
		chunks = append(chunks, chunk)
	}
	expected := protocol.NewResult(parent, &block.Header, result.Header.Voided, chunks)
	if result.Header.ComputeID() != expected.Header.ComputeID() {
		return fmt.Errorf("wrong result: height %d is sealed with chunks %+v, expected %+v", block.Header.Height, result.Chunks, chunks)
	}
	return nil
}

func (r *reference) executeChunk(header *protocol.BlockHeader, transactions []protocol.RawTransaction) (protocol.Chunk, error) {
	host := &sequentialHost{trie: r.trie, timeMs: header.TimeMs, values: map[state.Key][]byte{}, writeCounts: map[state.Key]int{}}
	var outcomeLeaves, digests []protocol.Hash
	for _, transaction := range protocol.CheckTransactions(r.committee.ChainID, transactions) {
		outcome, digest := host.executeTransaction(&transaction, &r.committee.Parameters)
		outcomeLeaves = append(outcomeLeaves, protocol.HashOutcome(transaction.ID, outcome))
		if outcome.Reason.Status() == protocol.StatusSkipped {
			continue
		}
		key := nonceKey{transaction.Account, transaction.Nonce}
		if first, found := r.executions[key]; found {
			return protocol.Chunk{}, fmt.Errorf("nonce reuse: %+v executed at heights %d and %d", key, first.height, header.Height)
		}
		r.executions[key], digests = execution{transaction.ID, header.Height, outcome}, append(digests, digest)
	}
	var writes []protocol.Write
	var entries []state.Entry
	for _, key := range slices.SortedFunc(maps.Keys(host.values), state.CompareKeys) {
		if old, value := r.trie.Get(key), host.values[key]; !bytes.Equal(old.Value, value) {
			writes = append(writes, protocol.Write{Key: key, Old: old, Value: value})
			entries = append(entries, state.Entry{Key: key, Leaf: state.Leaf{Value: value, Height: header.Height}})
		}
	}
	chunk := protocol.Chunk{
		StartRoot: r.trie.Root(), OutcomesRoot: merkle.ComputeRoot(outcomeLeaves),
		WritesRoot: merkle.ComputeRoot(protocol.HashWrites(writes)), WorkHash: protocol.HashWorkDigest(merkle.ComputeRoot(digests)),
	}
	r.trie.Update(entries)
	chunk.EndRoot = r.trie.Root()
	return chunk, nil
}

// sequentialHost is a contract.Host that applies each call at once to the values of one chunk.
type sequentialHost struct {
	trie        *state.Trie
	timeMs      uint64
	values      map[state.Key][]byte
	writeCounts map[state.Key]int
	allocated   uint64
}

func (h *sequentialHost) executeTransaction(transaction *protocol.CheckedTransaction, parameters *protocol.Parameters) (protocol.Outcome, protocol.Hash) {
	if code := contract.CheckAdmission(h.Read, transaction, h.timeMs, parameters); code != protocol.CodeNone {
		return protocol.Outcome{Reason: code}, protocol.Hash{}
	}
	for _, input := range contract.AppendInputs(nil, &transaction.Transaction) {
		if input.Access >= contract.AccessRead && h.writeCounts[input.Key] >= parameters.CongestionLimit {
			return protocol.Outcome{Reason: protocol.CodeCongested}, protocol.Hash{}
		}
	}
	nonces := contract.MakeNonceKey(transaction.Account, transaction.Nonce)
	h.values[nonces] = contract.AppendUsedNonce(nil, h.Read(nonces), transaction.Nonce)
	h.Subtract(contract.MakeAccountKey(transaction.Account), parameters.Fee)
	h.Credit(contract.MakeFeePoolKey(), parameters.Fee)

	charged := maps.Clone(h.values)
	h.allocated = 0
	code, digest := contract.Run(h, transaction, parameters.RulesVersion, parameters.Work)
	if code != protocol.CodeNone {
		h.values, h.allocated = charged, 0
	}
	return protocol.Outcome{Reason: code, Allocated: h.allocated}, digest
}

func (h *sequentialHost) Read(key state.Key) []byte {
	if value, found := h.values[key]; found {
		return value
	}
	return h.trie.Get(key).Value
}

func (h *sequentialHost) Exists(key state.Key) bool         { return len(h.Read(key)) > 0 }
func (h *sequentialHost) HasTimeReached(timeMs uint64) bool { return h.timeMs >= timeMs }
func (h *sequentialHost) getCounter(key state.Key) uint64   { return contract.GetCounter(h.Read(key)) }

func (h *sequentialHost) IsLongerThan(key state.Key, byteCount uint64) bool {
	return uint64(len(h.Read(key))) > byteCount
}

func (h *sequentialHost) HasPrefix(key state.Key, prefix []byte) bool {
	return bytes.HasPrefix(h.Read(key), prefix)
}

func (h *sequentialHost) Amend(key state.Key, value []byte) { h.values[key] = value }

func (h *sequentialHost) Write(key state.Key, value []byte) {
	h.values[key] = value
	h.writeCounts[key]++
}

func (h *sequentialHost) setCounter(key state.Key, count uint64) {
	value := h.Read(key)
	h.values[key] = append(contract.EncodeCounter(count), value[min(len(value), contract.CounterBytes):]...)
}

func (h *sequentialHost) Credit(key state.Key, amount uint64) {
	h.setCounter(key, h.getCounter(key)+amount)
}

func (h *sequentialHost) Subtract(key state.Key, amount uint64) bool {
	isCovered := h.getCounter(key) >= amount
	if isCovered {
		h.setCounter(key, h.getCounter(key)-amount)
	}
	return isCovered
}

func (h *sequentialHost) Add(key state.Key, amount, limit uint64) bool {
	isWithinLimit := amount <= limit && h.getCounter(key) <= limit-amount
	if isWithinLimit {
		h.Credit(key, amount)
	}
	return isWithinLimit
}

func (h *sequentialHost) Allocate(counter state.Key, limit uint64, record []byte) bool {
	index := h.getCounter(counter)
	isWithinLimit := h.Add(counter, 1, limit)
	if isWithinLimit {
		h.values[contract.MakeAllocatedKey(counter, index)], h.allocated = record, index
	}
	return isWithinLimit
}

func (h *sequentialHost) SetPublicKey(key state.Key, publicKey eddsa.PublicKey) {
	h.values[key] = contract.Account{PublicKey: publicKey, Balance: h.getCounter(key)}.Encode()
}
