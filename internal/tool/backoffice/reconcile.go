package backoffice

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
)

const (
	// reversalHeightCount is the number of heights whose writes are reversed at once.
	reversalHeightCount = 128
	// maxPrintedRows bounds the differing rows that are printed for each table.
	maxPrintedRows = 10
)

// ErrDifference reports that the tables differ from the ledger.
var ErrDifference = errors.New("the index differs from the ledger")

// reconciliation builds the expected tables as temporary ones, which hide the stored tables of the same names. It runs
// in one transaction, so it sees the stored ones at one height while an indexer continues.
type reconciliation struct {
	connection *pgx.Conn
	source     source
	progress   progress
	output     io.Writer
	// differenceCount is the number of rows that only one side has.
	differenceCount int64
}

// Reconcile compares every row of the state tables with proofs, and the history of the last historyHeightCount heights
// with their blocks. It writes a report to output, changes nothing, and returns ErrDifference if any row differs.
func (x *Index) Reconcile(ctx context.Context, historyHeightCount uint64, output io.Writer) error {
	return x.Database.withConnection(ctx, func(connection *pgx.Conn) (err error) {
		r := &reconciliation{connection: connection, source: source{ledger: x.Ledger}, output: output}
		if _, err := connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL idle_in_transaction_session_timeout = 0"); err != nil {
			return err
		}
		if r.progress, err = readProgress(ctx, connection, x.Ledger.Genesis()); err != nil {
			return err
		}
		if !r.progress.IsReady {
			return fmt.Errorf("the index is not ready at height %d, so run it until progress.is_ready is true", r.progress.Height)
		}
		if err := r.createTables(ctx); err != nil {
			return err
		}
		if err := r.loadState(ctx); err != nil {
			return fmt.Errorf("prove the state at height %d: %w", r.progress.Height, err)
		}
		fromHeight, err := r.loadHistory(ctx, historyHeightCount)
		if err != nil {
			return fmt.Errorf("prove the history up to height %d: %w", r.progress.Height, err)
		}
		return r.compareTables(ctx, fromHeight)
	})
}

func (r *reconciliation) createTables(ctx context.Context) error {
	var script strings.Builder
	for _, table := range stateTables {
		fmt.Fprintf(&script, "CREATE TEMPORARY TABLE %[1]s AS SELECT %[2]s FROM remint.%[1]s WITH NO DATA; ALTER TABLE pg_temp.%[1]s ADD PRIMARY KEY (%[3]s);",
			table.name, table.listColumns(""), joinNames("", table.keyColumns))
	}
	for _, table := range historyTables {
		fmt.Fprintf(&script, "CREATE TEMPORARY TABLE %[1]s AS SELECT %[2]s FROM remint.%[1]s WITH NO DATA;", table.name, table.columns)
	}
	// Nothing proves a gap, but none ends above the indexed height.
	fmt.Fprintf(&script, "CREATE TEMPORARY TABLE gaps AS SELECT * FROM remint.gaps WHERE to_height <= %d;", r.progress.Height)
	if _, err := r.connection.Exec(ctx, script.String()+"CREATE INDEX ON pg_temp.records (account)"); err != nil {
		return err
	}
	return createStagingTables(ctx, r.connection)
}

func (r *reconciliation) applyUpdate(ctx context.Context, update *stateUpdate) error {
	if err := update.writeRows(ctx, r.connection); err != nil {
		return err
	}
	_, err := r.connection.Exec(ctx, "TRUNCATE "+listStateTables("staged_"))
	return err
}

// loadState takes a snapshot, and then reverses the writes above the height of the index, the latest first.
func (r *reconciliation) loadState(ctx context.Context) error {
	status, err := r.source.ledger.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := checkLatestSeal(status, &r.progress); err != nil {
		return err
	}
	// expectedIDs holds the results that the snapshot, the index and the reversed heights rely on.
	expectedIDs, toHeight := map[uint64][]byte{r.progress.Height: r.progress.ResultID}, r.progress.Height
	checkResult := func(height uint64, resultID client.Hash) error {
		if expected, found := expectedIDs[height]; found && !bytes.Equal(expected, resultID[:]) {
			return newOtherLedgerError(height)
		}
		expectedIDs[height] = resultID[:]
		return nil
	}
	err = r.source.streamState(ctx, state.Key{}, r.progress.Height, func(page *snapshotPage) error {
		toHeight = max(toHeight, page.header.Height)
		return errors.Join(checkResult(page.header.Height, page.header.ComputeID()), r.applyUpdate(ctx, page.update))
	})
	for ; err == nil && toHeight > r.progress.Height; toHeight -= min(reversalHeightCount, toHeight-r.progress.Height) {
		heights := client.BlockRange{FromHeight: toHeight + 1 - min(reversalHeightCount, toHeight-r.progress.Height), ToHeight: toHeight}
		reversal := &stateUpdate{changes: changeSet{}}
		err = r.source.ledger.StreamBlocks(ctx, heights, func(block *client.SealedBlock) error {
			reversal.changes.addReversal(block)
			header := &block.Record.Approved.Result.Header
			return errors.Join(checkResult(header.Height-1, header.Parent), checkResult(header.Height, header.ComputeID()))
		})
		if err = errors.Join(err, reversal.prepareRows()); err == nil {
			err = r.applyUpdate(ctx, reversal)
		}
	}
	return err
}

// loadHistory loads up to heightCount heights after the last gap that the gateways still have, and returns the first.
func (r *reconciliation) loadHistory(ctx context.Context, heightCount uint64) (fromHeight uint64, err error) {
	toHeight := r.progress.Height
	err = r.connection.QueryRow(ctx, "SELECT greatest(max(to_height), $1) + 1 FROM gaps", toHeight-min(heightCount, toHeight)).Scan(&fromHeight)
	for err == nil {
		nextHeight := fromHeight
		err = r.source.streamBlocks(ctx, fromHeight, toHeight, func(block *decodedBlock) error {
			nextHeight++
			return errors.Join(r.compareTime(block), r.insertHistory(ctx, block))
		})
		if !errors.Is(err, client.ErrMissingHistory) {
			break
		}
		fromHeight, err = r.source.findServedHeight(ctx, nextHeight, toHeight+1)
	}
	return fromHeight, err
}

// compareTime checks progress.time_ms, by which the views end orders, if block has the indexed height.
func (r *reconciliation) compareTime(block *decodedBlock) error {
	header := &block.Record.Approved.Result.Header
	if header.Height != r.progress.Height || header.TimeMs == r.progress.TimeMs {
		return nil
	}
	r.differenceCount++
	_, err := fmt.Fprintf(r.output, "progress: time_ms=%d, expected %d\n", r.progress.TimeMs, header.TimeMs)
	return err
}

func (r *reconciliation) insertHistory(ctx context.Context, block *decodedBlock) error {
	if err := block.drops.loadValues(ctx, newRecordReader(r.connection, nil)); err != nil {
		return err
	}
	history, err := makePaymentRows(block.payments, block.drops)
	if err != nil {
		return err
	}
	history[eventsTable] = &block.eventRows
	return insertHistoryRows(ctx, r.connection, history)
}

func (r *reconciliation) compareTables(ctx context.Context, fromHeight uint64) error {
	if _, err := r.connection.Exec(ctx, "SET LOCAL enable_seqscan = on"); err != nil {
		return err
	}
	if err := r.compareTable(ctx, "gaps", "from_height, to_height", "true"); err != nil {
		return err
	}
	for _, table := range stateTables {
		if err := r.compareTable(ctx, table.name, table.listColumns(""), "true"); err != nil {
			return err
		}
	}
	for _, table := range historyTables {
		if err := r.compareTable(ctx, table.name, table.columns, fmt.Sprintf("height BETWEEN %d AND %d", fromHeight, r.progress.Height)); err != nil {
			return err
		}
	}
	if r.differenceCount > 0 {
		return fmt.Errorf("%w in %d rows at height %d", ErrDifference, r.differenceCount, r.progress.Height)
	}
	_, err := fmt.Fprintf(r.output, "The index equals the proven state at height %d, and the history of its last %d heights.\n",
		r.progress.Height, r.progress.Height+1-fromHeight)
	return err
}

// compareTable counts and prints the rows with condition that only the stored or only the expected table has.
func (r *reconciliation) compareTable(ctx context.Context, name, columns, condition string) error {
	selectRows := func(schema string) string {
		return fmt.Sprintf("SELECT %s FROM %s.%s WHERE %s", columns, schema, name, condition)
	}
	var side, row string
	var rowCount int64
	differences, _ := r.connection.Query(ctx, fmt.Sprintf(`SELECT side, fields, count(*) OVER () FROM (
		SELECT 'missing' AS side, to_json(missing)::text AS fields FROM (%[1]s EXCEPT ALL %[2]s) missing UNION ALL
		SELECT 'unexpected', to_json(unexpected)::text FROM (%[2]s EXCEPT ALL %[1]s) unexpected
	) differences ORDER BY fields LIMIT %[3]d`, selectRows("pg_temp"), selectRows("remint"), maxPrintedRows)) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(differences, []any{&side, &row, &rowCount}, func() error {
		_, err := fmt.Fprintf(r.output, "%s: %s row %s\n", name, side, row)
		return err
	})
	r.differenceCount += rowCount
	return err
}
