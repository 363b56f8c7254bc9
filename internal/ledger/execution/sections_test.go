package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func newLongChunkScenario(rules p.RulesVersion) *scenario {
	return &scenario{accountCount: p.MaxChunkTransactions + 1, balance: 10_000, committee: newCommittee(p.Parameters{
		RulesVersion: rules, Work: 2, Fee: 1, ChunkTransactions: p.MaxBatchTransactions, CongestionLimit: 4,
	})}
}

func TestLongChunksKeepTheRateOfAContendedKey(t *testing.T) {
	for count, expected := range map[int]int{128: 4, 129: 8, 201: 8, 256: 8, 512: 16} {
		for _, rules := range []p.RulesVersion{p.Rules5, p.Rules6} {
			s := newLongChunkScenario(rules)
			var transfers []p.RawTransaction
			for index := range uint64(count) {
				transfers = append(transfers, s.signWithKey(1, index, 0, market.Operation{Kind: market.TransferItem, Serial: 1, To: 1}))
			}
			executedCount := 0
			for _, outcome := range executeAndVerify(t, newCluster(t, s, 1, 0), s.newReference(t), makeBlock(1, 90, transfers).useContentTrees()) {
				if outcome.Reason == p.CodeNone {
					executedCount++
				}
			}
			require.Equal(t, expected, executedCount, "count=%d rules=%d", count, rules)
		}
	}
}

// A released client takes the amounts of a resale from whatever its chunk has written to one of 128 keys.
func TestEachResaleHasItsOwnRecordAtTheReleasedKey(t *testing.T) {
	for _, test := range []struct {
		count                        int
		isCounted                    bool
		chunkCount, expectedExecuted int
	}{
		{128, true, 1, 128}, {129, true, 2, 129}, {256, true, 2, 256}, {500, true, 4, 500},
		{128, false, 1, 128}, {129, false, 1, 128}, {256, false, 1, 128}, {500, false, 2, 256},
	} {
		s := newLongChunkScenario(p.Rules6)
		s.accountCount = test.count + 1
		var listings, purchases []p.RawTransaction
		for seller := uint64(1); seller <= uint64(test.count); seller++ {
			listings = append(listings, s.signWithKey(seller, 0, 0, market.Operation{Kind: market.ListItem, Serial: seller, Price: seller}))
			purchases = append(purchases, s.signWithKey(seller-1, 1, 0, market.Operation{Kind: market.BuyItem, Serial: seller, MaxPrice: seller}))
		}
		c, reference, next := newCluster(t, s, 1, 0), s.newReference(t), makeBlock(2, 1, purchases)
		if test.isCounted {
			next.useContentTrees()
		}
		executeAndVerify(t, c, reference, makeBlock(1, 100, listings))
		output := c.executeBlock(t, next)
		verifyOutput(t, reference, next, output)
		require.Len(t, output.Executed.Effects, test.chunkCount, "%+v", test)
		executedCount := 0
		for _, effects := range output.Executed.Effects {
			for _, outcome := range effects.Outcomes[min(p.MaxChunkLogRecords, len(effects.Outcomes)):] {
				require.Equal(t, p.CodeCongested, outcome.Reason)
			}
			for _, event := range market.AppendEvents(nil, &effects) {
				require.Equal(t, p.Outcome{Allocated: uint64(2*executedCount + 1)}, event.Outcome)
				key, _ := event.LocateAmounts()
				require.Equal(t, contract.MakeKey(contract.TableGlobal, 0, 4, uint64(executedCount%128)), key)
				writeIndex, isWritten := p.SearchWrites(effects.Writes, key)
				require.True(t, isWritten)
				require.NoError(t, event.ApplyAmounts(effects.Writes[writeIndex].Value))
				require.Equal(t, [2]uint64{event.Account, event.Operation.MaxPrice}, [2]uint64{event.Sale.Buyer, event.Sale.Price})
				var fields [9]uint64
				require.NoError(t, wire.Decode(effects.Writes[writeIndex].Value, wire.Func(func(c *wire.Codec) {
					for index := range fields {
						wire.Uint(c, &fields[index])
					}
				})))
				require.Equal(t, []uint64{event.Account, event.Account + 1, event.Operation.MaxPrice}, fields[:3])
				executedCount++
			}
		}
		require.Equal(t, test.expectedExecuted, executedCount, "%+v", test)
	}
}
