package wallet

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
)

const (
	// winnerPageSize is the number of winners whose entries are read at once.
	winnerPageSize             = 4096
	settlementProgressInterval = 5 * time.Second
)

// SettleRaffle draws the raffle drop, and settles the entry with the index entry, or all entries if that is nil.
func SettleRaffle(ctx context.Context, session *Session, signer, sponsor *Signer, drop uint64, entry *uint64) (err error) {
	if _, err := session.Ledger.GetStatus(ctx); err != nil {
		return err
	}
	settler := &client.Settler{Client: session.Ledger}
	if settler.Account, settler.Key, err = signer.loadSigner(ctx, session); err != nil {
		return err
	}
	if settler.Sponsor, err = sponsor.loadSponsor(ctx, session); err != nil {
		return err
	}
	if entry != nil {
		return settleOneEntry(ctx, session, settler, drop, *entry)
	}
	return settleAllEntries(ctx, session, settler, drop)
}

func settleOneEntry(ctx context.Context, session *Session, settler *client.Settler, drop, entry uint64) error {
	raffle, err := settler.DrawRaffle(ctx, drop)
	if err == nil {
		err = settler.SettleEntry(ctx, drop, raffle, entry)
	}
	if err != nil {
		return err
	}
	return printEntries(ctx, session, drop, raffle, []uint64{entry})
}

func settleAllEntries(ctx context.Context, session *Session, settler *client.Settler, drop uint64) error {
	var reporting sync.WaitGroup
	progressCtx, stopReporting := context.WithCancel(ctx)
	reporting.Go(func() { reportSettlement(progressCtx, session, drop) })
	raffle, err := settler.SettleRaffle(ctx, drop)
	stopReporting()
	reporting.Wait()
	if err != nil {
		return err
	}
	return session.printLine(formatRaffle(raffle, session.IsJSON))
}

// reportSettlement prints the progress of drop until ctx ends.
func reportSettlement(ctx context.Context, session *Session, drop uint64) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(settlementProgressInterval):
		}
		if answer, _ := session.Ledger.Read(ctx, client.QueryRaffle(drop)); answer.Raffle != nil {
			fmt.Fprintf(session.Stderr, "Settled %d of %d entries.\n", answer.Raffle.SettledCount, answer.Raffle.EntryCount)
		}
	}
}

// ListWinners verifies the draw of the raffle drop, and prints its winners by serial.
func ListWinners(ctx context.Context, session *Session, drop uint64) error {
	raffle, err := getLatestRaffle(ctx, session.Ledger, drop)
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
	fmt.Fprintln(session.Stderr, formatRaffle(raffle, false))
	return err
}

func getLatestRaffle(ctx context.Context, ledger *client.Client, drop uint64) (*client.Raffle, error) {
	ctx, cancel := context.WithTimeout(ctx, PageTimeout)
	defer cancel()
	// The highest seal of all gateways becomes the least height of the answer.
	if _, err := ledger.GetStatus(ctx); err != nil {
		return nil, err
	}
	return ledger.GetRaffle(ctx, drop)
}

// printEntries reads the existing entries concurrently, and prints them in order.
func printEntries(ctx context.Context, session *Session, drop uint64, raffle *client.Raffle, entries []uint64) error {
	lines := make([]string, len(entries))
	ctx, cancel := context.WithTimeout(ctx, PageTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for offset, entry := range entries {
		group.Go(func() error {
			answer, err := session.Ledger.Read(ctx, client.QueryEntry(drop, entry))
			if err == nil {
				lines[offset] = formatEntry(raffle, entry, answer.Entry, session.IsJSON)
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
