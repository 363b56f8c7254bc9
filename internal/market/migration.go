package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
)

// fieldMigration is a field of contract.TableGlobal.
const fieldMigration = 7

// migrations run in order, each until it is finished. Each is a contract.Migrator with its own cursor.
var migrations = []func(s contract.MigrationState, budget int) (isFinished bool){migrateItemCounts}

// RunMigrationStep implements contract.Migrator. If a migration ends, the next one starts in the following step.
func (Application) RunMigrationStep(s contract.MigrationState, budget int) (isFinished bool) {
	index := contract.GetCounter(s.Get(makeMigrationIndexKey()))
	if index < uint64(len(migrations)) && migrations[index](s, budget) {
		index++
		s.Set(makeMigrationIndexKey(), contract.EncodeCounter(index))
	}
	return index >= uint64(len(migrations))
}

// makeMigrationIndexKey returns the key of the counter of finished migrations.
func makeMigrationIndexKey() state.Key {
	return contract.MakeKey(contract.TableGlobal, 0, fieldMigration, 0)
}
