package backoffice

import (
	"context"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/heights"
)

var errServed = errors.New("a gateway serves a height")

// compareGaps reports each of gaps of which a gateway has a height, and returns gaps without those that an indexer has
// filled meanwhile.
func (r *reconciliation) compareGaps(ctx context.Context, gaps heights.Set) (heights.Set, error) {
	var served heights.Set
	for _, gap := range gaps {
		err := r.source.streamWindows(ctx, gap, func(window *batch) error {
			served = served.AddRange(window.getHeights())
			return errServed
		})
		if err != nil && !errors.Is(err, errServed) {
			return nil, err
		}
	}
	if len(served) == 0 {
		return gaps, nil
	}
	current, err := readHeights(ctx, r.connection, gapHeights)
	for _, span := range served.IntersectSet(current) {
		r.differenceCount++
		if _, err := fmt.Fprintf(r.output, "gaps: the gateways have the heights %s\n", heights.Set{span}); err != nil {
			return nil, err
		}
	}
	return gaps.IntersectSet(current), err
}

// compareHistory returns the heights of selected that it has compared, which are those that the gateways still have.
func (r *reconciliation) compareHistory(ctx context.Context, selected heights.Set) (compared heights.Set, _ error) {
	for _, span := range selected {
		err := r.source.streamWindows(ctx, span, func(window *batch) error {
			compared = compared.AddRange(window.getHeights())
			return errors.Join(r.compareTime(window), r.source.withExpectedHistory(ctx, r.connection, window, func() error {
				for _, table := range historyTables {
					if err := r.compareTable(ctx, table.name, table.columns, makeHeightCondition(window.getHeights())); err != nil {
						return err
					}
				}
				return nil
			}))
		})
		if err != nil {
			return nil, err
		}
	}
	return compared, nil
}

// compareTime checks progress.time_ms, by which the views end orders, if window ends at the indexed height.
func (r *reconciliation) compareTime(window *batch) error {
	header := &window.results[len(window.results)-1]
	if header.Height != r.progress.Height || header.TimeMs == r.progress.TimeMs {
		return nil
	}
	r.differenceCount++
	_, err := fmt.Fprintf(r.output, "progress: time_ms=%d, expected %d\n", r.progress.TimeMs, header.TimeMs)
	return err
}

// checkPrunedHistory reports the errors at the heights of pruned that need no block to show: a fee that is not its
// epoch's, and a resale to which a writer of schema version 1 gave no amounts, because its block lacked them.
func (r *reconciliation) checkPrunedHistory(ctx context.Context, pruned heights.Set) error {
	if len(pruned) == 0 {
		return nil
	}
	epochs, err := r.source.listEpochFees(ctx, r.progress.Height)
	if err != nil {
		return err
	}
	unprovenSale := "(buyer, seller, price, creator) = (0, 0, 0, 0) AND op IN ('buy_item', 'accept_offer', 'settle_auction')"
	if r.progress.SchemaVersion > 1 {
		unprovenSale += " AND height <@ (SELECT unchecked_heights FROM progress)"
	}
	for _, epoch := range epochs {
		for _, span := range pruned.IntersectSet(heights.Set{epoch.Range}) {
			report := func(table *historyTable, side, condition string) error {
				return r.reportRows(withBulkTimeout(ctx), table.name, fmt.Sprintf("SELECT '%s' AS side, to_json(stored)::text AS fields FROM %s stored WHERE %s AND %s",
					side, table.name, makeHeightCondition(span), condition))
			}
			if err := errors.Join(report(eventsTable, "unexpected", fmt.Sprint("fee <> ", epoch.fee)), report(salesTable, "unproven", unprovenSale)); err != nil {
				return err
			}
		}
	}
	return nil
}
