package backoffice

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// loadSnapshot begins or resumes the snapshot.
func (w *writer) loadSnapshot(ctx context.Context) error {
	if len(w.progress.SnapshotKey) == 0 {
		if err := w.beginSnapshot(ctx); err != nil {
			return err
		}
		if err := w.registerEndpoints(ctx); err != nil {
			return err
		}
	}
	var startKey state.Key
	copy(startKey[:], w.progress.SnapshotKey)
	return w.source.streamState(ctx, startKey, w.progress.BaseHeight, func(page *snapshotPage) error {
		next, resultID := w.progress, page.header.ComputeID()
		next.SnapshotKey, next.ReadyHeight = page.nextKey, max(next.ReadyHeight, page.header.Height)
		w.progressLog.Do(func() { w.Logger.Info("loading the state", "key", fmt.Sprintf("%x", w.progress.SnapshotKey)) })
		return w.commit(ctx, next, func() error {
			_, err := w.connection.Exec(ctx, "INSERT INTO snapshot_results VALUES ($1, $2) ON CONFLICT DO NOTHING", page.header.Height, resultID[:])
			if err != nil {
				return err
			}
			return page.update.writeRows(ctx, w.connection)
		})
	})
}

func (w *writer) beginSnapshot(ctx context.Context) error {
	status, err := w.Ledger.GetStatus(ctx)
	if err != nil {
		return err
	}
	next := w.progress
	next.BaseHeight = max(status.SealedHeight, next.Height)
	next.ReadyHeight, next.SnapshotKey = next.BaseHeight, make([]byte, state.KeySize)
	return w.commit(ctx, next, func() error {
		_, err := w.connection.Exec(ctx, "TRUNCATE snapshot_results, "+listStateTables(""))
		return err
	})
}

// checkSnapshotResults returns an error if a page of the snapshot belongs to another ledger than the consecutive results.
func (w *writer) checkSnapshotResults(ctx context.Context, results []protocol.ResultHeader) error {
	firstHeight := results[0].Height
	if firstHeight-1 > w.progress.ReadyHeight {
		return nil
	}
	var height uint64
	var storedID []byte
	stored, _ := w.connection.Query(ctx, "SELECT height, result_id FROM snapshot_results WHERE height BETWEEN $1 AND $2",
		firstHeight-1, results[len(results)-1].Height) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(stored, []any{&height, &storedID}, func() error {
		resultID := results[0].Parent
		if height >= firstHeight {
			resultID = results[height-firstHeight].ComputeID()
		}
		if !bytes.Equal(storedID, resultID[:]) {
			return newOtherLedgerError(height)
		}
		return nil
	})
	return err
}

// skipMissingHeights handles cause, the claim of all gateways that they lack the next height. The history gets a gap. If
// the state tables needed that height too, it first discards them for a new snapshot.
func (w *writer) skipMissingHeights(ctx context.Context, cause error) error {
	next := w.progress
	if (next.HasBeenReady || next.IsReady) && !w.SkipsPrunedHeights {
		return fmt.Errorf("add a gateway that has height %d, or accept a gap in the history with --skip-pruned: %w", next.Height+1, cause)
	}
	if next.Height >= next.BaseHeight {
		w.Logger.Warn("loading the state again, because the gateways lack the next height", "height", next.Height+1)
		next.SnapshotKey = []byte{}
		return w.commit(ctx, next, func() error { return nil })
	}
	servedHeight, err := w.source.findServedHeight(ctx, next.Height+1, next.BaseHeight+1)
	if err != nil {
		return err
	}
	fromHeight := next.Height + 1
	next.Height, next.ResultID = servedHeight-1, nil
	w.Logger.Warn("the history has a gap, because the gateways lack these heights", "from_height", fromHeight, "to_height", next.Height)
	return w.commit(ctx, next, func() error {
		_, err := w.connection.Exec(ctx, "INSERT INTO gaps VALUES ($1, $2)", fromHeight, next.Height)
		return errors.Join(err, deleteHistoryAbove(ctx, w.connection, fromHeight-1))
	})
}
