package load

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/market"
	"github.com/stretchr/testify/require"
)

func generateSchedule(config Config) (*generator, []event) {
	g := newGenerator(&config, 6_000_000)
	events, _ := collectEvents(g.generateEvents) // A workload yields no errors.
	return g, events
}

func TestShardsShareOneSteppedSchedule(t *testing.T) {
	config := Config{Workload: "drop", Seed: 1, Warmup: 2 * time.Second, WarmupRate: 300, Rate: 2500, Duration: 4 * time.Second}
	dueTimes, drops, hotCount := map[time.Duration]bool{}, map[uint64]bool{}, 0
	var secondCounts [6]int
	for index := range uint64(3) {
		config.Shard = Shard{index, 3}
		g, events := generateSchedule(config)
		for _, e := range events {
			dueTimes[e.dueTime] = true
			secondCounts[e.dueTime/time.Second]++
			if !e.isOutsideDrop {
				drops[e.operation.Drop] = true
				hotCount++
			} else if e.operation.Drop == g.firstDrop {
				t.Fatalf("background event %+v names the hot drop", e)
			}
		}
	}
	if expected := [...]int{300, 300, 2500, 2500, 2500, 2500}; secondCounts != expected || len(dueTimes) != 10_600 {
		t.Errorf("counts per second = %v at %d times, expected %v at 10600", secondCounts, len(dueTimes), expected)
	}
	if percent := 100 * hotCount / len(dueTimes); len(drops) != 1 || percent < 84 || percent > 85 {
		t.Errorf("%d%% of the transactions buy from %d drops, expected 85%% and 1", percent, len(drops))
	}
}

func TestRandomCopiesBeginWithTheStep(t *testing.T) {
	config := Config{Workload: "drop", Seed: 1, Warmup: time.Second, WarmupRate: 100, Rate: 500, Duration: time.Second, CopyCount: 1, MaxCopyCount: 4}
	_, events := generateSchedule(config)
	counts := map[bool]map[int]bool{false: {}, true: {}}
	for _, e := range events {
		counts[e.dueTime < config.Warmup][e.copyCount] = true
	}
	require.Equal(t, map[bool]map[int]bool{true: {1: true}, false: {1: true, 2: true, 3: true, 4: true}}, counts)
}

func TestAgedLedgerListsEachOldItemOnce(t *testing.T) {
	g := newGenerator(&Config{Workload: "market", Seed: 1, Rate: 1000, Duration: 20 * time.Second}, 1000)
	g.market.aging, _ = market.PlanAging(1000, 1_000_000)
	owners, listedDrops := map[[2]uint64]uint64{}, map[uint64]bool{}
	for index := range g.market.aging.ItemCount {
		drop, serial, owner := g.market.aging.GetItem(index)
		owners[[2]uint64{drop, serial}] = owner
	}
	for e, err := range g.generateEvents {
		require.NoError(t, err)
		if item := [2]uint64{e.operation.Drop, e.operation.Serial}; e.operation.Kind == market.ListItem {
			if owner, isUnused := owners[item]; !isUnused || owner != e.account {
				t.Fatalf("account %d lists item %v, expected an unused old item of its own", e.account, item)
			}
			delete(owners, item)
			listedDrops[item[0]] = true
		}
	}
	if len(listedDrops) != 10 {
		t.Errorf("items of %d drops are listed, expected 10", len(listedDrops))
	}
}

func TestContestedListingsPrecedeTheirBuyers(t *testing.T) {
	g, events := generateSchedule(Config{Workload: "contested", Seed: 1, Rate: 5005, Duration: 10 * time.Second})
	listingTimes, buyerCounts := map[uint64]time.Duration{}, map[uint64]int{}
	for _, e := range g.makeFirstListings() {
		listingTimes[e.operation.Serial] = -dependencyDelay
	}
	for _, e := range events {
		serial := e.operation.Serial
		if e.operation.Kind == market.ListItem {
			listingTimes[serial] = e.dueTime
		} else if listingTime, isListed := listingTimes[serial]; !isListed || e.dueTime-listingTime < dependencyDelay {
			t.Fatalf("item %d is bought at %s, expected a listing %s earlier", serial, e.dueTime, dependencyDelay)
		} else {
			buyerCounts[serial]++
		}
	}
	for serial, count := range buyerCounts {
		if count != buyersPerListing || len(buyerCounts) != 50 {
			t.Fatalf("item %d of %d has %d buyers, expected 50 items with %d", serial, len(buyerCounts), count, buyersPerListing)
		}
	}
}
