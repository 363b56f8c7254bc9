package credit

import (
	"math/rand/v2"
	"testing"

	"github.com/remint/remint/internal/protocol"
)

func TestSpendingWithoutFeesIsBounded(t *testing.T) {
	const debtLimit, heightCount = 1000, 10 * debtHeights
	var balance Balance
	spent := 0
	for height := range uint64(heightCount) {
		for balance.CanSpend(height, 1, debtLimit) {
			balance.Add(height, -1)
			spent++
		}
	}
	if limit := debtLimit + debtLimit*heightCount/debtHeights; spent > limit || spent < limit*99/100 {
		t.Fatalf("spent=%d, expected almost %d", spent, limit)
	}
}

func TestSavingsFollowRecentFeesOnly(t *testing.T) {
	const refundPerHeight = 100
	var balance Balance
	for height := range uint64(10_000) {
		balance.Add(height, refundPerHeight)
	}
	if amount := balance.GetAmount(10_000); amount > refundPerHeight*savingsHeights || amount < refundPerHeight*(savingsHeights-1) {
		t.Errorf("amount=%f, expected the refunds of %d heights", amount, savingsHeights)
	}
	if amount := balance.GetAmount(11_000); amount >= 1 {
		t.Errorf("amount=%f after 1,000 idle heights, expected 0", amount)
	}
}

// An author would otherwise pay executors more than it charged the gateways.
func TestBatchCostsAtMostItsTransactions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		transactions, total := make([]protocol.RawTransaction, 1+random.IntN(protocol.MaxBatchTransactions)), 0
		maxBytes := 1 + random.IntN(protocol.MaxTransactionBytes)
		for index := range transactions {
			transactions[index] = make([]byte, random.IntN(maxBytes+1))
			total += GetTransactionCost(transactions[index])
		}
		if cost := GetBatchCost(new(protocol.NewBatch(0, 0, transactions).Header)); cost > max(total, GetMinBatchCost()) {
			t.Fatalf("GetBatchCost=%d for transactions that cost %d", cost, total)
		}
	}
}
