package contract

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// ChunkFinisher is the part of an application that derives records from what a chunk has done. Its writes cause no
// congestion. Nothing predicts them, so a run that reads one soon afterwards may be repeated.
type ChunkFinisher interface {
	// FinishChunk is called from protocol.Rules6 on, after the last transaction of each chunk of the block with height
	// and timeMs. hasMigration is the result of HasMigration.
	FinishChunk(chunk FinishedChunk, rules protocol.RulesVersion, height, timeMs uint64, hasMigration bool)
	// FindDerivedKey returns the key that FinishChunk probably accesses after a change of key. The result serves only to
	// load state early.
	FindDerivedKey(key state.Key) (derived state.Key, found bool)
}

// FinishedChunk is a chunk after its last transaction, with the state at that point.
type FinishedChunk interface {
	// VisitExecuted passes each transaction that was not skipped to visit, in order, with its index in the chunk.
	VisitExecuted(visit func(index int, transaction *protocol.Transaction, outcome protocol.Outcome))
	// VisitChanges passes each key whose value the chunk has changed to visit, in any order. visit must not call
	// the other methods.
	VisitChanges(visit func(key state.Key, oldValue, value []byte))
	// Read returns the read-only value of key, which is empty if the key is absent.
	Read(key state.Key) []byte
	// Write replaces the value of key with a copy of value.
	Write(key state.Key, value []byte)
}
