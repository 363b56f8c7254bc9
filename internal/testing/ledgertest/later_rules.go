package ledgertest

import (
	"encoding/binary"
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// MakeLaterTransactions returns transactions of account 1, with the nonces 0 to 4, and the outcomes that
// rules later than those of this binary might give them: a new operation, a new failure code, a new
// envelope, a new skip code, and an ordinary transfer.
func MakeLaterTransactions(chainID protocol.ChainID) ([]protocol.RawTransaction, []protocol.Outcome) {
	encodeTransaction := func(nonce uint64, payload []byte) protocol.RawTransaction {
		return wire.Encode(&protocol.Transaction{ChainID: chainID, Account: 1, Nonce: nonce, Payload: payload})
	}
	const laterFormat, laterOperation, expiryMs = 100, 0x78, 9
	transfer := market.Operation{Kind: market.Transfer, To: 2}.Encode()
	transactions := []protocol.RawTransaction{
		encodeTransaction(0, []byte{laterOperation, 0xff}), encodeTransaction(1, transfer),
		slices.Concat([]byte{laterFormat}, chainID[:], []byte{1, 2, expiryMs, 0xab}),
		encodeTransaction(3, transfer), encodeTransaction(4, transfer),
	}
	return transactions, []protocol.Outcome{{}, {Reason: protocol.LastFailureCode}, {}, {Reason: 200}, {}}
}

// ReplaceOutcomes gives outcomes to the only chunk of executed. The caller rebuilds the result's header.
func ReplaceOutcomes(executed *protocol.ExecutedBlock, outcomes []protocol.Outcome) {
	leaves := make([]protocol.Hash, len(outcomes))
	for index, raw := range protocol.ListTransactions(executed.Effects[0].Batches) {
		leaves[index] = protocol.HashOutcome(raw.ComputeID(), outcomes[index])
	}
	executed.Effects[0].Outcomes, executed.Result.Chunks[0].OutcomesRoot = outcomes, merkle.ComputeRoot(leaves)
}

// SealLaterRules is Seal for MakeLaterTransactions. It also appends a byte to the record of item 1 of drop 0.
func (l *Ledger) SealLaterRules() (receipts [][]byte) {
	return l.SealLaterRecord(market.MakeItemKey(0, 1))
}

// SealLaterRecord is SealLaterRules for the record of key.
func (l *Ledger) SealLaterRecord(key state.Key) (receipts [][]byte) {
	transactions, outcomes := MakeLaterTransactions(l.chain.Committee.ChainID)
	return l.sealAltered(transactions, func(executed *protocol.ExecutedBlock) {
		ReplaceOutcomes(executed, outcomes)
		header, chunks := &executed.Block.Header, executed.Result.Chunks
		l.trie.Update([]state.Entry{{Key: key, Leaf: state.Leaf{Value: slices.Concat(l.trie.Get(key).Value, []byte{0xff}), Height: header.Height}}})
		l.countLaterEvents(executed)
		chunks[0].EndRoot = l.trie.Root()
		executed.Result = protocol.NewResult(&l.seal.Header, header, nil, chunks)
	})
}

// countLaterEvents adds the executed ones of MakeLaterTransactions to the counters of their sender, as later rules would.
func (l *Ledger) countLaterEvents(executed *protocol.ExecutedBlock) {
	const eventCount = 4
	key, effects := market.MakeAccountCountersKey(1), &executed.Effects[0]
	old := l.trie.Get(key)
	old.Value = slices.Clone(old.Value)
	partyCount, size := binary.Uvarint(old.Value)
	write := protocol.Write{Key: key, Old: old, Value: append(binary.AppendUvarint(nil, partyCount+eventCount), old.Value[size:]...)}
	index, _ := protocol.SearchWrites(effects.Writes, key)
	effects.Writes = slices.Insert(effects.Writes, index, write)
	executed.Result.Chunks[0].WritesRoot = merkle.ComputeRoot(protocol.HashWrites(effects.Writes))
	l.trie.Update([]state.Entry{{Key: key, Leaf: state.Leaf{Value: write.Value, Height: executed.Block.Header.Height}}})
}
