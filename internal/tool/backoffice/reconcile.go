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
	"github.com/remint/remint/internal/ledger/heights"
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

// reconciliation builds the expected tables as temporary ones, which hide the stored tables of the same names.
type reconciliation struct {
	connection *session
	source     source
	progress   progress
	output     io.Writer
	// differenceCount is the number of rows that only one side has.
	differenceCount int64
	// printedCounts has the number of printed rows of each table.
	printedCounts map[string]int
}

// Reconcile compares every row of the state tables with proofs, the gaps with what the gateways have, and the history of
// the last historyHeightCount heights with their blocks. It writes a report to output, changes nothing, and returns
// ErrDifference if any row differs.
func (x *Index) Reconcile(ctx context.Context, historyHeightCount uint64, output io.Writer) error {
	if err := x.Database.checkPooling(ctx); err != nil {
		return err
	}
	// The session holds no lock that an indexer needs, and waits for gateways within its transaction.
	database := x.Database.withSettings(map[string]string{"idle_session_timeout": "0", "idle_in_transaction_session_timeout": "0"})
	return database.withConnection(ctx, func(connection *session) error {
		r := &reconciliation{connection: connection, source: x.newSource(), output: output, printedCounts: map[string]int{}}
		r.source.ignoresOutages = true
		gaps, err := r.compareState(ctx)
		if err != nil {
			return err
		}
		if gaps, err = r.compareGaps(ctx, gaps); err != nil {
			return fmt.Errorf("check the gaps: %w", err)
		}
		toHeight := r.progress.Height
		selected := heights.MakeSet(toHeight-min(historyHeightCount, toHeight)+1, toHeight).RemoveRanges(gaps...)
		compared, err := r.compareHistory(ctx, selected)
		if err == nil {
			err = r.checkPrunedHistory(ctx, selected.RemoveRanges(compared...))
		}
		if err != nil {
			return fmt.Errorf("prove the history up to height %d: %w", toHeight, err)
		}
		if r.differenceCount > 0 {
			return fmt.Errorf("%w in %d rows at height %d", ErrDifference, r.differenceCount, toHeight)
		}
		return r.printSummary(compared, gaps)
	})
}

func (r *reconciliation) printSummary(compared, gaps heights.Set) error {
	history := fmt.Sprintf("its last %d heights", compared.CountHeights())
	if len(compared) > 1 || len(compared) == 1 && compared[0].Last < r.progress.Height {
		history = "the heights " + compared.String()
	}
	_, err := fmt.Fprintf(r.output, "The index equals the proven state at height %d, and the history of %s.\n", r.progress.Height, history)
	if err == nil && len(gaps) > 0 {
		_, err = fmt.Fprintf(r.output, "Its history lacks the heights %s, which no gateway has.\n", gaps)
	}
	return err
}

// compareState runs in one transaction, so it sees the stored tables at one height while an indexer continues. It returns the gaps at that height.
func (r *reconciliation) compareState(ctx context.Context) (gaps heights.Set, err error) {
	if _, err := r.connection.raw.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return nil, err
	}
	if r.progress, err = readProgress(ctx, r.connection, r.source.ledger.Genesis()); err != nil {
		return nil, err
	}
	if !r.progress.IsReady {
		return nil, fmt.Errorf("the index is not ready at height %d, so run it until progress.is_ready is true", r.progress.Height)
	}
	if err := r.createTables(ctx); err != nil {
		return nil, err
	}
	if err := r.loadState(ctx); err != nil {
		return nil, fmt.Errorf("prove the state at height %d: %w", r.progress.Height, err)
	}
	if _, err := r.connection.Exec(ctx, "SET LOCAL enable_seqscan = on"); err != nil {
		return nil, err
	}
	for _, table := range stateTables {
		if err := r.compareTable(withBulkTimeout(ctx), table.name, table.listColumns(""), "true"); err != nil {
			return nil, err
		}
	}
	// No gap ends above the indexed height.
	err = r.reportRows(ctx, "gaps", fmt.Sprintf("SELECT 'unexpected' AS side, to_json(gaps)::text AS fields FROM gaps WHERE NOT (from_height BETWEEN 1 AND to_height AND to_height <= %d)", r.progress.Height))
	if err == nil {
		gaps, err = readHeights(ctx, r.connection, "(SELECT "+aggregateGaps+" FROM gaps WHERE from_height <= to_height)")
	}
	if err == nil {
		// That also drops the temporary tables.
		_, err = r.connection.raw.Exec(ctx, "ROLLBACK")
	}
	return gaps.IntersectSet(heights.MakeSet(1, r.progress.Height)), err
}

func (r *reconciliation) createTables(ctx context.Context) error {
	var script strings.Builder
	for _, table := range stateTables {
		fmt.Fprintf(&script, "CREATE TEMPORARY TABLE %[1]s AS SELECT %[2]s FROM remint.%[1]s WITH NO DATA; ALTER TABLE pg_temp.%[1]s ADD PRIMARY KEY (%[3]s);",
			table.name, table.listColumns(""), joinNames("", table.keyColumns))
	}
	if _, err := r.connection.Exec(ctx, script.String()+"CREATE INDEX ON pg_temp.records (account)"); err != nil {
		return err
	}
	return createStagingTables(ctx, r.connection)
}

func (r *reconciliation) applyUpdate(ctx context.Context, update *stateUpdate) error {
	if err := update.writeRows(ctx, r.connection); err != nil {
		return err
	}
	return truncateStagingTables(ctx, r.connection)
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

// compareTable counts and prints the rows with condition that only the stored or only the expected table has.
func (r *reconciliation) compareTable(ctx context.Context, name, columns, condition string) error {
	return r.reportRows(ctx, name, fmt.Sprintf(`SELECT 'missing' AS side, to_json(missing)::text AS fields FROM (%s) missing UNION ALL
		SELECT 'unexpected', to_json(unexpected)::text FROM (%s) unexpected`,
		selectDifference(name, columns, condition, "pg_temp", "remint"), selectDifference(name, columns, condition, "remint", "pg_temp")))
}

// reportRows counts and prints the rows of query, whose columns are side and fields, as differences of the table name.
func (r *reconciliation) reportRows(ctx context.Context, name, query string) error {
	var side, row string
	var rowCount int64
	differences := r.connection.Query(ctx, fmt.Sprintf("SELECT side, fields, count(*) OVER () FROM (%s) differences ORDER BY fields LIMIT %d", query, maxPrintedRows))
	_, err := pgx.ForEachRow(differences, []any{&side, &row, &rowCount}, func() (err error) {
		if r.printedCounts[name]++; r.printedCounts[name] <= maxPrintedRows {
			_, err = fmt.Fprintf(r.output, "%s: %s row %s\n", name, side, row)
		}
		return err
	})
	r.differenceCount += rowCount
	return err
}
