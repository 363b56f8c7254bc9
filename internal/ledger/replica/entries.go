package replica

import (
	"slices"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// ListEntries returns the first limit entries of the sealed state from start on, or ErrIncomplete. It is
// safe for concurrent use.
func (r *Replica) ListEntries(start state.Key, limit int) (entries []state.Entry, err error) {
	r.ledger.state.database.PrefetchRange(state.KeyRange{Start: start}, limit)
	err = r.ReadSealed(nil, func(trie *state.Trie, _ *protocol.Seal) {
		trie.Scan(start, func(entry state.Entry) bool {
			entry.Leaf.Value = slices.Clone(entry.Leaf.Value)
			entries = append(entries, entry)
			return len(entries) < limit
		})
	})
	return entries, err
}
