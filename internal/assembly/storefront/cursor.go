package storefront

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
)

const (
	defaultPageRows = 50
	maxPageRows     = 256
	// Clients give a page one timeout, so it ends early once it has maxPageBytes or has taken maxPageTime.
	maxPageBytes = 128 << 10
	maxPageTime  = 2 * time.Second
	// maxCursorBytes fits three numbers.
	maxCursorBytes = 64
)

// startPageTimer returns a function that reports whether a page must end, because maxPageTime has passed, it cannot pause for
// other addresses, or its client has left.
func startPageTimer(ctx context.Context) (isOverdue func() bool) {
	deadline := time.Now().Add(maxPageTime)
	return func() bool {
		return gateway.YieldWorkSlot(ctx) != nil || gateway.IsPauseRefused(ctx) || time.Now().After(deadline)
	}
}

func newArgumentError(format string, arguments ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, arguments...))
}

// formatCursor joins numbers with dots.
func formatCursor(numbers ...uint64) string {
	var text []byte
	for _, number := range numbers {
		text = append(strconv.AppendUint(text, number, 10), '.')
	}
	return string(text[:len(text)-1])
}

// parseCursor is the inverse of formatCursor. An empty cursor leaves numbers unchanged.
func parseCursor(cursor string, numbers ...*uint64) (err error) {
	if cursor == "" {
		return nil
	}
	parts := strings.SplitN(cursor, ".", len(numbers)+1)
	isValid := len(parts) == len(numbers) && len(cursor) <= maxCursorBytes
	for offset := 0; isValid && offset < len(parts); offset++ {
		*numbers[offset], err = strconv.ParseUint(parts[offset], 10, 64)
		isValid = err == nil
	}
	if !isValid {
		return newArgumentError("cursor=%.64q, expected a next_cursor of this method", cursor)
	}
	return nil
}

// parseLocation returns the location of an event cursor. An empty one is the end of defaultHeight.
func parseLocation(cursor string, defaultHeight uint64) (protocol.Location, error) {
	if cursor == "" {
		return protocol.MakeEndLocation(defaultHeight), nil
	}
	location, err := protocol.ParseCursor(cursor)
	if err != nil {
		return location, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return location, nil
}

// checkCursorHeight returns an error if page, of a list in descending order, has a cursor at a height that lists lacks.
// Another gateway has given that cursor, and the rows up to it would be omitted.
func checkCursorHeight(lists index.Lists, page *remintv1.Page, height uint64) error {
	if page.GetCursor() != "" && height > lists.Height {
		return fmt.Errorf("%w: cursor=%s is above indexed_height=%d", replica.ErrIndexLagging, page.Cursor, lists.Height)
	}
	return nil
}

// getPageLimit returns the number of rows that page asks for.
func getPageLimit(page *remintv1.Page) (int, error) {
	switch limit := page.GetLimit(); {
	case limit > maxPageRows:
		return 0, newArgumentError("page.limit=%d, expected at most %d", limit, maxPageRows)
	case limit > 0:
		return int(limit), nil
	}
	return defaultPageRows, nil
}

// parsePage returns the limit of page, and stores its cursor in numbers.
func parsePage(page *remintv1.Page, numbers ...*uint64) (limit int, err error) {
	if err := parseCursor(page.GetCursor(), numbers...); err != nil {
		return 0, err
	}
	return getPageLimit(page)
}

// splitPage returns the first limit of rows, and the cursor of the next row if there is one.
func splitPage[T any](rows []T, limit int, format func(T) string) (page []T, nextCursor string) {
	if len(rows) <= limit {
		return rows, ""
	}
	return rows[:limit], format(rows[limit])
}

func formatNumber(number uint64) string { return formatCursor(number) }
