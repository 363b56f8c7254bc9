package keytraffic

import (
	"math"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

var orderKinds = []market.OperationKind{
	market.MakeOffer, market.CreateAuction, market.PlaceBid, market.ListItem,
	market.AcceptOffer, market.CancelOffer, market.SettleAuction, market.BuyItem,
}

// generateOrderTransaction returns an order for item 0 or 1 of drop 0, an atomic transaction of such orders, or an operation
// on the limited keys of account 0 or 1.
func (g *Generator) generateOrderTransaction() protocol.RawTransaction {
	account, operation := g.drawOrder()
	switch key := drawElement(g.random, g.publicKeys[2:5]); g.random.IntN(12) {
	case 0:
		operation = market.Operation{Kind: market.RemoveKey, Key: key}
	case 1:
		operation = market.KeyLimits{
			Kinds: orderKinds, DailyLimit: drawElement(g.random, []uint64{40, contract.NoDailyLimit}),
			EndTimeMs: drawElement(g.random, []uint64{0, g.ledger.TimeMs + 400}),
		}.MakeOperation(key)
	case 2, 3:
		atomic := new(protocol.Atomic)
		for range 2 + g.random.IntN(2) {
			account, operation = g.drawOrder()
			atomic.Steps = append(atomic.Steps, protocol.Step{PartyIndex: g.addParty(atomic, account), Payload: operation.Encode()})
		}
		return g.signAtomic(atomic, false)
	}
	g.nonce++
	transaction := protocol.Transaction{ChainID: g.chainID, Account: account, Nonce: g.nonce, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
	signer := g.drawSigner(account, false)
	transaction.SetSenderKey(signer)
	return g.signTransaction(&transaction, signer)
}

func (g *Generator) drawOrder() (account uint64, operation market.Operation) {
	operation = market.Operation{
		Kind: drawElement(g.random, orderKinds), Serial: g.random.Uint64N(2), HasSerial: g.random.IntN(2) == 0, Buyer: g.random.Uint64N(2),
		Price: g.random.Uint64N(4), MaxPrice: 3, Amount: g.random.Uint64N(8), MinPrice: 1,
		EndTimeMs: g.ledger.TimeMs + 100*g.random.Uint64N(7), ExtensionMs: 200 * g.random.Uint64N(2),
	}
	switch operation.Kind {
	case market.CreateAuction, market.ListItem, market.AcceptOffer:
		return contract.GetCounter(g.ledger.Values[market.MakeItemKey(0, operation.Serial)]), operation
	}
	return g.random.Uint64N(2), operation
}
