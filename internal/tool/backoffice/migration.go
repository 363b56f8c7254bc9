package backoffice

import (
	"context"
	_ "embed"
	"fmt"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

// derivationPageRows is the number of records from which a migration derives rows at once.
const derivationPageRows = 10_000

//go:embed schema_2.sql
var schema2SQL string

// migrateSchema turns schema version 1 into 2. A writer of version 1 could derive rows from a standby's records, keep the
// fee through a gap, and omit or misstate events. The first two are repaired here, and the last by the repairer.
func (w *writer) migrateSchema(ctx context.Context) error {
	w.Logger.Info("migrating the schema", "schema_version", w.progress.SchemaVersion)
	if err := w.repairFees(ctx); err != nil {
		return fmt.Errorf("repair the fees: %w", err)
	}
	if err := w.commit(ctx, w.progress, func() error { return deriveAllRows(ctx, w.connection) }); err != nil {
		return fmt.Errorf("derive the drops and orders: %w", err)
	}
	for {
		err := w.commit(ctx, w.progress, func() error {
			// Readers queue behind a waiting ALTER TABLE.
			_, err := w.connection.Exec(ctx, "SET LOCAL lock_timeout = '500ms';"+schema2SQL)
			return err
		})
		if !hasErrorCode(err, lockTimeoutCode) {
			return err
		}
		w.progressLog.Do(func() { w.Logger.Warn("the migration waits for the transactions that have read the table progress") })
		if err := sleep(ctx, maxRetryDelay); err != nil {
			return err
		}
	}
}

// repairFees corrects the events of each epoch that began in a gap. It needs no block.
func (w *writer) repairFees(ctx context.Context) error {
	gaps, err := readHeights(ctx, w.connection, gapHeights)
	if err != nil || len(gaps) == 0 {
		return err
	}
	epochs, err := w.source.listEpochFees(ctx, w.progress.Height)
	if err != nil {
		return err
	}
	for _, epoch := range epochs {
		if !gaps.ContainsRange(heights.Range{First: epoch.First - 1, Last: epoch.First - 1}) {
			continue
		}
		_, err := w.connection.Exec(withBulkTimeout(ctx), "UPDATE stored_events SET fee = $3 WHERE height BETWEEN $1 AND $2 AND fee <> $3",
			epoch.First, epoch.Last, epoch.fee)
		if err != nil {
			return err
		}
	}
	return nil
}

// deriveAllRows replaces the drops and the orders with those that follow from the table records. It needs a transaction.
func deriveAllRows(ctx context.Context, connection *session) error {
	if err := deleteAllRows(ctx, connection, dropsTable, listingsTable, offersTable, auctionsTable); err != nil {
		return err
	}
	for lastKey := []byte{}; ; {
		keys, err := newRecordReader(connection, nil).loadRecords(ctx, "key > $1 ORDER BY key LIMIT $2", lastKey, derivationPageRows)
		if err != nil || len(keys) == 0 {
			return err
		}
		update := stateUpdate{newRows: tableRows[*stateTable]{}, changedRows: tableRows[*stateTable]{}, derivedKeys: map[state.Key]bool{}}
		for _, key := range keys {
			kind, id, _ := market.ClassifyKey(key)
			if kind == market.RecordItem || kind == market.RecordOffer || kind == market.RecordAuction || key == market.MakeDropKey(id) {
				update.derivedKeys[key] = true
			}
		}
		if err := update.writeRows(ctx, connection); err != nil {
			return err
		}
		if err := truncateStagingTables(ctx, connection); err != nil {
			return err
		}
		lastKey = keys[len(keys)-1][:]
	}
}
