package load

import (
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/client"
)

const (
	// dropCount drops exist in each run. The first is the hot one.
	dropCount      = 16
	hotDropPercent = 85
	dropPrice      = 5
	// unlimitedSupply never sells out.
	unlimitedSupply  = 1 << 40
	buyersPerListing = 1000
	// refillPeriod is the number of transactions for each transfer that refills the hot sender.
	refillPeriod = 100
	// hotKeyPeriod is the time between the moves of the hot keys.
	hotKeyPeriod = 5 * time.Second
)

// workload is a built-in traffic pattern.
type workload struct {
	// makeSetup, if set, returns transactions that are sealed before the schedule starts. Every
	// shard sends them, so they must be idempotent.
	makeSetup       func(*generator) []event
	makeTransaction func(*generator) event
}

var workloads = map[string]*workload{
	"drop":             {(*generator).makeUnlimitedDrops, (*generator).makeDropDayTransaction},
	"sponsored":        {(*generator).makeUnlimitedDrops, (*generator).makeSponsoredTransaction},
	"limited-sponsor":  {(*generator).makeLimitedSponsorSetup, (*generator).makeLimitedSponsorTransaction},
	"carts":            {(*generator).makeUnlimitedDrops, (*generator).makeCart},
	"sell-out":         {(*generator).makeSellOutDrops, (*generator).makeDropDayTransaction},
	"raffle":           {(*generator).makeRaffleDrops, (*generator).makeRaffleTransaction},
	settlementWorkload: {(*generator).makeUnlimitedDrops, (*generator).makeSettlement},
	packsWorkload:      {(*generator).makePackDrops, (*generator).makePackTransaction},
	"market":           {(*generator).makeUnlimitedDrops, (*generator).makeMarketTransaction},
	"moving-hot-keys":  {(*generator).makeUnlimitedDrops, (*generator).makeMovingTransaction},
	"contested":        {(*generator).makeFirstListings, (*generator).makeContestedTransaction},
	"hot-sender":       {nil, (*generator).makeHotSenderTransfer},
	"uniform":          {nil, (*generator).makeUniformTransfer},
}

// GetWorkloadNames returns the values of Config.Workload.
func GetWorkloadNames() []string { return slices.Sorted(maps.Keys(workloads)) }

func (g *generator) makeUnlimitedDrops() []event {
	events := make([]event, dropCount)
	for index := range uint64(dropCount) {
		terms := client.DropTerms{Supply: unlimitedSupply, Price: dropPrice, RoyaltyBps: 500}
		events[index] = event{account: g.getAccount(index), operation: client.CreateDrop(g.firstDrop+index, terms)}
	}
	return events
}

// makeSellOutDrops lets the hot drop sell out halfway through the measured part.
func (g *generator) makeSellOutDrops() []event {
	transactionCount := g.config.WarmupRate*g.config.Warmup.Seconds() + g.config.Rate*g.config.Duration.Seconds()/2
	events := g.makeUnlimitedDrops()
	events[0].operation.Supply = max(uint64(transactionCount*hotDropPercent/100), 1)
	return events
}

func (g *generator) makeDropDayTransaction() event {
	if g.drawPercent() < hotDropPercent {
		return event{account: g.drawPlayer(), operation: client.BuyDrop(g.firstDrop, g.maxDropPrice)}
	}
	background := g.makeMarketTransaction()
	background.isOutsideDrop = true
	return background
}

// makeSponsoredTransaction lets the hot drop's creator pay every fee, from its sales.
func (g *generator) makeSponsoredTransaction() event {
	sponsored := g.makeDropDayTransaction()
	sponsored.sponsor = new(g.getAccount(0))
	return sponsored
}

// limitedSponsorKey is as public as the development key of the account that adds it.
var limitedSponsorKey = client.NewPrivateKey([32]byte{1})

func (g *generator) makeLimitedSponsorSetup() []event {
	limits := client.KeyLimits{CanSponsor: true, DailyLimit: 1 << 40}
	addition := client.AddLimitedKey(client.MakeAccountKey(limitedSponsorKey.Public()), limits)
	return append(g.makeUnlimitedDrops(), event{account: g.getAccount(0), operation: addition})
}

func (g *generator) makeLimitedSponsorTransaction() event {
	sponsored := g.makeSponsoredTransaction()
	sponsored.sponsorKey = limitedSponsorKey
	return sponsored
}

// makeCart buys from 1 to 16 drops in one atomic transaction.
func (g *generator) makeCart() event {
	cart := event{account: g.drawPlayer(), operation: client.Operation{Kind: client.KindAtomic}}
	for index := range 1 + g.random.Uint64N(dropCount) {
		cart.steps = append(cart.steps, client.BuyDrop(g.firstDrop+index, g.maxDropPrice))
	}
	return cart
}

// makeMovingTransaction buys from the current hot drop or pays a current hot account.
func (g *generator) makeMovingTransaction() event {
	period := uint64(g.dueTime / hotKeyPeriod)
	if g.drawPercent() < 50 {
		return event{account: g.drawPlayer(), operation: client.BuyDrop(g.firstDrop+period%dropCount, g.maxDropPrice)}
	}
	return event{account: g.drawPlayer(), operation: client.Transfer(g.getAccount(g.hotKeys.Uint64()+period*rankStride), 1)}
}

// countLeadListings returns how many listings must be open ahead of the buyers, so that each is
// sealed before its first buyer is due.
func (g *generator) countLeadListings() uint64 {
	return uint64(max(g.config.Rate, g.config.WarmupRate)*dependencyDelay.Seconds())/buyersPerListing + 2
}

func (g *generator) makeListing(listingIndex uint64) event {
	owner := g.getAccount(listingIndex)
	return event{account: owner, operation: client.ListItem(0, owner, itemPrice)}
}

func (g *generator) makeFirstListings() (events []event) {
	for listingIndex := range g.countLeadListings() {
		events = append(events, g.makeListing(listingIndex))
	}
	return events
}

func (g *generator) makeContestedTransaction() event {
	listingIndex := g.index / (buyersPerListing + 1)
	if g.index%(buyersPerListing+1) == 0 {
		return g.makeListing(listingIndex + g.countLeadListings())
	}
	return event{account: g.drawPlayer(), operation: client.BuyItem(0, g.getAccount(listingIndex), itemPrice)}
}

// makeHotSenderTransfer refills the sender, whose genesis balance covers only 500,000 transfers.
func (g *generator) makeHotSenderTransfer() event {
	if g.index%refillPeriod == 0 {
		return event{account: g.drawUniformAccount(), operation: client.Transfer(g.firstAccount, 2*refillPeriod)}
	}
	return event{account: g.firstAccount, operation: client.Transfer(g.drawPlayer(), 1)}
}

func (g *generator) makeUniformTransfer() event {
	return event{account: g.drawUniformAccount(), operation: client.Transfer(g.drawUniformAccount(), 1)}
}
