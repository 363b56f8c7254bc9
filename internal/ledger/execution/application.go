package execution

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
)

// Application gives the payloads of transactions their meaning (I10). Its methods must be deterministic
// and safe for concurrent use, and must accept any payload and any state value.
type Application interface {
	contract.Declarer
	contract.Runner
	contract.Migrator
	contract.ChunkFinisher
	// MakeAllocatedKey returns the key of the record with index in the sequence of counter, which is an
	// input with contract.AccessAllocate. The serial commit calls no other method for each transaction.
	MakeAllocatedKey(counter state.Key, index uint64) state.Key
	// AppendReferencedKeys appends the keys that a run may increase because it reads value at key. The
	// result serves only to prefetch state.
	AppendReferencedKeys(keys []state.Key, key state.Key, value []byte) []state.Key
}
