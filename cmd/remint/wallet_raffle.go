package main

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
)

const (
	// winnerPageSize is the number of winners whose entries are read at once.
	winnerPageSize             = 4096
	settlementProgressInterval = 5 * time.Second
)

func newWalletSettleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "settle-raffle", Short: "Close and draw a raffle, award its items and refund the other entries", Args: cobra.NoArgs,
		Long: "Any account can settle a raffle after its end time, for one fee per entry. A repeated command continues with the remaining entries.",
	}
	signer, sponsor := addSignerFlags(command, "", "signs"), addSignerFlags(command, "sponsor-", "pays the fees")
	drop := command.Flags().Uint64("drop", 0, operationFields["drop"].usage)
	entry := command.Flags().Uint64("entry", 0, "settle only the entry with this index (default: all)")
	requireFlags(command, "drop")
	setWalletAction(command, 0, func(ctx context.Context, session *walletSession, _ []string) (err error) {
		if _, err := session.ledger.GetStatus(ctx); err != nil {
			return err
		}
		settler := &client.Settler{Client: session.ledger}
		if settler.Account, settler.Key, err = signer.loadSigner(ctx, session); err != nil {
			return err
		}
		if settler.Sponsor, err = sponsor.loadSponsor(ctx, session); err != nil {
			return err
		}
		if command.Flags().Changed("entry") {
			return settleOneEntry(ctx, session, settler, *drop, *entry)
		}
		return settleAllEntries(ctx, session, settler, *drop)
	})
	return command
}

func settleOneEntry(ctx context.Context, session *walletSession, settler *client.Settler, drop, entry uint64) error {
	raffle, err := settler.DrawRaffle(ctx, drop)
	if err == nil {
		err = settler.SettleEntry(ctx, drop, raffle, entry)
	}
	if err != nil {
		return err
	}
	return printEntries(ctx, session, drop, raffle, []uint64{entry})
}

func settleAllEntries(ctx context.Context, session *walletSession, settler *client.Settler, drop uint64) error {
	var reporting sync.WaitGroup
	progressCtx, stopReporting := context.WithCancel(ctx)
	reporting.Go(func() { reportSettlement(progressCtx, session, drop) })
	raffle, err := settler.SettleRaffle(ctx, drop)
	stopReporting()
	reporting.Wait()
	if err != nil {
		return err
	}
	return session.printLine(formatRaffle(raffle, session.isJSON))
}

// reportSettlement prints the progress of drop until ctx ends.
func reportSettlement(ctx context.Context, session *walletSession, drop uint64) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(settlementProgressInterval):
		}
		if answer, _ := session.ledger.Read(ctx, client.QueryRaffle(drop)); answer.Raffle != nil {
			fmt.Fprintf(session.ErrOrStderr(), "Settled %d of %d entries.\n", answer.Raffle.SettledCount, answer.Raffle.EntryCount)
		}
	}
}

func newWalletWinnersCommand() *cobra.Command {
	command := &cobra.Command{Use: "winners DROP", Short: "Verify the draw of a raffle, and list its winners by serial", Args: cobra.ExactArgs(1)}
	setWalletAction(command, 0, func(ctx context.Context, session *walletSession, arguments []string) error {
		drop, err := parseID(arguments[0])
		if err != nil {
			return err
		}
		raffle, err := getLatestRaffle(ctx, session.ledger, drop)
		if err != nil {
			return err
		}
		if !raffle.IsDrawn() && !raffle.IsCanceled {
			return fmt.Errorf("raffle %d is not drawn: after its end time, run `remint wallet settle-raffle --drop %[1]d`", drop)
		}
		entries := make([]uint64, 0, winnerPageSize)
		for serial := uint64(0); serial < raffle.CountWinners() && err == nil; serial++ {
			entry, _ := raffle.FindWinner(serial)
			if entries = append(entries, entry); len(entries) == winnerPageSize || serial+1 == raffle.CountWinners() {
				entries, err = entries[:0], printEntries(ctx, session, drop, raffle, entries)
			}
		}
		fmt.Fprintln(session.ErrOrStderr(), formatRaffle(raffle, false))
		return err
	})
	return command
}

func getLatestRaffle(ctx context.Context, ledger *client.Client, drop uint64) (*client.Raffle, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	// The highest seal of all gateways becomes the least height of the answer.
	if _, err := ledger.GetStatus(ctx); err != nil {
		return nil, err
	}
	return ledger.GetRaffle(ctx, drop)
}

// printEntries reads the existing entries concurrently, and prints them in order.
func printEntries(ctx context.Context, session *walletSession, drop uint64, raffle *client.Raffle, entries []uint64) error {
	lines := make([]string, len(entries))
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for offset, entry := range entries {
		group.Go(func() error {
			answer, err := session.ledger.Read(ctx, client.QueryEntry(drop, entry))
			if err == nil {
				lines[offset] = formatEntry(raffle, entry, answer.Entry, session.isJSON)
			}
			return err
		})
	}
	err := group.Wait()
	for offset := 0; err == nil && offset < len(lines); offset++ {
		err = session.printLine(lines[offset])
	}
	return err
}

func formatEntry(raffle *client.Raffle, index uint64, entry *client.Entry, isJSON bool) string {
	serial, isWinner := raffle.FindSerial(index)
	switch {
	case isJSON && isWinner:
		return fmt.Sprintf(`{"entry":%d,"account":%d,"status":"%s","serial":%d}`, index, entry.Account, entry.Status, serial)
	case isJSON:
		return fmt.Sprintf(`{"entry":%d,"account":%d,"status":"%s"}`, index, entry.Account, entry.Status)
	case isWinner:
		return fmt.Sprintf("%s: entry=%d account=%d serial=%d", entry.Status, index, entry.Account, serial)
	}
	return fmt.Sprintf("%s: entry=%d account=%d", entry.Status, index, entry.Account)
}

func formatRaffle(raffle *client.Raffle, isJSON bool) string {
	if isJSON {
		text, _ := json.Marshal(raffle) // Encoding integers and a hash cannot fail.
		return string(text)
	}
	counts := fmt.Sprintf("entries=%d winners=%d settled=%d", raffle.EntryCount, raffle.CountWinners(), raffle.SettledCount)
	if raffle.IsCanceled {
		return "canceled: " + counts
	}
	return fmt.Sprintf("drawn: %s close_height=%d seed=%s", counts, raffle.CloseHeight, raffle.Seed)
}

// makeDraw returns the DrawRaffle of the closed raffle drop.
func makeDraw(ctx context.Context, ledger *client.Client, drop uint64) (client.Operation, error) {
	raffle, err := getLatestRaffle(ctx, ledger, drop)
	if err != nil {
		return client.Operation{}, err
	} else if raffle.CloseHeight == 0 {
		return client.Operation{}, fmt.Errorf("nothing was sent: raffle_open: run `remint wallet close-raffle --drop %d` first", drop)
	}
	seal, err := ledger.GetSeal(ctx, raffle.CloseHeight)
	if err != nil {
		return client.Operation{}, err
	}
	return client.DrawRaffle(drop, seal), nil
}
