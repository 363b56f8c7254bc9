package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/remint/remint/client"
)

const (
	// packsWorkload sells packs as the workload drop sells items. Each buyer opens its pack on the receipt, and then delivers it.
	packsWorkload = "packs"
	packSlots     = 3
	// packTransactions counts the purchase, the opening and the delivery, which all count towards Config.Rate.
	packTransactions = 3
	// maxCachedRounds exceeds the heights within any Config.Timeout that is useful.
	maxCachedRounds  = 1 << 14
	revealRetryDelay = 100 * time.Millisecond
)

// makeEditions returns the editions of the hot drop. The two rarest run out during a long run.
func (g *generator) makeEditions() (events []event) {
	for index, edition := range []struct{ supply, weight uint64 }{
		{100, 1}, {10_000, 19}, {4 * unlimitedSupply, 180}, {4 * unlimitedSupply, 200}, {4 * unlimitedSupply, 300}, {4 * unlimitedSupply, 300},
	} {
		odds := make([]client.Odds, packSlots)
		for slot := range odds {
			odds[slot] = client.Odds{Slot: uint64(slot), Weight: edition.weight}
		}
		terms := client.DropTerms{Supply: edition.supply, RoyaltyBps: 500}
		creation := client.CreateEdition(g.firstDrop+dropCount+uint64(index), terms, g.firstDrop, odds...)
		events = append(events, event{account: g.getAccount(0), operation: creation})
	}
	return events
}

func (g *generator) makePackDrops() []event {
	events := g.makeUnlimitedDrops()
	events[0].operation = client.WithSlots(events[0].operation, packSlots)
	return events
}

// makePackTransaction gives the transactions of packs the share hotDropPercent.
func (g *generator) makePackTransaction() event {
	if g.random.IntN(hotDropPercent+packTransactions*(100-hotDropPercent)) >= hotDropPercent {
		background := g.makeMarketTransaction()
		background.isOutsideDrop = true
		return background
	}
	g.index += (packTransactions - 1) * g.config.Shard.getCount()
	return event{account: g.drawPlayer(), operation: client.BuyDrop(g.firstDrop, dropPrice), opensPack: true}
}

// roundCache draws each round once for all players of a generator, as the server of a storefront would.
type roundCache struct {
	mutex  sync.Mutex
	rounds map[uint64]func() (*client.Round, error)
}

func (c *roundCache) drawRound(ctx context.Context, config *Config, opening *client.Opening) (*client.Round, error) {
	c.mutex.Lock()
	if len(c.rounds) >= maxCachedRounds || c.rounds == nil {
		c.rounds = map[uint64]func() (*client.Round, error){}
	}
	draw := c.rounds[opening.Height]
	if draw == nil {
		draw = sync.OnceValues(func() (*client.Round, error) {
			opener := client.Opener{Client: config.Client, Account: opening.Account, Key: deriveKey(config.Client, opening.Account)}
			for {
				// The generator's client reports an overload instead of retrying.
				round, err := opener.DrawRound(ctx, opening.Drop, opening.Height)
				if refusal, isRefusal := errors.AsType[*client.RefusalError](err); !isRefusal || !refusal.IsTemporary() {
					return round, err
				}
				time.Sleep(revealRetryDelay)
			}
		})
		c.rounds[opening.Height] = draw
	}
	c.mutex.Unlock()
	return draw()
}

// openPack opens and delivers the pack of purchase, if that has succeeded.
func (s *sender) openPack(ctx context.Context, purchase *request) {
	if purchase.status != client.StatusOK {
		return
	}
	opening := client.Opening{Drop: purchase.operation.Drop}
	opened := s.sendFollowUp(ctx, purchase, client.OpenPack(opening.Drop, purchase.allocated))
	if opened.status != client.StatusOK {
		return
	}
	opening.Index, opening.Account, opening.Height = opened.allocated, purchase.account, opened.height
	if round, err := s.rounds.drawRound(ctx, s.config, &opening); err == nil {
		opening.Contents, purchase.contentsWait = round.FindContents(opening.Index), time.Since(s.startTime)-opened.dueTime
		s.sendFollowUp(ctx, purchase, client.DeliverPack(&opening))
	}
}

// sendFollowUp sends operation for the account of first, and returns the completed request. It is due at once.
func (s *sender) sendFollowUp(ctx context.Context, first *request, operation client.Operation) *request {
	r := &request{event: event{dueTime: time.Since(s.startTime), account: first.account, operation: operation, copyCount: first.copyCount}}
	var err error
	if r.transaction, err = signEvent(s.config.Client, &r.event, time.Now()); err != nil {
		return r // It has no status, and the purchase counts as one whose contents stay unknown.
	}
	var pending sync.WaitGroup
	pending.Add(1)
	s.sendRequest(ctx, r, pending.Done)
	pending.Wait()
	first.followUps = append(first.followUps, r)
	return r
}
