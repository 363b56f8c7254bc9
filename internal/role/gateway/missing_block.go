package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/heights"
)

// convertBlockError is ConvertError for the read of the block at height. A height that the gateway expects to obtain is
// unavailable. Any other missing height keeps failed_precondition, and gets NextHeightHeader.
func (g *Gateway) convertBlockError(ctx context.Context, height uint64, cause error) error {
	err := ConvertError(cause)
	rejection, hasCode := errors.AsType[*connect.Error](err)
	if !hasCode || rejection.Code() != connect.CodeFailedPrecondition {
		return err
	}
	expected, err := callOnLoop(ctx, g, func(deliver func(heights.Set)) { deliver(g.replica.ListExpectedHeights()) })
	if err != nil {
		return ConvertError(err)
	}
	// The last range has all future heights.
	next := expected[slices.IndexFunc(expected, func(span heights.Range) bool { return span.Last >= height })]
	if next.First <= height {
		outage := connect.NewError(connect.CodeUnavailable, fmt.Errorf("the gateway is backfilling height %d: %w", height, rejection.Unwrap()))
		outage.Meta().Set(remintv1.OutageHeader, "backfill")
		return outage
	}
	rejection.Meta().Set(remintv1.NextHeightHeader, strconv.FormatUint(next.First, 10))
	return rejection
}
