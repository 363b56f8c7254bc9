package market

import (
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// termsOptions are the options of every operation that creates a drop. A raffle has no presaleOptions.
var (
	termsOptions   = []string{"cosigner", "royalty_payees", "sale_only", "min_royalty", "authority", "set"}
	presaleOptions = []string{"presale_price", "presale_start_time_ms"}
)

// GetTerms returns those with which o creates a drop.
func (o *Operation) GetTerms() Terms {
	return Terms{
		RoyaltyPayees: o.RoyaltyPayees, SaleOnly: o.SaleOnly, MinRoyalty: o.MinRoyalty, PresaleStartTimeMs: o.PresaleStartTimeMs,
		Authority: makePointer(o.Authority, o.HasAuthority), PresalePrice: makePointer(o.PresalePrice, o.HasPresalePrice),
		Set: makePointer(o.Set, o.HasSet),
	}
}

func makePointer(value uint64, isSet bool) *uint64 {
	if !isSet {
		return nil
	}
	return new(value)
}

// SetTerms is the inverse of GetTerms.
func (o *Operation) SetTerms(terms Terms) {
	o.RoyaltyPayees, o.SaleOnly, o.MinRoyalty = terms.RoyaltyPayees, terms.SaleOnly, terms.MinRoyalty
	o.PresaleStartTimeMs = terms.PresaleStartTimeMs
	o.Authority, o.HasAuthority = readPointer(terms.Authority)
	o.PresalePrice, o.HasPresalePrice = readPointer(terms.PresalePrice)
	o.Set, o.HasSet = readPointer(terms.Set)
}

func readPointer(pointer *uint64) (value uint64, isSet bool) {
	if pointer == nil {
		return 0, false
	}
	return *pointer, true
}

// WithAcceptedTerms returns the purchase or the step of a swap o with AcceptTerms. Use it after the buyer has seen the Terms of the drop.
func (o Operation) WithAcceptedTerms() Operation {
	o.AcceptTerms = true
	return o
}

// hasValidTerms reports whether the payees are distinct and share all of a royalty, and whether a presale lasts.
func (o *Operation) hasValidTerms() bool {
	var totalBps uint64
	for index, payee := range o.RoyaltyPayees {
		isRepeated := slices.ContainsFunc(o.RoyaltyPayees[:index], func(p RoyaltyPayee) bool { return p.Account == payee.Account })
		if index == MaxRoyaltyPayees || payee.Bps == 0 || payee.Bps > protocol.MaxBps || isRepeated {
			return false
		}
		totalBps += payee.Bps
	}
	isPresaleValid := o.HasPresalePrice && o.PresaleStartTimeMs < o.StartTimeMs || !o.HasPresalePrice && o.PresaleStartTimeMs == 0
	return isPresaleValid && (totalBps == 0 || totalBps == protocol.MaxBps)
}

func declareNewTerms(d *contract.Declaration, o *Operation) {
	declareDropTerms(d, o.Drop)
	if o.HasAuthority || len(o.RoyaltyPayees) > 0 {
		d.AddInput(MakeAccountCountKey(), contract.AccessDeferred)
	}
	if o.HasSet {
		d.AddInput(MakeSetKey(o.Set), contract.AccessWrite)
	}
}

// createTerms stores the terms of the new drop of o, if it has any, and sets the Scope of drop, its record.
func (c runContext) createTerms(o *Operation, drop *Drop) protocol.Code {
	terms := o.GetTerms()
	if terms.GetScope() == ScopeNone {
		return protocol.CodeNone
	}
	// Account IDs are consecutive, so one input shows that all of them exist.
	highestAccount := o.Authority
	for _, payee := range o.RoyaltyPayees {
		highestAccount = max(highestAccount, payee.Account)
	}
	if (o.HasAuthority || len(o.RoyaltyPayees) > 0) && c.Add(MakeAccountCountKey(), 0, highestAccount) {
		return CodeUnknownRecipient
	}
	if o.HasSet {
		if code := c.addToSet(o.Set, o.Drop); code != protocol.CodeNone {
			return code
		}
	}
	c.Write(MakeTermsKey(o.Drop), EncodeTerms(c.sender, terms))
	if !drop.IsRaffle() {
		drop.Scope = terms.GetScope()
	}
	return protocol.CodeNone
}
