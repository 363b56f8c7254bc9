package system

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/contracttest"
	"github.com/remint/remint/internal/testing/droptraffic"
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
	committee     *protocol.Committee
	trie          *state.Trie
	ledger        *contracttest.Ledger
	executions    map[nonceKey]execution
	genesisSupply uint64
}

func newReference(committee *protocol.Committee, trie *state.Trie) *reference {
	ledger := contracttest.NewLedger(market.Application{}, trie, committee.Parameters)
	return &reference{committee: committee, trie: trie, ledger: ledger, genesisSupply: droptraffic.SumFunds(ledger.Values), executions: map[nonceKey]execution{}}
}

// checkResult executes block and compares every field of result but the chunks' DataHash.
func (r *reference) checkResult(result *protocol.Result, parent *protocol.ResultHeader, block *protocol.Block,
	batches map[protocol.BatchHeader]*protocol.Batch,
) error {
	var chunks []protocol.Chunk
	for index, chunkRange := range r.ledger.Committee.Results().SplitChunks(block, result.Header.Voided) {
		var chunkBatches []protocol.Batch
		for _, header := range chunkRange.Headers {
			chunkBatches = append(chunkBatches, *batches[header])
		}
		chunk, err := r.executeChunk(&block.Header, chunkRange.Trim, chunkBatches)
		if err != nil {
			return err
		}
		if chunk.BatchesHash = chunkRange.ComputeHash(); index < len(result.Chunks) {
			chunk.DataHash = result.Chunks[index].DataHash
		}
		chunks = append(chunks, chunk)
	}
	expected := protocol.NewResult(parent, &block.Header, result.Header.Voided, chunks)
	if result.Header.ComputeID() != expected.Header.ComputeID() {
		return fmt.Errorf("wrong result: height %d is sealed with chunks %+v, expected %+v", block.Header.Height, result.Chunks, chunks)
	} else if len(chunks) == 0 {
		return nil
	}
	return droptraffic.CheckConservation(r.ledger.Values, r.genesisSupply)
}

func (r *reference) executeChunk(header *protocol.BlockHeader, trim protocol.Trim, batches []protocol.Batch) (protocol.Chunk, error) {
	r.ledger.Height, r.ledger.TimeMs = header.Height, header.TimeMs
	outcomes, digests := r.ledger.ExecuteChunk(r.committee.ChainID, trim, batches)
	var outcomeLeaves []protocol.Hash
	for index, raw := range protocol.ListTransactions(trim.CutBatches(batches)) {
		transaction, outcome := protocol.ParseTransaction(r.committee.ChainID, raw), outcomes[index]
		outcomeLeaves = append(outcomeLeaves, protocol.HashOutcome(transaction.ID, outcome))
		if outcome.Reason.Status() == protocol.StatusSkipped {
			continue
		}
		key := nonceKey{transaction.Account, transaction.Nonce}
		if first, found := r.executions[key]; found {
			return protocol.Chunk{}, fmt.Errorf("nonce reuse: %+v executed at heights %d and %d", key, first.height, header.Height)
		}
		r.executions[key] = execution{transaction.ID, header.Height, outcome}
	}
	var writes []protocol.Write
	var entries []state.Entry
	for _, key := range slices.SortedFunc(maps.Keys(r.ledger.Changes), state.CompareKeys) {
		if old, value := r.trie.Get(key), r.ledger.Changes[key]; !bytes.Equal(old.Value, value) {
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
