package execution_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
)

// A congested skip returns its credit, which assumes that its chunk has paid CongestionLimit fees.
func TestCongestionOfAtomicTransactionsCostsAChainOfFees(t *testing.T) {
	const congestionLimit = 4
	s := newAtomicScenario(1000, p.MaxBatchTransactions, congestionLimit)
	s.committee.Parameters.RulesVersion = p.LatestRules
	listing := market.Operation{Kind: market.ListItem, Price: 1}
	transactions := s.signAtomic(0, listing)
	for nonce := uint64(1); len(transactions)+congestionLimit <= p.MaxBatchTransactions; nonce++ {
		transactions = append(transactions, s.signAtomic(nonce, slices.Repeat([]market.Operation{listing}, congestionLimit)...)...)
	}
	outcomes := executeAndVerify(t, newCluster(t, s, 1, 0), s.newReference(t), makeBlock(1, len(transactions), transactions))
	feeCount, congestedSlotCount := 0, 0
	for index, transaction := range transactions {
		if code := outcomes[index].Reason; code == p.CodeCongested {
			congestedSlotCount += transaction.CountOperations()
		} else if code.Status() != p.StatusSkipped {
			feeCount += transaction.CountOperations()
		}
	}
	require.Equal(t, len(transactions), feeCount+congestedSlotCount)
	require.Positive(t, congestedSlotCount)
	require.GreaterOrEqual(t, feeCount, congestionLimit)
}
