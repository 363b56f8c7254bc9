package contracttest

import (
	"bytes"
	"slices"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

const recentPageCount, shortIDBytes = 256, 16

func (l *Ledger) isCopy(transaction *protocol.CheckedTransaction) bool {
	isFound := bytes.Contains(l.executedIDs, transaction.ID[:shortIDBytes])
	for index := range uint64(recentPageCount) {
		isFound = isFound || bytes.Contains(l.Values[contract.MakeRecentPageKey(index)], transaction.ID[:shortIDBytes])
	}
	// Tests of the contract use transactions without an ID.
	return isFound && transaction.ID != protocol.Hash{} && l.TimeMs <= transaction.ExpiryMs
}

// EndChunk stores the IDs that the chunk has executed.
func (l *Ledger) EndChunk() {
	for page := range slices.Chunk(l.executedIDs, state.MaxValueBytes) {
		count := contract.GetCounter(l.Values[contract.MakeRecentCountKey()])
		l.applyChanges(map[state.Key][]byte{
			contract.MakeRecentPageKey(count % recentPageCount): page, contract.MakeRecentCountKey(): contract.EncodeCounter(count + 1),
		})
	}
	l.executedIDs = nil
}
