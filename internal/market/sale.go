package market

import (
	"math"
	"math/bits"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Sale says who paid whom for an item. Seller gets Price less Royalty and MarketplaceFee. In a first sale,
// Seller is Creator and gets all of it.
type Sale struct {
	Buyer   uint64 `json:"buyer"`
	Seller  uint64 `json:"seller"`
	Price   uint64 `json:"price"`
	Creator uint64 `json:"creator"`
	Royalty uint64 `json:"royalty"`
	// Marketplace is the account that gets MarketplaceFee. It has no meaning without one.
	Marketplace    uint64 `json:"marketplace"`
	MarketplaceFee uint64 `json:"marketplace_fee"`
}

// GetProceeds returns what Seller gets.
func (s *Sale) GetProceeds() uint64 { return s.Price - s.Royalty - s.MarketplaceFee }

// SumEarnings returns what account gets, in any role.
func (s *Sale) SumEarnings(account uint64) (total uint64) {
	for _, share := range s.listShares() {
		if share.account == account {
			total += share.amount
		}
	}
	return total
}

type saleShare struct{ account, amount uint64 }

func (s *Sale) listShares() [3]saleShare {
	return [...]saleShare{{s.Creator, s.Royalty}, {s.Seller, s.GetProceeds()}, {s.Marketplace, s.MarketplaceFee}}
}

// makeResale divides the price of the listed item. The fee gets at most what the royalty leaves.
func (c runContext) makeResale(item Item, drop *Drop) Sale {
	royalty := computeShare(item.Price, drop.RoyaltyBps)
	return Sale{
		Buyer: c.sender, Seller: item.Owner, Price: item.Price, Creator: drop.Creator, Royalty: royalty,
		Marketplace: c.Money.MarketplaceAccount.ID, MarketplaceFee: min(computeShare(item.Price, c.Money.MarketplaceFeeBps), item.Price-royalty),
	}
}

// computeShare rounds down. The quotient fits in 64 bits because bps is at most protocol.MaxBps.
func computeShare(amount, bps uint64) uint64 {
	high, low := bits.Mul64(amount, bps)
	share, _ := bits.Div64(high, low, protocol.MaxBps)
	return share
}

// resaleRecord is the value of a makeResaleKey.
type resaleRecord struct {
	Sale
	// With Buyer these identify the transaction. So a record always differs from the one that it replaces, and
	// its chunk has a write that proves it.
	nonce, expiryMs uint64
}

// Code implements wire.Coder.
func (r *resaleRecord) Code(c *wire.Codec) {
	for _, field := range [...]*uint64{&r.Buyer, &r.Seller, &r.Price, &r.Creator, &r.Royalty, &r.Marketplace, &r.MarketplaceFee, &r.nonce, &r.expiryMs} {
		wire.Uint(c, field)
	}
}

// logResale gives sale the next number. Numbers are odd, so that a receipt shows whether a record exists.
func (c runContext) logResale(sale Sale) {
	c.Increase(makeResaleNumberKey(), 1)
	c.Allocate(makeResaleNumberKey(), math.MaxUint64, wire.Encode(&resaleRecord{sale, c.transaction.Nonce, c.transaction.ExpiryMs}))
}
