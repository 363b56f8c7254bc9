package market

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// A resaleRecord does not name its sender, so it can equal the record that it replaces. Under protocol.Rules6 its chunk then has
// no write of it. Later rules change such a record. A loggedEscrow and a contract.AtomicResult identify their transactions.

// changedLogKeys has an element for each makeResaleKey, which is set if a chunk has changed that key.
type changedLogKeys [protocol.MaxChunkLogRecords]bool

// findLogIndex is the inverse of makeResaleKey, up to the reuse of keys.
func findLogIndex(key state.Key) (index uint64, found bool) {
	index = binary.BigEndian.Uint64(key[10:])
	return index, key[9] == fieldResale && index < protocol.MaxChunkLogRecords && key == makeResaleKey(2*index)
}

// forceRecordWrite changes the record that chunk has just stored at key, if it equals the previous one.
func (changed *changedLogKeys) forceRecordWrite(chunk contract.FinishedChunk, key state.Key) {
	if index, isLogged := findLogIndex(key); isLogged && !changed[index] {
		record, _ := decodeRecord[resaleRecord]("resale", chunk.Read(key)) // Only a forged state has an invalid record.
		record.nonce ^= 1
		chunk.Write(key, wire.Encode(&record))
	}
}
