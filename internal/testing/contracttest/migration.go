package contracttest

import (
	"maps"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
)

// ContinueMigration applies contract.ContinueMigration at l.Height, for a chunk of transactionCount.
func (l *Ledger) ContinueMigration(transactionCount int) {
	keys := slices.SortedFunc(maps.Keys(l.Values), state.CompareKeys)
	contract.ContinueMigration(l.application, migrationState{l, keys}, l.Height, transactionCount)
}

// migrationState implements contract.MigrationState. keys holds those that existed before the step, in ascending order.
type migrationState struct {
	ledger *Ledger
	keys   []state.Key
}

func (s migrationState) Get(key state.Key) []byte { return s.ledger.Values[key] }

func (s migrationState) Set(key state.Key, value []byte) {
	s.ledger.applyChanges(map[state.Key][]byte{key: value})
}

func (s migrationState) Seek(start state.Key) (key state.Key, isFound bool) {
	if index, _ := slices.BinarySearchFunc(s.keys, start, state.CompareKeys); index < len(s.keys) {
		return s.keys[index], true
	}
	return key, false
}
