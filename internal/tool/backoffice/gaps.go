package backoffice

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/jackc/pgx/v5"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/heights"
)

const (
	// aggregateGaps, gapHeights and argumentHeights are SQL expressions of type int8multirange.
	aggregateGaps   = "coalesce(range_agg(int8range(from_height, to_height, '[]')), '{}')"
	gapHeights      = "(SELECT " + aggregateGaps + " FROM remint.gaps)"
	argumentHeights = "int8multirange(int8range($1, $2, '[]'))"
)

// defaultConfirmationTimeout is the time for which the gateways must deny a height before it counts as missing. One URL
// may balance several of them, and the client samples about 28 in that time.
const defaultConfirmationTimeout = 10 * time.Second

// readHeights returns the value of expression, an int8multirange.
func readHeights(ctx context.Context, connection *session, expression string) (heights.Set, error) {
	return pgx.CollectRows(connection.Query(ctx, "SELECT lower(span), upper(span) - 1 FROM unnest("+expression+") span"), pgx.RowToStructByPos[heights.Range])
}

// updateGaps adds span to the table gaps if operator is "+", and removes it if that is "-". It needs the lock on the row of progress.
func updateGaps(ctx context.Context, connection *session, operator string, span heights.Range) error {
	_, err := connection.Exec(ctx, `WITH touched AS (DELETE FROM gaps WHERE to_height >= $1::bigint - 1 AND from_height <= $2::bigint + 1 RETURNING *)
		INSERT INTO gaps SELECT lower(span), upper(span) - 1 FROM unnest((SELECT `+aggregateGaps+" FROM touched) "+operator+argumentHeights+") span",
		span.First, span.Last)
	return err
}

// skipMissingHeights handles cause, the claim of all gateways that they have given up the next height. The history gets a
// gap. If the state tables needed that height too, it first discards them for a new snapshot.
func (w *writer) skipMissingHeights(ctx context.Context, cause error) error {
	next := w.progress
	if !w.acceptsGaps() {
		return fmt.Errorf("add a gateway that has height %d, or accept a gap in the history with --skip-pruned: %w", next.Height+1, cause)
	}
	servedHeight, err := w.source.findServedHeight(ctx, cause, next.Height+1, max(next.BaseHeight, next.Height+1)+1)
	if err != nil || servedHeight == next.Height+1 {
		return err
	}
	if next.Height >= next.BaseHeight {
		w.Logger.Warn("loading the state again, because the gateways lack the next height", "height", next.Height+1)
		next.SnapshotKey = []byte{}
		return w.commit(ctx, next, func() error { return nil })
	}
	gap := heights.Range{First: next.Height + 1, Last: servedHeight - 1}
	next.Height, next.ResultID = gap.Last, nil
	w.Logger.Warn("the history has a gap, because the gateways lack these heights", "from_height", gap.First, "to_height", gap.Last)
	return w.commit(ctx, next, func() error {
		return errors.Join(insertResultIDs(ctx, w.connection, w.progress.Height, w.progress.ResultID),
			updateGaps(ctx, w.connection, "+", gap), deleteHistoryAboveProgress(ctx, w.connection))
	})
}

// acceptsGaps reports whether the history may get a new gap.
func (w *writer) acceptsGaps() bool {
	return w.SkipsPrunedHeights || !w.progress.HasBeenReady && !w.progress.IsReady
}

// storeGapResults stores the result at the end of the gap that precedes next, if there is one, and records each height of
// next without proven amounts as a gap.
func (w *writer) storeGapResults(ctx context.Context, next *batch) error {
	first := &next.results[0]
	if w.progress.ResultID == nil {
		if err := insertResultIDs(ctx, w.connection, first.Height-1, first.Parent[:]); err != nil {
			return err
		}
	}
	for _, gap := range next.unprovenHeights {
		w.Logger.Warn("the history has a gap, because no gateway proves the amounts at these heights", "from_height", gap.First, "to_height", gap.Last)
		resultID := next.results[gap.Last-first.Height].ComputeID()
		if err := errors.Join(insertResultIDs(ctx, w.connection, gap.Last, resultID[:]), updateGaps(ctx, w.connection, "+", gap)); err != nil {
			return err
		}
	}
	return nil
}

// findNextHeight returns the least NextHeightHeader of the rejections in err, 0 if one of them has none, and
// math.MaxUint64 if no gateway has given up the height.
func findNextHeight(err error) uint64 {
	nextHeight := uint64(math.MaxUint64)
	switch err := err.(type) { //nolint:errorlint // It visits each error of the tree, and not only the first.
	case *connect.Error:
		if err.Code() == connect.CodeFailedPrecondition {
			nextHeight, _ = strconv.ParseUint(err.Meta().Get(remintv1.NextHeightHeader), 10, 63)
		}
	case interface{ Unwrap() error }:
		nextHeight = findNextHeight(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, cause := range err.Unwrap() {
			nextHeight = min(nextHeight, findNextHeight(cause))
		}
	}
	return nextHeight
}

// findServedHeight returns the height from missingHeight to limit with which to continue after cause, the errMissingBlock
// of missingHeight. It first asks again for s.confirmationTimeout, unless it has just passed over the height before, because
// pruning could outrun repeated confirmations.
func (s *source) findServedHeight(ctx context.Context, cause error, missingHeight, limit uint64) (uint64, error) {
	if missingHeight < s.skipped.First || missingHeight > s.skipped.Last+1 || s.skipped.First == 0 {
		for deadline := time.Now().Add(s.confirmationTimeout); time.Now().Before(deadline); {
			if err := sleep(ctx, pollInterval); err != nil {
				return 0, err
			}
			_, err := s.readResult(ctx, missingHeight)
			if !errors.Is(err, errMissingBlock) {
				return missingHeight, err
			} else if findNextHeight(err) < findNextHeight(cause) {
				cause = err
			}
		}
	}
	servedHeight, err := s.searchServedHeight(ctx, cause, missingHeight, limit)
	if err == nil {
		s.skipped = heights.Range{First: missingHeight, Last: servedHeight - 1}
	}
	return servedHeight, err
}

// searchServedHeight is findServedHeight above missingHeight. If a gateway names no next height, it bisects, and may then
// pass over a served range between two missing ones.
func (s *source) searchServedHeight(ctx context.Context, cause error, missingHeight, limit uint64) (uint64, error) {
	if nextHeight := findNextHeight(cause); nextHeight > missingHeight && nextHeight < math.MaxInt64 {
		return min(nextHeight, limit), nil
	}
	for limit-missingHeight > 1 {
		middle := missingHeight + (limit-missingHeight)/2
		switch _, err := s.readResult(ctx, middle); {
		case err == nil:
			limit = middle
		case errors.Is(err, errMissingBlock):
			missingHeight = middle
		default:
			return 0, err
		}
	}
	return limit, nil
}
