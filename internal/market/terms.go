package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	fieldTerms = 64
	// MaxRoyaltyPayees bounds Terms.RoyaltyPayees.
	MaxRoyaltyPayees = 8
)

// MakeTermsKey returns the key of the Terms of drop. It is absent for a drop without any.
func MakeTermsKey(drop uint64) state.Key { return contract.MakeKey(tableDrop, drop, fieldTerms, 0) }

// RoyaltyPayee gets Bps of each royalty of a drop.
type RoyaltyPayee struct {
	Account uint64 `json:"account" api:"1" type:"account" help:"the payee's account"`
	Bps     uint64 `json:"bps" api:"2" type:"integer" help:"its share of each royalty, in units of 0.01%"`
}

// Code implements wire.Coder.
func (p *RoyaltyPayee) Code(c *wire.Codec) {
	wire.Uint(c, &p.Account)
	if wire.Uint(c, &p.Bps); p.Bps > protocol.MaxBps {
		c.Reject("Bps=%d exceeds %d", p.Bps, protocol.MaxBps)
	}
}

// Terms is the record of a MakeTermsKey: what a drop can state from protocol.Rules6 on. It is written with the Drop, and
// never changes.
type Terms struct {
	// RoyaltyPayees divide each royalty. Without them, the creator gets it.
	RoyaltyPayees []RoyaltyPayee `json:"royalty_payees,omitempty"`
	// SaleOnly forbids a gift, unless the creator or Authority sends or sponsors it.
	SaleOnly bool `json:"sale_only,omitzero"`
	// MinRoyalty is the least royalty of a resale, and so its least price.
	MinRoyalty uint64 `json:"min_royalty,omitzero"`
	// Authority may freeze and move every item.
	Authority *uint64 `json:"authority,omitzero"`
	// PresalePrice is what the allow list pays from PresaleStartTimeMs until the drop's start time.
	PresalePrice       *uint64 `json:"presale_price,omitzero"`
	PresaleStartTimeMs uint64  `json:"presale_start_time_ms,omitzero"`
	// Set is an ID among those of the creator.
	Set *uint64 `json:"set,omitzero"`

	// creator repeats that of the Drop, so that this record alone decides a gift and proves the amounts of a presale.
	creator uint64
}

// Code implements wire.Coder.
func (t *Terms) Code(c *wire.Codec) {
	wire.Uint(c, &t.creator)
	wire.List(c, &t.RoyaltyPayees, MaxRoyaltyPayees)
	c.Bool(&t.SaleOnly)
	wire.Uint(c, &t.MinRoyalty)
	wire.Uint(c, &t.PresaleStartTimeMs)
	for _, field := range [...]**uint64{&t.Authority, &t.PresalePrice, &t.Set} {
		isSet := *field != nil
		if c.Bool(&isSet); isSet && *field == nil {
			*field = new(uint64)
		}
		if isSet {
			wire.Uint(c, *field)
		}
	}
}

// DecodeTerms decodes the value of a MakeTermsKey, which may be absent.
func DecodeTerms(value []byte) (Terms, error) {
	if len(value) == 0 {
		return Terms{}, nil
	}
	return decodeRecord[Terms]("terms", value)
}

// TermsScope says whom the Terms of a drop concern. The numbers are part of the format.
type TermsScope uint8

// Each scope includes the earlier ones.
const (
	// ScopeNone is that of a drop without Terms.
	ScopeNone TermsScope = iota
	// ScopeReaders is that of a presale or a set, which change no other operation.
	ScopeReaders
	// ScopeResales is that of royalty payees. A buy_item must accept them, because an older client would attribute
	// the royalty of an encoding that it knows to the creator.
	ScopeResales
	// ScopeOwners is that of terms which limit what an owner can do. Every purchase must accept them.
	ScopeOwners
)

// GetScope returns the widest scope of any of the terms.
func (t *Terms) GetScope() TermsScope {
	switch {
	case t.SaleOnly || t.MinRoyalty > 0 || t.Authority != nil:
		return ScopeOwners
	case len(t.RoyaltyPayees) > 0:
		return ScopeResales
	case t.PresalePrice != nil || t.Set != nil:
		return ScopeReaders
	}
	return ScopeNone
}

// GetMinPrice returns the least price of a resale. At a price of 0, the resale of a SaleOnly item would be a gift.
func (t *Terms) GetMinPrice() uint64 {
	if t.SaleOnly {
		return max(t.MinRoyalty, 1)
	}
	return t.MinRoyalty
}

// declareTerms lets a run call readTerms.
func declareTerms(d *contract.Declaration, drop uint64) {
	d.AddInput(MakeTermsKey(drop), contract.AccessRead)
}

// declareDropTerms is declareTerms for an operation that also declares the Drop, with which the terms are written.
func declareDropTerms(d *contract.Declaration, drop uint64) {
	d.AddInput(MakeTermsKey(drop), contract.AccessAttached)
}

// readTerms makes no host call before protocol.Rules6.
func (c runContext) readTerms(drop uint64) (terms Terms) {
	if c.Rules >= protocol.Rules6 {
		terms, _ = DecodeTerms(c.Read(MakeTermsKey(drop))) // Only a forged state has an invalid record.
	}
	return terms
}

// readDropTerms is readTerms without a host call if drop, the record of dropID, shows that it has none.
func (c runContext) readDropTerms(dropID uint64, drop *Drop) Terms {
	if !drop.MayHaveTerms() {
		return Terms{}
	}
	return c.readTerms(dropID)
}

// checkOrderTerms checks an order that offers an item of drop for price, or offers price for one. isAccepted is
// the AcceptTerms of a buyer, and true for a seller. The operation calls declareTerms or declareResale.
func (c runContext) checkOrderTerms(drop, price uint64, isAccepted bool) protocol.Code {
	switch terms := c.readTerms(drop); {
	case !isAccepted && terms.GetScope() >= ScopeOwners:
		return CodeTermsNotAccepted
	case price < terms.GetMinPrice():
		return CodeUnderMinRoyalty
	}
	return protocol.CodeNone
}
