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

// Terms are what a drop can state from protocol.Rules6 on. They are written with the Drop, and never change.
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
	// Set is the ID of the Set that the drop belongs to.
	Set *uint64 `json:"set,omitzero"`
}

// termsRecord is the value of a MakeTermsKey.
type termsRecord struct {
	Terms
	// creator repeats that of the Drop, so that this record alone decides a gift and proves the amounts of a presale.
	creator uint64
}

// Code implements wire.Coder.
func (t *termsRecord) Code(c *wire.Codec) {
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

// EncodeTerms returns the value of the MakeTermsKey of a drop with creator and terms.
func EncodeTerms(creator uint64, terms Terms) []byte {
	return wire.Encode(&termsRecord{terms, creator})
}

// DecodeTerms decodes the value of a MakeTermsKey, which may be absent.
func DecodeTerms(value []byte) (Terms, error) {
	if len(value) == 0 {
		return Terms{}, nil
	}
	record, err := decodeRecord[termsRecord]("terms", value)
	return record.Terms, err
}

// ReadTerms returns those of the drop with dropID and record drop. It calls get for their key if drop.MayHaveTerms.
func ReadTerms(get func(state.Key) []byte, dropID uint64, drop *Drop) (Terms, error) {
	if !drop.MayHaveTerms() {
		return Terms{}, nil
	}
	return DecodeTerms(get(MakeTermsKey(dropID)))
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

var tradeFieldHelp = map[string]string{"accept_terms": "in a draft with several parties: all of them accept the drop's terms"}

// declareTradeTerms follows declareTerms or declareDropTerms in an operation that gives an item away. Beside another party's
// operation that is a purchase, so it must accept the terms, in bytes that all parties sign.
func declareTradeTerms(d *contract.Declaration, o *Operation) {
	if !o.AcceptTerms {
		d.SetTradeCondition(limitsOwners, CodeTermsNotAccepted)
	}
}

// readTerms makes no host call before protocol.Rules6.
func (c runContext) readTerms(drop uint64) (terms termsRecord) {
	if c.Rules < protocol.Rules6 {
		return terms
	}
	if value := c.Read(MakeTermsKey(drop)); len(value) > 0 {
		terms, _ = decodeRecord[termsRecord]("terms", value) // Only a forged state has an invalid record.
	}
	return terms
}

// readDropTerms is readTerms without a host call if drop, the record of dropID, shows that it has none.
func (c runContext) readDropTerms(dropID uint64, drop *Drop) Terms {
	if !drop.MayHaveTerms() {
		return Terms{}
	}
	return c.readTerms(dropID).Terms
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

// checkGift returns the code for a move without a sale of an item of drop. The operation calls declareTerms.
func (c runContext) checkGift(drop uint64) protocol.Code {
	terms := c.readTerms(drop)
	authority, hasAuthority := readPointer(terms.Authority)
	if !terms.SaleOnly || c.isSignedBy(protocol.MakeOptionalAccount(terms.creator)) ||
		c.isSignedBy(protocol.OptionalAccount{ID: authority, IsSet: hasAuthority}) {
		return protocol.CodeNone
	}
	return CodeSaleOnly
}

// readScope returns the scope of the terms of drop, the record of dropID. Only that of a raffle needs their key.
func (c runContext) readScope(dropID uint64, drop *Drop) TermsScope {
	if !drop.IsRaffle() {
		return drop.Scope
	}
	terms := c.readTerms(dropID)
	return terms.GetScope()
}
