package index

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/runtime/storage"
)

// anySerial stands for an offer for any item. No item has that serial, because each is below a supply.
const anySerial = math.MaxUint64

// OrderPosition is the sort key of a row. In the offers for a drop it is the complement of the price, the buyer and the ID.
// In the orders of an account it is the market.OrderKind, then the account and the ID of an offer, or else the item.
type OrderPosition [3]uint64

// visitOrderRows passes the rows of the offer or the auction with key and value to visit.
func visitOrderRows(key state.Key, value []byte, visit func(row []byte)) {
	if len(value) == 0 {
		return
	}
	// Sealed records are valid.
	if buyer, id, isOffer := market.ParseOfferKey(key); isOffer {
		offer, _ := market.DecodeOffer(value)
		if !offer.HasSerial {
			offer.Serial = anySerial
		}
		visit(storage.MakeKey(dropOfferTable, offer.Drop, ^offer.Price, buyer, id))
		visit(storage.MakeKey(itemOfferTable, offer.Drop, offer.Serial, ^offer.Price, buyer, id))
		visit(makeOrderRow(buyer, market.OrderOffer, buyer, id))
	} else if drop, serial, isAuction := market.ParseAuctionKey(key); isAuction {
		auction, _ := market.DecodeAuction(value)
		if visit(makeOrderRow(auction.Seller, market.OrderAuction, drop, serial)); auction.HasBid {
			visit(makeOrderRow(auction.Bidder, market.OrderBid, drop, serial))
		}
	}
}

func makeOrderRow(account uint64, kind market.OrderKind, id, subID uint64) []byte {
	return storage.MakeKey(orderTable, account, uint64(kind), id, subID)
}

// addOrderChange is addListChange for any key but that of an item.
func addOrderChange(rows *storage.Batch, key state.Key, oldValue, value []byte) {
	if key.IsDeletable() {
		visitOrderRows(key, oldValue, func(row []byte) { rows.Delete(row) })
		visitOrderRows(key, value, func(row []byte) { rows.Set(row, nil) })
	}
}

// listPositions returns the first limit positions from first on, of the rows of table that begin with prefix.
func (l Lists) listPositions(checkComplete func(Lists) error, table byte, prefix []uint64, first OrderPosition, limit int) ([]OrderPosition, error) {
	start := storage.MakeKey(table, slices.Concat(prefix, first[:])...)
	end := append(storage.MakeKey(table, slices.Concat(prefix, []uint64{math.MaxUint64, math.MaxUint64, math.MaxUint64})...), 0)
	return listRows(l, checkComplete, start, end, limit, func(key []byte) OrderPosition {
		return OrderPosition{getKeyNumber(key, len(prefix)), getKeyNumber(key, len(prefix)+1), getKeyNumber(key, len(prefix)+2)}
	})
}

// ListOffers returns the first limit offers for drop from first on. Unless serial is nil, it selects those that this item fits.
func (l Lists) ListOffers(drop uint64, serial *uint64, first OrderPosition, limit int) ([]OrderPosition, error) {
	if serial == nil {
		return l.listPositions(Lists.checkItems, dropOfferTable, []uint64{drop}, first, limit)
	}
	forAny, anyErr := l.listPositions(Lists.checkItems, itemOfferTable, []uint64{drop, anySerial}, first, limit)
	forItem, itemErr := l.listPositions(Lists.checkItems, itemOfferTable, []uint64{drop, *serial}, first, limit)
	positions := slices.Concat(forAny, forItem)
	slices.SortFunc(positions, func(a, b OrderPosition) int { return slices.Compare(a[:], b[:]) })
	positions = slices.Compact(positions)
	return positions[:min(len(positions), limit)], cmp.Or(anyErr, itemErr)
}

// ListOrders returns the first limit orders of account from first on.
func (l Lists) ListOrders(account uint64, first OrderPosition, limit int) ([]OrderPosition, error) {
	return l.listPositions(Lists.checkOrders, orderTable, []uint64{account}, first, limit)
}

// checkOrders is checkItems for the orders by account. A converted store has those for older listings only after its repair.
func (l Lists) checkOrders() error {
	if !l.repair.isComplete {
		return fmt.Errorf("%w: it is adding the listings of the converted store to the orders by account", replica.ErrIndexLagging)
	}
	return l.checkItems()
}
