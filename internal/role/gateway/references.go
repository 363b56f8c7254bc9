package gateway

import (
	"bytes"
	"context"
	"slices"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// maxPrefetchRounds bounds the reads that only find references. Further ones are loaded under the state's lock.
const maxPrefetchRounds = 3

// References holds the proven values, at one height, of the keys that Storefront.AppendReferences names.
type References struct {
	storefront Storefront
	values     map[state.Key]ProvenValue
}

// GetValue returns the value of key, which is empty if it is absent.
func (r References) GetValue(key state.Key) []byte { return r.values[key].Value }

// AppendProofs appends the proofs of the references of value, that of key. Neighbouring absent keys share one.
func (r References) AppendProofs(proofs [][]byte, key state.Key, value []byte) [][]byte {
	for _, reference := range r.storefront.AppendReferences(nil, key, value, r.GetValue) {
		proofs = append(proofs, r.values[reference].Proof)
	}
	return slices.CompactFunc(proofs, bytes.Equal)
}

// readReferences proves the references of values, those of keys at height. It is safe for concurrent use.
func (l *sealedLedger) readReferences(ctx context.Context, keys []state.Key, values []ProvenValue, height uint64) (References, error) {
	r := References{l.storefront, map[state.Key]ProvenValue{}}
	for {
		var missing []state.Key
		for index, key := range keys {
			missing = l.storefront.AppendReferences(missing, key, values[index].Value, r.GetValue)
		}
		missing = sortDistinctKeys(slices.DeleteFunc(missing, func(key state.Key) bool { return r.values[key].Proof != nil }))
		if len(missing) == 0 {
			return r, nil
		}
		_, proven, err := l.readValues(ctx, missing, &height)
		if err != nil {
			return r, err
		}
		for index, key := range missing {
			r.values[key] = proven[index]
		}
	}
}

// readWithReferences is replica.Replica.ReadSealed for the ascending keys and their references, all of which read gets in
// ascending order. It prefetches those too.
func (l *sealedLedger) readWithReferences(keys []state.Key, read func(*state.Trie, *protocol.Seal, []state.Key)) (err error) {
	prefetched, leaves := keys, make([]state.Leaf, len(keys))
	for round, isRead := 0, false; !isRead && err == nil; round++ {
		err = l.replica.ReadSealed(prefetched, func(trie *state.Trie, seal *protocol.Seal) {
			isRead = true
			get := func(key state.Key) []byte {
				if _, isPrefetched := slices.BinarySearchFunc(prefetched, key, state.CompareKeys); !isPrefetched && round < maxPrefetchRounds {
					isRead = false
					return nil
				}
				return trie.Get(key).Value
			}
			allKeys := slices.Clip(keys)
			trie.GetMany(keys, leaves)
			for index, key := range keys {
				allKeys = l.storefront.AppendReferences(allKeys, key, leaves[index].Value, get)
			}
			if len(allKeys) > len(keys) {
				allKeys = sortDistinctKeys(allKeys)
			}
			if isRead {
				read(trie, seal, allKeys)
			} else {
				prefetched = sortDistinctKeys(append(allKeys, prefetched...))
			}
		})
	}
	return err
}

// sortDistinctKeys sorts keys in place, and returns them without duplicates.
func sortDistinctKeys(keys []state.Key) []state.Key {
	slices.SortFunc(keys, state.CompareKeys)
	return slices.Compact(keys)
}
