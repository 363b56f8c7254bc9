package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// fieldMigration is a field of contract.TableGlobal.
const fieldMigration = 7

// migrations run in order, each until it is finished. Each is a contract.Migrator with its own cursor.
// migrateKeys must be the first, because its first call counts the accounts from before the activation.
var migrations = []func(s contract.MigrationState, budget int) (isFinished bool){migrateKeys, migrateItemCounts}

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

// Migration is the progress of all migrations.
type Migration struct {
	// IsFinished is also set if the genesis has protocol.Rules6.
	IsFinished bool      `json:"finished"`
	Keys       KeyCursor `json:"keys"`
}

// ListMigrationKeys returns the state keys of the Migration.
func ListMigrationKeys() []state.Key {
	return []state.Key{contract.MakeMigrationKey(), MakeKeyCursorKey()}
}

// DecodeMigration decodes the values of ListMigrationKeys in a ledger whose genesis has genesisRules.
func DecodeMigration(values [][]byte, genesisRules protocol.RulesVersion) Migration {
	return Migration{genesisRules >= protocol.Rules6 || contract.IsMigrationFinished(values[0]), DecodeKeyCursor(values[1])}
}
