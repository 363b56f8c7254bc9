package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// A node excludes an executor for which it has shared a draw that a seal contradicts. It stores that by node key and
// keeps it in later epochs, because a conviction after an epoch's last block does not reach the next one.

func makeExclusionKey(executor *protocol.Member) []byte {
	return append(storage.MakeKey(tableExclusions), executor.NodeKey[:]...)
}

// carryExclusions adds the exclusions in the store of an earlier epoch to batch.
func carryExclusions(store storage.Store, batch *storage.Batch) error {
	return store.Scan(storage.MakeKey(tableExclusions), storage.MakeKey(tableExclusions+1), func(key, _ []byte) bool {
		batch.Set(slices.Clone(key), nil)
		return true
	})
}

// loadExclusions restores the exclusions of the epoch's executors, and returns their convictions.
func (t *heightTable) loadExclusions() (convictions []protocol.Decision, err error) {
	for index := range t.committee.Executors {
		_, isExcluded, err := t.store.Get(makeExclusionKey(&t.committee.Executors[index]))
		if err != nil {
			return nil, err
		}
		if isExcluded {
			t.commitments.RestoreExclusion(index)
			convictions = append(convictions, protocol.Decision{Kind: protocol.ConvictWrongResult, Index: index})
		}
	}
	return convictions, nil
}
