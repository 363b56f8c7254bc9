package market_test

import (
	"testing"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// BenchmarkPurchase times what nodes and clients do with the operation of the drop workload.
func BenchmarkPurchase(b *testing.B) {
	operation := market.Operation{Kind: market.BuyDrop, Drop: 1000, HasMaxPrice: true, MaxPrice: 10}
	transaction := &protocol.Transaction{Account: 7, Payload: operation.Encode()}
	declaration, buffer := new(contract.Declaration), make([]byte, 0, 128)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"decode", func() { operation = market.DecodeOperation(transaction.Payload) }},
		{"declare", func() {
			*declaration = contract.Declaration{}
			market.Application{}.DeclareOperation(transaction, declaration)
		}},
		{"encode", func() { transaction.Payload = operation.Encode() }},
		{"validate", func() { _ = operation.Validate() }},
		{"json", func() { buffer = operation.AppendJSONFields(buffer[:0]) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step.run()
			}
		})
	}
}
