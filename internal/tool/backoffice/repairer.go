package backoffice

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/runtime/backoff"
)

// minRepairDelay and maxRepairDelay bound the time between two passes of a repairer.
const minRepairDelay, maxRepairDelay = 500 * time.Millisecond, 15 * time.Second

// repairer fills the gaps and corrects progress.unchecked_heights whenever the gateways have those blocks, and the
// blocks that chain them to a result of the index. It runs beside the writer.
type repairer struct {
	*Index
	database Database
	source   source
}

// run returns when ctx ends, or with a permanentError.
func (r *repairer) run(ctx context.Context) error {
	for delay := minRepairDelay; ; delay = backoff.DoubleDelay(delay, minRepairDelay, maxRepairDelay) {
		if err := sleep(ctx, delay); err != nil {
			return err
		}
		err := r.database.withConnection(ctx, func(connection *session) error { return r.repairHistory(ctx, connection) })
		if isPermanent(err) {
			return err
		} else if err != nil && ctx.Err() == nil {
			r.Logger.Warn("the repair of the history will be repeated", "error", err)
		}
	}
}

// repairHistory makes one pass over the heights. A range that fails delays no other.
func (r *repairer) repairHistory(ctx context.Context, connection *session) error {
	gaps, gapsErr := readHeights(ctx, connection, gapHeights)
	unchecked, err := readHeights(ctx, connection, "(SELECT unchecked_heights FROM progress) - "+gapHeights)
	if err := errors.Join(gapsErr, err); err != nil || len(gaps)+len(unchecked) == 0 {
		return err
	}
	stored, err := readProgress(ctx, connection, r.Ledger.Genesis())
	if err != nil || stored.ResultID == nil {
		return err
	}
	var pending heights.Set
	for _, span := range slices.Concat(gaps, unchecked) {
		pending = pending.AddRange(span)
	}
	pending = pending.IntersectSet(heights.MakeSet(1, stored.Height))
	chained, err := readHeights(withBulkTimeout(ctx), connection, chainedHeights)
	if err != nil {
		return err
	}
	var failures []error
	for _, span := range slices.Backward(pending.RemoveRanges(chained...)) {
		failures = append(failures, r.source.extendChain(ctx, connection, span))
	}
	if chained, err = readHeights(withBulkTimeout(ctx), connection, chainedHeights); err != nil {
		return errors.Join(append(failures, err)...)
	}
	for _, span := range pending.IntersectSet(chained) {
		failures = append(failures, r.source.streamWindows(ctx, span, func(window *batch) error {
			if err := checkChainedWindow(ctx, connection, window); err != nil {
				return err
			}
			return r.source.withExpectedHistory(ctx, connection, window, func() error { return r.storeWindow(ctx, connection, window.getHeights()) })
		}))
	}
	return errors.Join(failures...)
}

// storeWindow makes the stored history of span equal the expected one, and changes no row that is right.
func (r *repairer) storeWindow(ctx context.Context, connection *session, span heights.Range) error {
	condition := makeHeightCondition(span)
	// A gap counts whole, so that sparse events add one range.
	var lateHeights string
	err := connection.QueryRow(ctx, "SELECT (coalesce(range_agg(int8range(height, height + 1)), '{}') + "+gapHeights+" * "+argumentHeights+")::text FROM ("+
		selectDifference(eventsTable.name, "height, position", condition, "pg_temp", "remint")+") missing", span.First, span.Last).Scan(&lateHeights)
	if err != nil {
		return err
	}
	var insertedCount int64
	for _, table := range historyTables {
		inserted, err := connection.Exec(ctx, fmt.Sprintf(`DELETE FROM remint.%[1]s WHERE (height, position) IN (SELECT height, position FROM (%[3]s) unexpected);
			INSERT INTO remint.%[1]s (%[2]s) %[4]s`, table.name, table.columns,
			selectDifference(table.name, table.columns, condition, "remint", "pg_temp"), selectDifference(table.name, table.columns, condition, "pg_temp", "remint")))
		if err != nil {
			return err
		}
		insertedCount += inserted.RowsAffected()
	}
	// The last result stays, so that a later repair needs no block above it.
	if _, err := connection.Exec(ctx, "DELETE FROM chained_results WHERE height >= $1 AND height < $2", span.First, span.Last); err != nil {
		return err
	}
	// The writer waits for this row, so it is locked last.
	updated, err := connection.Exec(ctx, "UPDATE progress SET unchecked_heights = unchecked_heights - "+argumentHeights+" WHERE height >= $2", span.First, span.Last)
	if err != nil {
		return err
	} else if updated.RowsAffected() == 0 {
		return fmt.Errorf("the database was restored to a height below %d", span.Last)
	}
	if insertedCount > 0 {
		r.Logger.Info("repairing the history", "from_height", span.First, "to_height", span.Last, "row_count", insertedCount)
	}
	return errors.Join(updateGaps(ctx, connection, "-", span), addLateHeights(ctx, connection, lateHeights))
}
