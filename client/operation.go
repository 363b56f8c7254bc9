package client

import (
	"math"

	"github.com/remint/remint/internal/market"
)

// Operation is the action of a transaction. The functions below construct each kind.
type Operation = market.Operation

// Transfer moves amount to the account to.
func Transfer(to, amount uint64) Operation {
	return Operation{Kind: market.Transfer, To: to, Amount: amount}
}

// CreateAccount creates an account with key. Receipt.Allocated is its ID.
func CreateAccount(key PublicKey) Operation {
	return Operation{Kind: market.CreateAccount, PublicKey: key}
}

// RotateKey replaces the key of the signing account.
func RotateKey(key PublicKey) Operation { return Operation{Kind: market.RotateKey, PublicKey: key} }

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
	return operation
}

// PauseDrop suspends the purchases of the sender's drop. Resales continue. A raffle cannot be paused.
func PauseDrop(drop uint64) Operation { return Operation{Kind: market.PauseDrop, Drop: drop} }

// ResumeDrop undoes PauseDrop.
func ResumeDrop(drop uint64) Operation { return Operation{Kind: market.ResumeDrop, Drop: drop} }

// EndDrop is a PauseDrop for good. It cancels a raffle that is not closed yet, so that every entry can be refunded.
// Any account can cancel a raffle that is still undrawn 30 days after its end time.
func EndDrop(drop uint64) Operation { return Operation{Kind: market.EndDrop, Drop: drop} }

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

// ListItem offers an item for price, or changes its price.
func ListItem(drop, serial, price uint64) Operation {
	return Operation{Kind: market.ListItem, Drop: drop, Serial: serial, Price: price}
}

// CancelListing withdraws the offer of an item.
func CancelListing(drop, serial uint64) Operation {
	return Operation{Kind: market.CancelListing, Drop: drop, Serial: serial}
}

// BuyItem buys a listed item, unless its price exceeds maxPrice.
func BuyItem(drop, serial, maxPrice uint64) Operation {
	return Operation{Kind: market.BuyItem, Drop: drop, Serial: serial, MaxPrice: maxPrice}
}

// TransferItem gives an item to the account to.
func TransferItem(drop, serial, to uint64) Operation {
	return Operation{Kind: market.TransferItem, Drop: drop, Serial: serial, To: to}
}
