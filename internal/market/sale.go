package market

import (
	"math"
	"math/bits"

	"github.com/remint/remint/internal/ledger/contract"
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
	// RoyaltyShares divides Royalty if the drop has royalty payees. Otherwise Creator gets it.
	RoyaltyShares RoyaltyShares `json:"royalty_shares,omitzero"`
	// Marketplace is the account that gets MarketplaceFee. It has no meaning without one.
	Marketplace    uint64 `json:"marketplace"`
	MarketplaceFee uint64 `json:"marketplace_fee"`
}

// GetProceeds returns what Seller gets.
func (s *Sale) GetProceeds() uint64 { return s.Price - s.Royalty - s.MarketplaceFee }

// SumEarnings returns what account gets, in any role.
func (s *Sale) SumEarnings(account uint64) (total uint64) {
	for share := range s.visitShares {
		if share.Account == account {
			total += share.Amount
		}
	}
	return total
}

// visitShares iterates over the parts of Price.
func (s *Sale) visitShares(yield func(Share) bool) {
	for index := range s.RoyaltyShares.Len() {
		if !yield(s.RoyaltyShares.GetShare(index)) {
			return
		}
	}
	_ = (s.RoyaltyShares.Len() > 0 || yield(Share{s.Creator, s.Royalty})) &&
		yield(Share{s.Seller, s.GetProceeds()}) && yield(Share{s.Marketplace, s.MarketplaceFee})
}

// declareResale adds the three inputs of payResale for an item of drop. One has contract.AccessAllocate.
func declareResale(d *contract.Declaration, drop uint64) {
	d.AddInput(MakeDropKey(drop), contract.AccessRead)
	declareDropTerms(d, drop)
	declareLogRecord(d)
}

// payResale divides price, which the caller has taken from a balance or an escrow, for an item of o.Drop. It records the sale
// for resaleAmounts, and the caller moves the item. It makes at most 14 host calls. The marketplace's fee gets at most what the
// royalty leaves. Unless o is a BuyItem, it succeeds for every price that checkOrderTerms has allowed.
func (c runContext) payResale(o *Operation, buyer, seller, price uint64) protocol.Code {
	drop, err := DecodeDrop(c.Read(MakeDropKey(o.Drop)))
	if err != nil { // Only a forged start state has an item without its drop.
		return CodeUnknownItem
	}
	terms := c.readDropTerms(o.Drop, &drop)
	switch {
	case o.Kind == BuyItem && !o.AcceptTerms && terms.GetScope() >= ScopeResales:
		return CodeTermsNotAccepted
	case price < terms.GetMinPrice():
		return CodeUnderMinRoyalty
	}
	royalty := max(computeShare(price, drop.RoyaltyBps), terms.MinRoyalty)
	sale := Sale{
		Buyer: buyer, Seller: seller, Price: price, Creator: drop.Creator,
		Royalty: royalty, RoyaltyShares: divideRoyalty(royalty, terms.RoyaltyPayees),
		Marketplace: c.Money.MarketplaceAccount.ID, MarketplaceFee: min(computeShare(price, c.Money.MarketplaceFeeBps), price-royalty),
	}
	for share := range sale.visitShares {
		c.payAccount(share.Account, share.Amount)
	}
	if c.Rules >= protocol.Rules3 {
		c.logResale(sale)
	}
	return protocol.CodeNone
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
	// These serve only to make a record differ from the one that it replaces. forceRecordWrite handles the remaining cases.
	nonce, expiryMs uint64
}

// Code implements wire.Coder.
func (r *resaleRecord) Code(c *wire.Codec) {
	for _, field := range [...]*uint64{&r.Buyer, &r.Seller, &r.Price, &r.Creator, &r.Royalty, &r.Marketplace, &r.MarketplaceFee, &r.nonce, &r.expiryMs} {
		wire.Uint(c, field)
	}
	// Only encodings that no older client knows can pay royalty payees.
	if r.RoyaltyShares.Len() > 0 || c.HasInput() {
		r.RoyaltyShares.Code(c)
	}
}

// declareLogRecord declares a call of logResale or logEscrow.
func declareLogRecord(d *contract.Declaration) {
	d.AddInput(makeResaleNumberKey(), contract.AccessAllocate)
	d.WritesLogRecord = true
}

// logResale gives sale the next number. Numbers are odd, so that a receipt shows whether a record exists.
func (c runContext) logResale(sale Sale) {
	c.Increase(makeResaleNumberKey(), 1)
	c.Allocate(makeResaleNumberKey(), math.MaxUint64, wire.Encode(&resaleRecord{sale, c.transaction.Nonce, c.transaction.ExpiryMs}))
}
