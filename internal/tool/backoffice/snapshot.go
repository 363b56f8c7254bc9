package backoffice

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// maxSnapshotLag is the number of heights by which the index may fall behind while it loads pages. The gateways would
// otherwise prune heights that a long snapshot needs.
const maxSnapshotLag = 50

var errSnapshotLag = errors.New("the index is more than maxSnapshotLag heights behind its last page")

// loadSnapshot begins or resumes the snapshot. It returns at its end, or once the index must follow new heights.
func (w *writer) loadSnapshot(ctx context.Context) error {
	if len(w.progress.SnapshotKey) == 0 {
		if err := w.beginSnapshot(ctx); err != nil {
			return err
		}
	}
	var startKey state.Key
	copy(startKey[:], w.progress.SnapshotKey)
	err := w.source.streamState(ctx, startKey, max(w.progress.BaseHeight, w.progress.Height), func(page *snapshotPage) error {
		next, resultID := w.progress, page.header.ComputeID()
		next.SnapshotKey, next.ReadyHeight = page.nextKey, max(next.ReadyHeight, page.header.Height)
		w.progressLog.Do(func() { w.Logger.Info("loading the state", "key", fmt.Sprintf("%x", w.progress.SnapshotKey)) })
		err := w.commit(ctx, next, func() error {
			_, err := w.connection.Exec(ctx, "INSERT INTO snapshot_results VALUES ($1, $2) ON CONFLICT DO NOTHING", page.header.Height, resultID[:])
			if err != nil {
				return err
			}
			return page.update.writeRows(ctx, w.connection)
		})
		if err == nil && page.header.Height > next.Height+maxSnapshotLag {
			return errSnapshotLag
		}
		return err
	})
	if errors.Is(err, errSnapshotLag) {
		return nil
	}
	return err
}

// getReadyStatus returns a status whose sealed height is the present.
func (x *Index) getReadyStatus(ctx context.Context) (*client.NetworkStatus, error) {
	status, err := x.Ledger.GetStatus(ctx)
	if err == nil && !status.IsReady {
		return nil, fmt.Errorf("no gateway is ready with a recent seal: the latest has height %d and time %s", status.SealedHeight, status.SealedTime.Format(time.RFC3339))
	}
	return status, err
}

// beginSnapshot empties the state tables, and lets new endpoints begin at the base of the snapshot.
func (w *writer) beginSnapshot(ctx context.Context) error {
	status, err := w.getReadyStatus(ctx)
	if err != nil {
		return err
	}
	next := w.progress
	next.BaseHeight = max(status.SealedHeight, next.Height)
	next.ReadyHeight, next.SnapshotKey = next.BaseHeight, make([]byte, state.KeySize)
	return w.commit(ctx, next, func() error {
		for _, endpoint := range w.Endpoints {
			if err := insertEndpoint(ctx, w.connection, endpoint.Name, next.BaseHeight); err != nil {
				return err
			}
		}
		if _, err := w.connection.Exec(ctx, "DELETE FROM snapshot_results"); err != nil {
			return err
		}
		return deleteAllRows(ctx, w.connection, stateTables...)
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
	stored := w.connection.Query(ctx, "SELECT height, result_id FROM snapshot_results WHERE height BETWEEN $1 AND $2",
		firstHeight-1, results[len(results)-1].Height)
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
