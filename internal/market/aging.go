package market

import (
	"fmt"
	"math/bits"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
)

const (
	// firstOldDrop is above the IDs that people choose, and below those of the load tool.
	firstOldDrop  = 1 << 31
	oldDropSupply = 100_000
	// dropEntries is the number of entries of a drop without items.
	dropEntries = 2
	// maxAgedCounters is the number of purchase counters of an account, if the entries suffice.
	maxAgedCounters = 2
	maxAgedEntries  = 100_000_000_000
)

// Aging describes the entries that make a development genesis resemble an old ledger: sold-out drops whose
// items are scattered over the accounts, and purchase counters next to each account. The zero value adds none.
type Aging struct {
	// ItemCount is the number of old items.
	ItemCount                  uint64
	accountCount, counterCount uint64
}

// PlanAging returns the aging that raises a development genesis of accountCount accounts to entryCount
// entries, or to at most 2 fewer. An entryCount of 0 selects no aging.
func PlanAging(accountCount, entryCount uint64) (Aging, error) {
	baseCount := 2*accountCount + 1 + dropEntries
	if entryCount == 0 || accountCount == 0 {
		return Aging{}, nil
	} else if entryCount < baseCount || entryCount > maxAgedEntries {
		return Aging{}, fmt.Errorf("entries=%d, expected %d to %d with %d accounts", entryCount, baseCount, uint64(maxAgedEntries), accountCount)
	}
	// Counters take at most a quarter of the added entries, and each is of another drop.
	addedCount := entryCount - baseCount
	counterCount := min(maxAgedCounters, addedCount/4/max(accountCount, oldDropSupply))
	addedCount -= counterCount * accountCount
	fullCount, remainder := addedCount/(oldDropSupply+dropEntries), addedCount%(oldDropSupply+dropEntries)
	return Aging{fullCount*oldDropSupply + max(remainder, dropEntries) - dropEntries, accountCount, counterCount}, nil
}

// GetItem returns the old item with an index below ItemCount, and its owner at height 0.
func (a Aging) GetItem(index uint64) (drop, serial, owner uint64) {
	return firstOldDrop + index/oldDropSupply, index % oldDropSupply, scatterIndex(index, a.accountCount)
}

// scatterIndex maps consecutive indexes to numbers below count that are far apart, by Fibonacci hashing.
func scatterIndex(index, count uint64) uint64 {
	scattered, _ := bits.Mul64(index*0x9e3779b97f4a7c15, count)
	return scattered
}

func (a Aging) countDrops() uint64 { return (a.ItemCount + oldDropSupply - 1) / oldDropSupply }

var onePurchase = contract.EncodeCounter(1)

func (a Aging) addCounters(add addFunc, account uint64) {
	for index := range a.counterCount {
		add(MakePurchasesKey(account, firstOldDrop+scatterIndex(account, a.countDrops()-a.counterCount)+index), onePurchase)
	}
}

// GetDropKeys returns the keys of the old drops and their items. Without any, its Start equals its End.
func (a Aging) GetDropKeys() state.KeyRange {
	return state.KeyRange{Start: MakeDropKey(firstOldDrop), End: MakeDropKey(firstOldDrop + a.countDrops())}
}

// FindOwner returns the owner at height 0 of an item, if that is an old one.
func (a Aging) FindOwner(drop, serial uint64) (owner uint64, isOld bool) {
	index := (drop-firstOldDrop)*oldDropSupply + serial
	return scatterIndex(index, a.accountCount), drop-firstOldDrop < a.countDrops() && serial < oldDropSupply && index < a.ItemCount
}

// VisitDrops passes the old drops with their IDs to visit, in ascending order, until it returns false.
func (a Aging) VisitDrops(visit func(id uint64, drop Drop) bool) {
	for firstIndex := uint64(0); firstIndex < a.ItemCount; firstIndex += oldDropSupply {
		id, _, creator := a.GetItem(firstIndex)
		if !visit(id, Drop{Creator: creator, Supply: min(oldDropSupply, a.ItemCount-firstIndex), Price: 5, Limit: oldDropSupply, RoyaltyBps: 500}) {
			return
		}
	}
}

func (a Aging) emitDrops(emitter *sectionEmitter) {
	a.VisitDrops(func(id uint64, drop Drop) bool {
		emitter.emitDrop(id, drop, func(serial uint64) uint64 {
			owner, _ := a.FindOwner(id, serial)
			return owner
		})
		return !emitter.isStopped
	})
}
