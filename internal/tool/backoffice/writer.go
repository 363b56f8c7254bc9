package backoffice

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/remint/remint/client"
)

// stagingRenewalInterval bounds the age of the staging tables. PostgreSQL refuses all writes, in every database, once any
// table is about 2^31 transactions old.
const stagingRenewalInterval = 10 * time.Second

// writer updates the tables while its connection holds the lock.
type writer struct {
	*Index
	connection                               *session
	eventWriter, paymentWriter, recordReader sideConnection
	source                                   source
	// progress is the last committed row, possibly of an earlier session.
	progress                    progress
	batchLimit                  batchLimit
	progressLog, stagingRenewal rate.Sometimes
}

// runSession returns only with an error.
func (w *writer) runSession(ctx context.Context, connection *session) error {
	w.connection = connection
	for _, side := range []*sideConnection{&w.eventWriter, &w.paymentWriter, &w.recordReader} {
		*side = sideConnection{database: connection.database}
		defer side.closeConnection(ctx)
	}
	if err := waitForLock(ctx, connection, w.Logger, "index"); err != nil {
		return err
	}
	if err := w.prepareSession(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		// Its session holds no lock while it waits for blocks.
		database := connection.database.withSettings(map[string]string{"idle_session_timeout": "0"})
		return (&repairer{Index: w.Index, database: database, source: source{ledger: w.Ledger, ignoresOutages: true}}).run(ctx)
	})
	group.Go(func() (err error) {
		for err == nil {
			err = w.advance(ctx)
		}
		return err
	})
	return group.Wait()
}

// prepareSession follows the acquisition of the lock.
func (w *writer) prepareSession(ctx context.Context) error {
	stored, err := readProgress(ctx, w.connection, w.Ledger.Genesis())
	if err != nil {
		return err
	}
	if stored.Height < w.progress.Height {
		w.Logger.Warn("the database was restored to an earlier height, and catches up", "height", stored.Height, "previous_height", w.progress.Height)
	}
	w.progress, w.source = stored, w.newSource()
	w.source.epochEndHeight = stored.EpochEndHeight
	if err := createStagingTables(ctx, w.connection); err != nil {
		return err
	}
	if err := w.commit(ctx, stored, func() error { return deleteHistoryAboveProgress(ctx, w.connection) }); err != nil {
		return err
	}
	if stored.SchemaVersion < schemaVersion {
		if err := w.migrateSchema(ctx); err != nil {
			return fmt.Errorf("migrate the schema: %w", err)
		}
	}
	// A sender may register its endpoint only later, and would then omit the heights that are indexed meanwhile.
	for _, endpoint := range w.Endpoints {
		if err := w.registerEndpoint(ctx, w.connection, endpoint.Name); err != nil {
			return fmt.Errorf("register the endpoint %s: %w", endpoint.Name, err)
		}
	}
	return nil
}

// advance loads pages of the snapshot, if there is one, and then follows the heights.
func (w *writer) advance(ctx context.Context) error {
	if w.progress.SnapshotKey != nil {
		if err := w.loadSnapshot(ctx); err != nil {
			return err
		}
	}
	err := w.followHeights(ctx)
	if errors.Is(err, errMissingBlock) {
		return w.skipMissingHeights(ctx, err)
	}
	return err
}

// renewStagingTables must be called regularly, outside of a transaction.
func (w *writer) renewStagingTables(ctx context.Context) (err error) {
	w.stagingRenewal.Do(func() { err = truncateStagingTables(ctx, w.connection) })
	return err
}

// commit runs update and stores next in one transaction, unless the database has changed since the last one.
func (w *writer) commit(ctx context.Context, next progress, update func() error) error {
	if err := w.renewStagingTables(ctx); err != nil {
		return err
	}
	err := w.connection.runTransaction(ctx, func() error {
		// No restore can replace the row between the check and the commit.
		if _, err := w.connection.Exec(ctx, "SELECT FROM progress FOR UPDATE"); err != nil {
			return err
		}
		if err := w.checkProgress(ctx); err != nil {
			return err
		}
		if err := update(); err != nil {
			return err
		}
		_, err := w.connection.Exec(ctx, `UPDATE progress SET height = $1, time_ms = $2, epoch_end_height = $3, base_height = $4,
			ready_height = $5, result_id = $6, snapshot_key = $7, has_been_ready = has_been_ready OR is_ready`,
			next.Height, next.TimeMs, next.EpochEndHeight, next.BaseHeight, next.ReadyHeight, next.ResultID, next.SnapshotKey)
		if err != nil {
			return err
		}
		return w.connection.QueryRow(ctx, "SELECT schema_version, is_ready, has_been_ready FROM progress").Scan(&next.SchemaVersion, &next.IsReady, &next.HasBeenReady)
	})
	if err != nil {
		return err
	}
	if next.IsReady && !w.progress.IsReady {
		w.Logger.Info("the index is ready", "height", next.Height)
	}
	w.progress = next
	return nil
}

func (w *writer) checkProgress(ctx context.Context) error {
	stored, err := readProgress(ctx, w.connection, w.Ledger.Genesis())
	if err == nil && !stored.isAt(&w.progress) {
		return fmt.Errorf("the database was changed or restored: its progress at height %d is not what this process wrote at height %d", stored.Height, w.progress.Height)
	}
	return err
}

// followHeights applies the heights that are sealed by now, or waits for a moment if there is none.
func (w *writer) followHeights(ctx context.Context) error {
	status, err := w.Ledger.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := checkLatestSeal(status, &w.progress); err != nil {
		return err
	}
	if status.SealedHeight <= w.progress.Height {
		if !status.IsReady {
			w.progressLog.Do(func() {
				w.Logger.Warn("no gateway is ready with a recent seal", "height", w.progress.Height, "sealed_height", status.SealedHeight)
			})
		}
		return errors.Join(w.checkProgress(ctx), w.renewStagingTables(ctx), sleep(ctx, pollInterval))
	}
	w.source.requiresAmounts = !w.acceptsGaps()
	return w.source.streamBatches(ctx, w.progress, status.SealedHeight, &w.batchLimit, func(next *batch) error {
		w.progressLog.Do(func() { w.Logger.Info("indexing", "height", w.progress.Height, "sealed_height", status.SealedHeight) })
		return w.commitBatch(ctx, next)
	})
}

// checkLatestSeal detects a ledger that has the genesis of the database but fewer heights. Block times never decrease.
func checkLatestSeal(status *client.NetworkStatus, stored *progress) error {
	if status.SealedHeight > 0 && status.SealedHeight <= stored.Height && stored.ResultID != nil && uint64(status.SealedTime.UnixMilli()) > stored.TimeMs {
		return newOtherLedgerError(status.SealedHeight)
	}
	return nil
}

func newOtherLedgerError(height uint64) error {
	return newPermanentError("the database and the gateways have different results at height %d: "+
		"one of them is of another ledger with this genesis, such as a clone or a restored network", height)
}

func (w *writer) commitBatch(ctx context.Context, next *batch) error {
	first, last := &next.results[0], &next.results[len(next.results)-1]
	if w.progress.ResultID != nil && !bytes.Equal(first.Parent[:], w.progress.ResultID) {
		return newOtherLedgerError(w.progress.Height)
	}
	updated, resultID := w.progress, last.ComputeID()
	updated.Height, updated.TimeMs, updated.ResultID = last.Height, last.TimeMs, resultID[:]
	updated.EpochEndHeight = max(updated.EpochEndHeight, next.epochEndHeight)
	if err := next.drops.loadValues(ctx, newRecordReader(w.connection, next.update.changes)); err != nil {
		return err
	}
	// A snapshot may not have reached some of them.
	if err := w.source.completeDrops(ctx, next.drops); err != nil {
		return err
	}
	startTime := time.Now()
	defer func() { w.batchLimit.recordAttempt(next, time.Since(startTime), w.Database.statementTimeout) }()
	return w.commit(ctx, updated, func() error {
		if err := w.checkSnapshotResults(ctx, next.results); err != nil {
			return err
		}
		if err := w.storeGapResults(ctx, next); err != nil {
			return err
		}
		var group errgroup.Group
		group.Go(func() error {
			return w.eventWriter.runTask(ctx, func(connection *session) error {
				return insertHistoryRows(ctx, connection, tableRows[*historyTable]{eventsTable: &next.eventRows})
			})
		})
		group.Go(func() error {
			history, err := makePaymentRows(next.payments, next.drops)
			if err != nil {
				return err
			}
			return w.paymentWriter.runTask(ctx, func(connection *session) error { return insertHistoryRows(ctx, connection, history) })
		})
		return errors.Join(w.writeState(ctx, &next.update), group.Wait())
	})
}

// writeState is update.writeRows, but derives rows while it writes the others. The second connection reads on the same
// primary, where the transaction's lock on the row of progress keeps the table records at the committed height.
func (w *writer) writeState(ctx context.Context, update *stateUpdate) error {
	var group errgroup.Group
	group.Go(func() error {
		return w.recordReader.runTask(ctx, func(connection *session) error { return update.deriveRows(ctx, connection) })
	})
	if err := errors.Join(writeStateRows(ctx, w.connection, update.newRows, update.changedRows), group.Wait()); err != nil {
		return err
	}
	return writeStateRows(ctx, w.connection, update.newDerivedRows, update.changedDerivedRows)
}
