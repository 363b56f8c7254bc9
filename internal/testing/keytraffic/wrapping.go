package keytraffic

import (
	"math"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// generateWrappedTransaction returns one result of DrawOperation, or an atomic transaction of several, often with a sponsor.
func (g *Generator) generateWrappedTransaction() protocol.RawTransaction {
	if g.random.IntN(4) == 0 {
		atomic := new(protocol.Atomic)
		for range 2 + g.random.IntN(2) {
			account, operation := g.DrawOperation(g.ledger.TimeMs)
			atomic.Steps = append(atomic.Steps, protocol.Step{PartyIndex: g.addParty(atomic, account), Payload: operation.Encode()})
			if market.GetDefinition(operation.Kind).IsCostly {
				return g.generateWrappedTransaction() // It must be alone in its transaction.
			}
		}
		return g.signAtomic(atomic, false)
	}
	g.nonce++
	account, operation := g.DrawOperation(g.ledger.TimeMs)
	transaction := protocol.Transaction{ChainID: g.chainID, Account: account, Nonce: g.nonce, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
	if g.nonce%3 == 0 {
		transaction.Nonce, transaction.HasExpiringNonce = contract.MinConditionalNonce+g.nonce, true
	}
	signer := g.drawSigner(account, false)
	transaction.SetSenderKey(signer)
	g.drawSponsor(&transaction)
	return g.signTransaction(&transaction, signer)
}
