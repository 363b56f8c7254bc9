package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/client"
)

const (
	maxPageRows = 256
	// PageTimeout bounds each request of a command without a timeout of its own.
	PageTimeout = 30 * time.Second
)

// pageSource returns a page of the list that ids select.
type pageSource[T any] func(ctx context.Context, ledger *client.Client, ids []uint64, request client.PageRequest) (client.Page[T], error)

func adaptList[T any](list func(*client.Client, context.Context, uint64, client.PageRequest) (client.Page[T], error)) pageSource[T] {
	return func(ctx context.Context, ledger *client.Client, ids []uint64, request client.PageRequest) (client.Page[T], error) {
		return list(ledger, ctx, ids[0], request)
	}
}

func listItemHistory(ctx context.Context, ledger *client.Client, ids []uint64, request client.PageRequest) (client.Page[client.Event], error) {
	return ledger.ListItemHistory(ctx, ids[0], ids[1], request)
}

// List prints up to limit rows (0: all) of the list that ids select, from cursor.
type List func(ctx context.Context, session *Session, ids []uint64, cursor string, limit uint64) error

// The lists of the wallet. ItemHistory takes the IDs of a drop and a serial, Listings and Sales of a drop, and the others of an account.
var (
	Sales       = makeList(adaptList((*client.Client).ListSales), formatEvent)
	Listings    = makeList(adaptList((*client.Client).ListListings), formatItemRow)
	History     = makeList(adaptList((*client.Client).ListFullHistory), formatSignedEvent)
	Payouts     = makeList(adaptList((*client.Client).ListPayouts), formatPayout)
	ItemHistory = makeList(listItemHistory, formatEvent)
)

// MakeItemList returns the list of an account's items. It reads filter when it runs.
func MakeItemList(filter *client.ItemFilter) List {
	return makeList(func(ctx context.Context, ledger *client.Client, ids []uint64, request client.PageRequest) (client.Page[client.ItemRow], error) {
		return ledger.ListFilteredItems(ctx, ids[0], *filter, request)
	}, formatItemRow)
}

func makeList[T any](getPage pageSource[T], format func(row T, isJSON bool) string) List {
	return func(ctx context.Context, session *Session, ids []uint64, cursor string, limit uint64) error {
		// The highest seal of all gateways becomes the least height of the pages.
		if _, err := session.Ledger.GetStatus(ctx); err != nil {
			return err
		}
		progress := listProgress{cursor: cursor, limit: cmp.Or(limit, math.MaxUint64)}
		defer progress.printSummary(session.Stderr)
		for !progress.isFinished() {
			pageCtx, cancel := context.WithTimeout(ctx, PageTimeout)
			page, err := getPage(pageCtx, session.Ledger, ids, progress.makeRequest())
			cancel()
			for index := 0; err == nil && index < len(page.Rows); index++ {
				err = session.printLine(format(page.Rows[index], session.IsJSON))
			}
			if err != nil {
				return err
			}
			progress.addPage(len(page.Rows), page.UnknownCount, page.IndexedHeight, page.NextCursor)
			progress.addCompleteness(page.IsComplete, page.TotalCount != nil)
		}
		return nil
	}
}

// listProgress counts the pages of one list command. indexedHeight is that of the first.
type listProgress struct {
	cursor                         string
	limit, rowCount, indexedHeight uint64
	pageCount, unknownCount        int
	// No row is missing among the first completeCount. isComplete is set if that includes the latest page.
	completeCount uint64
	isComplete    bool
}

func (p *listProgress) isFinished() bool {
	return p.pageCount > 0 && p.cursor == "" || p.rowCount >= p.limit
}

func (p *listProgress) makeRequest() client.PageRequest {
	return client.PageRequest{Cursor: p.cursor, Limit: uint32(min(p.limit-p.rowCount, maxPageRows))}
}

func (p *listProgress) addPage(rowCount, unknownCount int, indexedHeight uint64, nextCursor string) {
	if p.pageCount++; p.pageCount == 1 {
		p.indexedHeight = indexedHeight
	}
	p.cursor, p.rowCount, p.unknownCount = nextCursor, p.rowCount+uint64(rowCount), p.unknownCount+unknownCount
}

// addCompleteness follows addPage. A page with a total count also proves the earlier ones.
func (p *listProgress) addCompleteness(isComplete, hasTotalCount bool) {
	if p.isComplete = isComplete && (p.isComplete || p.pageCount == 1 || hasTotalCount); p.isComplete {
		p.completeCount = p.rowCount
	}
}

func (p *listProgress) printSummary(output io.Writer) {
	if p.pageCount == 0 {
		return
	}
	fmt.Fprintf(output, "Verified rows: %d. Indexed height: %d.\n", p.rowCount, p.indexedHeight)
	switch {
	case p.isComplete:
		fmt.Fprintln(output, "Proofs show that no row is missing among them.")
	case p.completeCount > 0:
		fmt.Fprintf(output, "Proofs show that no row is missing among the first %d. Further ones precede rules version 6, and a gateway can omit them.\n", p.completeCount)
	default:
		fmt.Fprintln(output, "No proof shows that the gateway has omitted no row.")
	}
	if p.unknownCount > 0 {
		fmt.Fprintf(output, "Rows of an unknown kind: %d. Install a newer remint to see them.\n", p.unknownCount)
	}
	if p.cursor != "" {
		fmt.Fprintf(output, "For the next page, add --cursor %q\n", p.cursor)
	}
}

// FollowEvents prints the events after cursor that pass filter, and stops after maxCount of them unless that is 0.
func FollowEvents(ctx context.Context, session *Session, cursor string, filter client.EventFilter, maxCount uint64) error {
	// StreamEvents retries an unreachable gateway for ever, so that is reported first.
	if _, err := session.Ledger.GetStatus(ctx); err != nil {
		return err
	}
	var eventCount uint64
	errEnough := errors.New("the event count is reached")
	warnings := rate.Sometimes{Interval: 30 * time.Second}
	options := client.StreamOptions{OnFailure: func(err error) {
		warnings.Do(func() { fmt.Fprintf(session.Stderr, "No gateway serves the stream. Retrying after %q.\n", err) })
	}}
	err := session.Ledger.StreamEventsWithOptions(ctx, cursor, filter, options, func(event client.Event) error {
		err := session.printLine(formatEvent(event, session.IsJSON))
		if eventCount++; err == nil && eventCount == maxCount {
			return errEnough
		}
		return err
	})
	switch {
	case errors.Is(err, errEnough):
		return nil
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrStale), errors.Is(err, client.ErrUnavailable):
		return fmt.Errorf("no gateway serves the stream after %d events: %w", eventCount, err)
	case ctx.Err() != nil && maxCount == 0:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("received %d of %d events: %w", eventCount, maxCount, err)
	}
	return err
}
