package execution_test

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Each faulty author in turn offers transactions that are never ordered, until one of its batches is shed.
func TestFaultyAuthorsLeaveSpeculationCapacity(t *testing.T) {
	const authorCount, faultBound = 280, 93
	s := &scenario{committee: newCommittee(protocol.GetDefaultParameters()), accountCount: 100, balance: 1000}
	s.committee.Collectors = make([]protocol.Member, authorCount)
	c, nonce := newCluster(t, s, 1, 8), uint64(0)
	offerBatch := func(author int) (isShed bool) {
		transactions := make([]protocol.RawTransaction, protocol.MaxBatchTransactions)
		for index := range transactions {
			nonce++
			transactions[index] = wire.Encode(&protocol.Transaction{
				ChainID: s.committee.ChainID, Account: 1 << 40, Nonce: nonce, ExpiryMs: 2 * startTimeMs, Payload: market.Operation{Kind: market.Transfer}.Encode(),
			})
		}
		shedCount := getMetric(t, c.executor.Metrics(), "remint_execution_shed_transactions_total")
		c.engine.Speculate(new(protocol.NewBatch(author, 100, transactions)))
		c.world.RunFor(3 * time.Millisecond)
		return getMetric(t, c.executor.Metrics(), "remint_execution_shed_transactions_total") > shedCount
	}
	for author := range faultBound + 1 {
		if offerBatch(author) {
			t.Fatalf("the first batch of author %d was shed after %d transactions, expected capacity", author, nonce)
		}
		for isShed := false; !isShed; {
			isShed = offerBatch(author)
		}
	}
}
