package keytraffic

import (
	"math"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

var listingKinds = []market.OperationKind{
	market.ListItem, market.ListItem, market.ListItem, market.ListItem, market.BuyItem, market.BuyItem, market.CancelListing,
	market.TransferItem, market.AddLimitedKey, market.AddLimitedKey, market.RemoveKey,
}

// generateListingTransaction returns an operation on item 0 or 1 of drop 0, or on the limited keys of its owner.
func (g *Generator) generateListingTransaction() protocol.RawTransaction {
	operation := market.Operation{
		Kind: drawElement(g.random, listingKinds), Serial: g.random.Uint64N(2), Price: 1, MaxPrice: g.random.Uint64N(2), To: g.random.Uint64N(2),
	}
	account := contract.GetCounter(g.ledger.Values[market.MakeItemKey(0, operation.Serial)])
	switch key := drawElement(g.random, g.publicKeys[2:5]); operation.Kind {
	case market.BuyItem:
		account = operation.To
	case market.RemoveKey:
		operation.Key = key
	case market.AddLimitedKey:
		operation = market.KeyLimits{
			Kinds:      market.OperationKinds{drawElement(g.random, listingKinds[:5])},
			DailyLimit: contract.NoDailyLimit, EndTimeMs: drawElement(g.random, []uint64{0, g.ledger.TimeMs + 300}),
		}.MakeOperation(key)
	}
	g.nonce++
	transaction := protocol.Transaction{ChainID: g.chainID, Account: account, Nonce: g.nonce, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
	signer := g.drawSigner(account, false)
	transaction.SetSenderKey(signer)
	return g.signTransaction(&transaction, signer)
}
