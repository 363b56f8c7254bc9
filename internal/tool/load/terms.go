package load

import (
	"context"
	"slices"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
)

// termsAcceptor sets accept_terms in the purchases of a trace that omit it, where the drop needs it. A trace stands for
// players who have seen the drop. Every other purchase keeps the encoding of earlier rules.
type termsAcceptor struct {
	// readScope returns that of a drop in the ledger.
	readScope func(drop uint64) market.TermsScope
	// scopes has each drop that the trace has created or bought from so far.
	scopes map[uint64]market.TermsScope
}

// newTermsAcceptor reads each drop that the trace buys from without creating it, once. A failed read counts as no terms.
func newTermsAcceptor(ctx context.Context, config *Config) *termsAcceptor {
	readScope := func(drop uint64) market.TermsScope {
		ctx, cancel := context.WithTimeout(ctx, config.Timeout)
		defer cancel()
		answer, err := config.Client.Read(ctx, client.QueryDrop(drop))
		if err != nil || answer.Drop == nil {
			return market.ScopeNone
		}
		return answer.Drop.GetScope()
	}
	return &termsAcceptor{readScope, map[uint64]market.TermsScope{}}
}

var kindsWithAcceptance = slices.DeleteFunc(market.ListOperationKinds(), func(kind market.OperationKind) bool {
	values := market.ListAllValues(&market.Operation{Kind: kind})
	isGift := kind == market.TransferItem || kind == market.MintItem || kind == market.ForceTransfer // A trace has no atomic transaction.
	return isGift || !slices.ContainsFunc(values, func(value market.Value) bool { return value.Name == "accept_terms" })
})

// applyToOperation takes the operations of all shards in order. isStated is set if the line of o has accept_terms.
func (a *termsAcceptor) applyToOperation(o *market.Operation, isStated bool) {
	switch {
	case a == nil:
	case o.Kind == market.CreateDrop || o.Kind == market.CreateRaffle:
		terms := o.GetTerms()
		a.scopes[o.Drop] = max(a.scopes[o.Drop], terms.GetScope())
	case !isStated && slices.Contains(kindsWithAcceptance, o.Kind):
		scope, isKnown := a.scopes[o.Drop]
		if !isKnown {
			scope = a.readScope(o.Drop)
			a.scopes[o.Drop] = scope
		}
		o.AcceptTerms = scope >= market.ScopeOwners || scope == market.ScopeResales && o.Kind == market.BuyItem
	}
}
