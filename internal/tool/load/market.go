package load

import (
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
)

const (
	// dependencyDelay separates two operations on one item, so that the first is normally sealed.
	dependencyDelay = 3 * time.Second
	itemPrice       = 20
)

// marketState tracks the expected state of the genesis items in circulation, so that most trades succeed.
// An item enters only when no other is ready, so rate times dependencyDelay bounds the queue.
type marketState struct {
	// queue is sorted by readyTime.
	queue      []marketItem
	addedCount uint64
	// aging has the old items of an aged ledger. Each leaves the circulation when it is no longer listed.
	aging market.Aging
}

type marketItem struct {
	drop, serial, owner uint64
	isListed            bool
	readyTime           time.Duration
}

// makeMarketTransaction returns 40% transfers, 10% purchases from the smaller drops and 50% trades.
func (g *generator) makeMarketTransaction() event {
	switch percent := g.drawPercent(); {
	case percent < 40:
		return event{account: g.drawPlayer(), operation: client.Transfer(g.drawPlayer(), 1+g.random.Uint64N(10))}
	case percent < 50:
		return event{account: g.drawPlayer(), operation: client.BuyDrop(g.firstDrop+1+g.hotKeys.Uint64()%(dropCount-1), g.maxDropPrice)}
	}
	return g.makeTrade()
}

func (g *generator) makeTrade() event {
	item := g.takeItem()
	trade := event{account: item.owner}
	switch isSale := g.drawPercent() < 85; {
	case item.isListed && isSale:
		item.owner, item.isListed = g.drawPlayer(), false
		trade = event{account: item.owner, operation: client.BuyItem(item.drop, item.serial, itemPrice)}
	case item.isListed:
		item.isListed, trade.operation = false, client.CancelListing(item.drop, item.serial)
	case isSale:
		item.isListed, trade.operation = true, client.ListItem(item.drop, item.serial, itemPrice)
	default:
		item.owner = g.drawPlayer()
		trade.operation = client.TransferItem(item.drop, item.serial, item.owner)
	}
	if item.readyTime = g.dueTime + dependencyDelay; item.isListed || g.market.aging.ItemCount == 0 {
		g.market.queue = append(g.market.queue, item)
	}
	return trade
}

// takeItem returns a ready item, or a genesis item that no other shard takes.
func (g *generator) takeItem() (item marketItem) {
	m, shard := &g.market, &g.config.Shard
	if len(m.queue) > 0 && m.queue[0].readyTime <= g.dueTime {
		item, m.queue = m.queue[0], m.queue[1:]
		return item
	}
	rank := m.addedCount*shard.getCount() + shard.Index
	if m.addedCount++; m.aging.ItemCount > 0 {
		item.drop, item.serial, item.owner = m.aging.GetItem((g.firstDrop + rank*rankStride) % m.aging.ItemCount)
		return item
	}
	serial := g.getAccount(rank)
	return marketItem{serial: serial, owner: serial}
}
