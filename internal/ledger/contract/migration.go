package contract

import (
	"math"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const (
	// MaxMigrationBudget is the budget of a step whose chunk has one transaction, and minMigrationBudget that of
	// one whose chunk has 8 or more. A unit adds about as much to the proof as a transaction does.
	MaxMigrationBudget = 1024
	minMigrationBudget = 128

	// finishedHeight is the value of MakeMigrationKey after the last step.
	finishedHeight = math.MaxUint64
)

// MigrationState is the state before the first transaction of a block.
type MigrationState interface {
	// Get returns the read-only value of key, which is empty if the key is absent.
	Get(key state.Key) []byte
	// Set replaces the value of key and takes ownership of value.
	Set(key state.Key, value []byte)
	// Seek returns the lowest key at or above start that existed before the block.
	Seek(start state.Key) (key state.Key, isFound bool)
}

// Migrator is the part of an application that derives the records of protocol.Rules6 from an older state.
type Migrator interface {
	// RunMigrationStep continues from a cursor that it keeps in s. It accesses a few keys for each unit of budget,
	// and writes at most budget + 32. It must accept any values.
	RunMigrationStep(s MigrationState, budget int) (isFinished bool)
}

// MakeMigrationKey returns the key of the counter with the height of the latest migration step.
func MakeMigrationKey() state.Key { return MakeKey(TableGlobal, 0, fieldMigration, 0) }

// HasMigration reports whether the ledger began before protocol.Rules6, and the epoch of committee has those rules.
func HasMigration(committee *protocol.Committee) bool {
	return committee.Parameters.RulesVersion >= protocol.Rules6 && committee.FindByEpoch(0).Parameters.RulesVersion < protocol.Rules6
}

// IsMigrationFinished decodes the value of MakeMigrationKey.
func IsMigrationFinished(value []byte) bool { return GetCounter(value) == finishedHeight }

// IsMigrationRunning is for a run that has declared MakeMigrationKey with AccessRead. The steps do not invalidate that run.
func IsMigrationRunning(host Host) bool {
	return host.Exists(MakeMigrationKey()) && !host.HasPrefix(MakeMigrationKey(), EncodeCounter(finishedHeight))
}

// ContinueMigration precedes each chunk if HasMigration. In the first chunk of the block at height, it runs one step
// of an unfinished migration. transactionCount is the length of the chunk.
func ContinueMigration(application Migrator, s MigrationState, height uint64, transactionCount int) {
	if GetCounter(s.Get(MakeMigrationKey())) >= height {
		return
	}
	if application.RunMigrationStep(s, max(MaxMigrationBudget/max(transactionCount, 1), minMigrationBudget)) {
		height = finishedHeight
	}
	s.Set(MakeMigrationKey(), EncodeCounter(height))
}
