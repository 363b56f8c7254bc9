package load

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/remint/remint/client"
)

// settlementWorkload is the only workload that continues an earlier run.
const settlementWorkload = "settlement"

// entryMargin keeps the raffle open for the setup, and for the entries that are in flight when the schedule ends.
const entryMargin = 5 * time.Second

// makeRaffleDrops makes the hot drop a raffle that about one entry in ten wins.
func (g *generator) makeRaffleDrops() []event {
	config := g.config
	endTime := cmp.Or(config.StartTime, time.Now()).Add(config.Warmup + config.Duration + entryMargin)
	terms := client.DropTerms{Supply: max(uint64(config.Rate*config.Duration.Seconds()*hotDropPercent/1000), 1), Price: dropPrice, RoyaltyBps: 500}
	events := g.makeUnlimitedDrops()
	events[0].operation = client.CreateRaffle(g.firstDrop, terms, uint64(endTime.UnixMilli()))
	return events
}

func (g *generator) makeRaffleTransaction() event {
	entry := g.makeDropDayTransaction()
	if !entry.isOutsideDrop {
		entry.operation = client.EnterRaffle(g.firstDrop, dropPrice)
	}
	return entry
}

// drawRaffle waits for the end of the raffle that an earlier run with the same seed created, and draws it.
func (g *generator) drawRaffle(ctx context.Context) error {
	ledger, account := g.config.Client, g.getAccount(0)
	ctx, cancel := context.WithTimeout(ctx, entryMargin+max(g.config.Timeout, DefaultTimeout))
	defer cancel()
	raffle, err := ledger.GetRaffle(ctx, g.firstDrop)
	if err != nil {
		return fmt.Errorf("find the raffle of seed=%d, which the workload raffle creates: %w", g.config.Seed, err)
	}
	if err := SleepUntil(ctx, time.UnixMilli(int64(raffle.EndTimeMs))); err != nil {
		return fmt.Errorf("wait for end_time_ms=%d: %w", raffle.EndTimeMs, err)
	}
	settler := client.Settler{Client: ledger, Account: account, Key: deriveKey(ledger, account)}
	if raffle, err = settler.DrawRaffle(ctx, g.firstDrop); err == nil {
		g.raffle = *raffle
	}
	return err
}

// makeSettlement lets the creator settle the next entry. Market traffic follows the last one.
func (g *generator) makeSettlement() event {
	if g.index >= g.raffle.EntryCount {
		return g.makeMarketTransaction()
	}
	return event{account: g.getAccount(0), operation: client.SettleEntry(g.firstDrop, &g.raffle, g.index)}
}
