package client

import (
	"math"

	"github.com/remint/remint/internal/market"
)

// Operation is the action of a transaction. Each kind has a constructor with its name, except that SettleEntry returns
// an award or a refund.
type Operation = market.Operation

// OperationKind is the type of Operation.Kind. Its String method returns the operation's name.
type OperationKind = market.OperationKind

// DropTerms are the fixed properties of a drop.
type DropTerms struct {
	Supply uint64 `json:"supply"`
	Price  uint64 `json:"price"`
	// Limit bounds the purchases of one account, unless it is 0.
	Limit uint64 `json:"limit"`
	// RoyaltyBps is the creator's share of each resale, in units of 0.01%.
	RoyaltyBps uint64 `json:"royalty_bps"`
	// StartTimeMs is the Unix time from which the drop sells.
	StartTimeMs uint64 `json:"start_time_ms,omitempty"`
	Metadata    string `json:"metadata,omitempty"`
	// Cosigner, if not nil, is the account that must send or sponsor each purchase or entry.
	Cosigner *uint64 `json:"cosigner,omitempty"`
	// Terms need rules version 6. A buyer accepts them with Operation.WithAcceptedTerms.
	Terms
}

// CreateDrop creates a drop under the unused ID drop.
func CreateDrop(drop uint64, terms DropTerms) Operation {
	operation := Operation{
		Kind: market.CreateDrop, Drop: drop, Supply: terms.Supply, Price: terms.Price, Limit: terms.Limit,
		RoyaltyBps: terms.RoyaltyBps, StartTimeMs: terms.StartTimeMs, Metadata: []byte(terms.Metadata),
	}
	if terms.Cosigner != nil {
		operation.HasCosigner, operation.Cosigner = true, *terms.Cosigner
	}
	operation.SetTerms(terms.Terms)
	return operation
}

// AnyPrice is the only maxPrice of BuyDrop that rules version 1 accepts. Whoever creates a drop sets
// its price, so use AnyPrice only after a Read has shown the drop, whose terms never change.
const AnyPrice uint64 = math.MaxUint64

// BuyDrop mints the next item of drop, unless its price exceeds maxPrice. Receipt.Allocated is its serial.
func BuyDrop(drop, maxPrice uint64) Operation {
	if maxPrice == AnyPrice {
		return Operation{Kind: market.BuyDrop, Drop: drop}
	}
	return Operation{Kind: market.BuyDrop, Drop: drop, HasMaxPrice: true, MaxPrice: maxPrice}
}

// BuyDropFrom is a BuyDrop that fails with unknown_drop unless the account creator has created drop.
func BuyDropFrom(creator, drop, maxPrice uint64) Operation {
	return Operation{Kind: market.BuyDrop, Drop: drop, HasMaxPrice: true, MaxPrice: maxPrice, HasCreator: true, Creator: creator}
}
