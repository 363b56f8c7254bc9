package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
)

// newWalletListCommand returns a command that prints the rows of list for the ID in its argument.
func newWalletListCommand[T any](use, summary string, list func(*client.Client, context.Context, uint64, client.PageRequest) (client.Page[T], error), format func(row T, isJSON bool) string) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(1)}
	var request client.PageRequest
	command.Flags().StringVar(&request.Cursor, "cursor", "", "continue at the `CURSOR` that the previous page printed")
	command.Flags().Uint32Var(&request.Limit, "limit", 50, "the rows of a page, at most 256")
	setWalletAction(command, 30*time.Second, func(ctx context.Context, session *walletSession, arguments []string) error {
		id, err := parseID(arguments[0])
		if err != nil {
			return err
		}
		// The highest seal of all gateways becomes the least height of the page.
		if _, err := session.ledger.GetStatus(ctx); err != nil {
			return err
		}
		page, err := list(session.ledger, ctx, id, request)
		if err != nil {
			return err
		}
		for _, row := range page.Rows {
			if err := session.printLine(format(row, session.isJSON)); err != nil {
				return err
			}
		}
		fmt.Fprintf(session.ErrOrStderr(), "Verified rows: %d. Indexed height: %d.\n", len(page.Rows), page.IndexedHeight)
		if page.UnknownCount > 0 {
			fmt.Fprintf(session.ErrOrStderr(), "Rows of an unknown kind: %d. Install a newer remint to see them.\n", page.UnknownCount)
		}
		if page.NextCursor != "" {
			fmt.Fprintf(session.ErrOrStderr(), "For the next page, add --cursor %q\n", page.NextCursor)
		}
		return nil
	})
	return command
}

func newWalletEventsCommand() *cobra.Command {
	command := &cobra.Command{Use: "events", Short: "Follow executed transactions and verify each", Args: cobra.NoArgs}
	cursor := command.Flags().String("cursor", "", "start after this `CURSOR`; 0 is the beginning (default: now)")
	account := command.Flags().Uint64("account", 0, "only the transactions that involve this account")
	drop := command.Flags().Uint64("drop", 0, "only the operations on this drop and its items")
	maxCount := command.Flags().Uint64("count", 0, "stop after this many events (default: never)")
	setWalletAction(command, 0, func(ctx context.Context, session *walletSession, _ []string) error {
		var filter client.EventFilter
		if command.Flags().Changed("account") {
			filter.Account = account
		}
		if command.Flags().Changed("drop") {
			filter.Drop = drop
		}
		// StreamEvents retries for ever, so an unreachable network is reported first.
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
		case errors.Is(err, errEnough), ctx.Err() != nil && *maxCount == 0:
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("received %d of %d events: %w", eventCount, *maxCount, err)
		}
		return err
	})
	return command
}

func formatItemRow(row client.ItemRow, isJSON bool) string {
	if isJSON {
		text, _ := json.Marshal(row) // Encoding integers cannot fail.
		return string(text)
	}
	text := fmt.Sprintf("drop=%d serial=%d owner=%d", row.Drop, row.Serial, row.Owner)
	if row.Price != nil {
		text += fmt.Sprintf(" price=%d", *row.Price)
	}
	return text
}

func formatEvent(event client.Event, isJSON bool) string {
	receipt, operation := event.Receipt, &event.Operation
	allocatedName := operation.Kind.GetAllocatedName()
	hasAllocated := allocatedName != "" && receipt.Status == client.StatusOK
	if isJSON {
		text := fmt.Appendf(nil, `{"id":"%s","status":%q,"code":%q,"height":%d,"time_ms":%d,"cursor":%q,"account":%d,"nonce":%d,`,
			receipt.TransactionID, receipt.Status, receipt.Code, receipt.Height, receipt.Time.UnixMilli(), event.Cursor, event.Account, event.Nonce)
		if text = operation.AppendJSONFields(text); hasAllocated {
			text = fmt.Appendf(text, `,%q:%d`, allocatedName, receipt.Allocated)
		}
		if event.Sponsor != nil {
			text = fmt.Appendf(text, `,"sponsor":%d`, *event.Sponsor)
		}
		return string(text) + "}"
	}
	text := fmt.Sprintf("%s: %s account=%d", strings.TrimSpace(string(receipt.Status)+" "+receipt.Code), operation.Kind, event.Account)
	operation.VisitFields(func(name string, value *uint64) { text += fmt.Sprintf(" %s=%d", name, *value) })
	if operation.IsUnknown() {
		text += fmt.Sprintf(" payload=%x", operation.Payload)
	}
	if event.Sponsor != nil {
		text += fmt.Sprintf(" sponsor=%d", *event.Sponsor)
	}
	if operation.HasKey() {
		text += fmt.Sprintf(" key=%s", operation.Key)
	}
	if operation.HasPublicKey() {
		text += fmt.Sprintf(" public_key=%s", operation.PublicKey)
	}
	if len(operation.Metadata) > 0 {
		text += fmt.Sprintf(" metadata=%q", operation.Metadata)
	}
	if hasAllocated {
		text += fmt.Sprintf(" %s=%d", allocatedName, receipt.Allocated)
	}
	return fmt.Sprintf("%s height=%d cursor=%s id=%s", text, receipt.Height, event.Cursor, receipt.TransactionID)
}
