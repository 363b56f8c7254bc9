package backoffice

import (
	"bytes"
	"context"
	"errors"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/heights"
)

// A clone has the same genesis, keys and first heights, so only a later result ties a block to this ledger. The table
// chained_results holds IDs of the result in progress and of its ancestors.

// chainedHeights is an SQL expression of type int8multirange.
const chainedHeights = "(SELECT coalesce(range_agg(int8range(height, height + 1)), '{}') FROM chained_results)"

// maxSegmentHeights bounds the heights that extendChain requests and stores at once.
const maxSegmentHeights = 256

// insertResultIDs stores resultIDs, which are those of consecutive heights from firstHeight on.
func insertResultIDs(ctx context.Context, connection *session, firstHeight uint64, resultIDs ...[]byte) error {
	_, err := connection.Exec(ctx, `INSERT INTO chained_results SELECT $1::bigint + number - 1, result_id
		FROM unnest($2::bytea[]) WITH ORDINALITY AS ids (result_id, number) WHERE result_id IS NOT NULL ON CONFLICT DO NOTHING`, firstHeight, resultIDs)
	return err
}

// extendChain stores the result IDs of span. It follows the parents from the next result that the index has, down to the first
// block that the gateways lack.
func (s *source) extendChain(ctx context.Context, connection *session, span heights.Range) error {
	var height uint64
	var expectedID []byte
	err := connection.QueryRow(ctx, `(SELECT height, result_id FROM chained_results WHERE height >= $1 ORDER BY height LIMIT 1)
		UNION ALL SELECT height, result_id FROM progress WHERE height >= $1 AND result_id IS NOT NULL ORDER BY height LIMIT 1`, span.Last).Scan(&height, &expectedID)
	for err == nil && height >= span.First {
		var resultIDs [][]byte
		resultIDs, err = s.readSegment(ctx, heights.Range{First: height - min(height-span.First, maxSegmentHeights-1), Last: height})
		if err != nil || len(resultIDs) == 0 {
			return err
		}
		if !bytes.Equal(resultIDs[len(resultIDs)-1], expectedID) {
			return newOtherLedgerError(height)
		}
		height, expectedID = height+1-uint64(len(resultIDs)), resultIDs[0]
		// Above span, only the ID with which a later pass can resume is stored.
		storedCount := min(uint64(len(resultIDs)), max(span.Last, height)-height+1)
		err = insertResultIDs(ctx, connection, height, resultIDs[:storedCount]...)
	}
	return err
}

// readSegment returns the result IDs of the served heights at the end of span, after that of their parent, or nil if there is none.
func (s *source) readSegment(ctx context.Context, span heights.Range) ([][]byte, error) {
	for !span.IsEmpty() {
		var resultIDs [][]byte
		// StreamBlocks checks the parent of each result after the first.
		err := s.receiveBlocks(ctx, span.First, span.Last, func(block *client.SealedBlock) error {
			header := &block.Record.Approved.Result.Header
			if resultIDs == nil {
				resultIDs = append(resultIDs, bytes.Clone(header.Parent[:]))
			}
			resultID := header.ComputeID()
			resultIDs, span.First = append(resultIDs, resultID[:]), span.First+1
			return nil
		})
		if !errors.Is(err, errMissingBlock) {
			return resultIDs, err
		}
		if span.First, err = s.findServedHeight(ctx, err, span.First, span.Last+1); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// checkChainedWindow returns an error unless chained_results has the last result of window, and so its ancestors.
func checkChainedWindow(ctx context.Context, connection *session, window *batch) error {
	last := &window.results[len(window.results)-1]
	var expectedID []byte
	err := connection.QueryRow(ctx, "SELECT result_id FROM chained_results WHERE height = $1", last.Height).Scan(&expectedID)
	if resultID := last.ComputeID(); err == nil && !bytes.Equal(resultID[:], expectedID) {
		return newOtherLedgerError(last.Height)
	}
	return err
}
