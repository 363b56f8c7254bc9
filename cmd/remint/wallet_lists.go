package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
)

const (
	maxPageRows = 256
	pageTimeout = 30 * time.Second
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

// newWalletListCommand returns a command that prints the rows of all pages. Each word of use after the first is an ID.
func newWalletListCommand[T any](use, summary string, getPage pageSource[T], format func(row T, isJSON bool) string) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(strings.Count(use, " "))}
	cursor := command.Flags().String("cursor", "", "continue at the `CURSOR` that an earlier command printed")
	limit := command.Flags().Uint64("limit", 0, "stop after this many rows (default: all)")
	setWalletAction(command, 0, func(ctx context.Context, session *walletSession, arguments []string) error {
		ids, err := parseIDs(arguments)
		if err != nil {
			return err
		}
		// The highest seal of all gateways becomes the least height of the pages.
		if _, err := session.ledger.GetStatus(ctx); err != nil {
			return err
		}
		progress := listProgress{cursor: *cursor, limit: cmp.Or(*limit, math.MaxUint64)}
		defer progress.printSummary(session.ErrOrStderr())
		for !progress.isFinished() {
			pageCtx, cancel := context.WithTimeout(ctx, pageTimeout)
			page, err := getPage(pageCtx, session.ledger, ids, progress.makeRequest())
			cancel()
			for index := 0; err == nil && index < len(page.Rows); index++ {
				err = session.printLine(format(page.Rows[index], session.isJSON))
			}
			if err != nil {
				return err
			}
			progress.addPage(len(page.Rows), page.UnknownCount, page.IndexedHeight, page.NextCursor)
		}
		return nil
	})
	return command
}

// listProgress counts the pages of one list command. indexedHeight is that of the first.
type listProgress struct {
	cursor                         string
	limit, rowCount, indexedHeight uint64
	pageCount, unknownCount        int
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

func (p *listProgress) printSummary(output io.Writer) {
	if p.pageCount == 0 {
		return
	}
	fmt.Fprintf(output, "Verified rows: %d. Indexed height: %d.\n", p.rowCount, p.indexedHeight)
	if p.unknownCount > 0 {
		fmt.Fprintf(output, "Rows of an unknown kind: %d. Install a newer remint to see them.\n", p.unknownCount)
	}
	if p.cursor != "" {
		fmt.Fprintf(output, "For the next page, add --cursor %q\n", p.cursor)
	}
}

func newWalletEventsCommand() *cobra.Command {
	command := &cobra.Command{Use: "events", Short: "Follow executed transactions and verify each", Args: cobra.NoArgs}
	cursor := command.Flags().String("cursor", "", "start after this `CURSOR`; 0 is the beginning (default: now)")
	account := command.Flags().Uint64("account", 0, "only the transactions that involve, pay or charge this account")
	drop := command.Flags().Uint64("drop", 0, "only the operations on this drop and its items")
	maxCount := command.Flags().Uint64("count", 0, "stop after this many events (default: never)")
	setWalletAction(command, 0, func(ctx context.Context, session *walletSession, _ []string) error {
		filter := client.EventFilter{WithEarnings: true, WithSponsored: true}
		if command.Flags().Changed("account") {
			filter.Account = account
		}
		if command.Flags().Changed("drop") {
			filter.Drop = drop
		}
		// StreamEvents retries an unreachable gateway for ever, so that is reported first.
		if _, err := session.ledger.GetStatus(ctx); err != nil {
			return err
		}
		var eventCount uint64
		errEnough := errors.New("the event count is reached")
		err := session.ledger.StreamEvents(ctx, *cursor, filter, func(event client.Event) error {
			err := session.printLine(formatEvent(event, session.isJSON))
			if eventCount++; err == nil && eventCount == *maxCount {
				return errEnough
			}
			return err
		})
		switch {
		case errors.Is(err, errEnough):
			return nil
		case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrStale), errors.Is(err, client.ErrUnavailable):
			return fmt.Errorf("no gateway serves the stream after %d events: %w", eventCount, err)
		case ctx.Err() != nil && *maxCount == 0:
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("received %d of %d events: %w", eventCount, *maxCount, err)
		}
		return err
	})
	return command
}
