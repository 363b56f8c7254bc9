package backoffice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/remint/remint/internal/ledger/heights"
)

// maxWindowRows bounds the operations and heights of a window, but for those of one height. A window is a batch of past
// heights, which has no state.
const maxWindowRows = 20_000

// streamWindows passes the heights of span to visit in ascending windows, but for those whose blocks or amounts the gateways
// have given up.
func (s *source) streamWindows(ctx context.Context, span heights.Range, visit func(*batch) error) error {
	withoutState := &progress{BaseHeight: math.MaxUint64}
	for !span.IsEmpty() {
		window := newBatch()
		var visitErr error
		flushWindow := func() error {
			if len(window.results) > 0 && visitErr == nil {
				visitErr, window = visit(window), newBatch()
			}
			return visitErr
		}
		err := s.streamBlocks(ctx, span.First, span.Last, func(block *decodedBlock) error {
			if span.First++; block.isUnproven {
				return flushWindow()
			}
			if window.addBlock(block, withoutState); window.countRows() < maxWindowRows {
				return nil
			}
			return flushWindow()
		})
		if flushWindow() != nil || !errors.Is(err, errMissingBlock) {
			return cmp.Or(visitErr, err)
		}
		if span.First, err = s.findServedHeight(ctx, err, span.First, span.Last+1); err != nil {
			return err
		}
	}
	return nil
}

// withExpectedHistory runs compare in a transaction in which temporary tables hold the rows of window. They hide the
// history tables of the same names.
func (s *source) withExpectedHistory(ctx context.Context, connection *session, window *batch, compare func() error) error {
	if err := s.completeDrops(ctx, window.drops); err != nil {
		return err
	}
	history, err := makePaymentRows(window.payments, window.drops)
	if err != nil {
		return err
	}
	history[eventsTable] = &window.eventRows
	var script strings.Builder
	for _, table := range historyTables {
		fmt.Fprintf(&script, "CREATE TEMPORARY TABLE %[1]s ON COMMIT DROP AS SELECT %[2]s FROM remint.%[1]s WITH NO DATA;", table.name, table.columns)
	}
	return connection.runTransaction(ctx, func() error {
		if _, err := connection.Exec(ctx, script.String()); err != nil {
			return err
		}
		if err := insertHistoryRows(ctx, connection, history); err != nil {
			return err
		}
		return compare()
	})
}

// makeHeightCondition returns the SQL condition for the rows of span.
func makeHeightCondition(span heights.Range) string {
	return fmt.Sprintf("height BETWEEN %d AND %d", span.First, span.Last)
}

// selectDifference returns a query for the rows with condition that the table name has in schema, but not in otherSchema.
func selectDifference(name, columns, condition, schema, otherSchema string) string {
	return fmt.Sprintf("SELECT %[2]s FROM %[4]s.%[1]s WHERE %[3]s EXCEPT ALL SELECT %[2]s FROM %[5]s.%[1]s WHERE %[3]s", name, columns, condition, schema, otherSchema)
}
