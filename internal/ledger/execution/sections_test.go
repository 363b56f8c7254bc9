package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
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

// decodeAsReleased returns the buyer and the price that a client of the release d3b75baa takes from the record of the resale
// with number. It reports an event without amounts unless isKnown, and rejects a gateway that proves another key.
func decodeAsReleased(t *testing.T, number uint64, provenKey state.Key, value []byte) (_ [2]uint64, isKnown bool) {
	require.Equal(t, contract.MakeKey(contract.TableGlobal, 0, 4, number/2%128), provenKey, "number=%d", number)
	var fields [9]uint64
	c := wire.MakeDecoder(value)
	for index := range fields {
		wire.Uint(&c, &fields[index])
	}
	return [2]uint64{fields[0], fields[2]}, c.FinishDecoding() == nil
}

func TestEachResaleOfALongChunkHasItsOwnRecord(t *testing.T) {
	for _, count := range []int{128, 200, p.MaxChunkTransactions} {
		checkResaleRecords(t, count)
	}
}

func checkResaleRecords(t *testing.T, count int) {
	s := newLongChunkScenario(p.Rules6)
	var listings, purchases []p.RawTransaction
	for seller := uint64(1); seller <= uint64(count); seller++ {
		listings = append(listings, s.signWithKey(seller, 0, 0, market.Operation{Kind: market.ListItem, Serial: seller, Price: seller}))
		purchases = append(purchases, s.signWithKey(seller-1, 1, 0, market.Operation{Kind: market.BuyItem, Serial: seller, MaxPrice: seller}))
	}
	c, reference, next := newCluster(t, s, 1, 0), s.newReference(t), makeBlock(2, 1, purchases)
	executeAndVerify(t, c, reference, makeBlock(1, 100, listings))
	output := c.executeBlock(t, next)
	verifyOutput(t, reference, next, output)
	require.Len(t, output.Executed.Effects, 1)
	effects := &output.Executed.Effects[0]
	events := market.AppendEvents(nil, effects)
	require.Len(t, events, count)
	for index, event := range events {
		require.Equal(t, p.Outcome{Allocated: uint64(2*index + 1 + index/128*contract.OverflowIndex)}, event.Outcome)
		key, _ := event.LocateAmounts()
		writeIndex, isWritten := p.SearchWrites(effects.Writes, key)
		require.True(t, isWritten)
		require.NoError(t, event.ApplyAmounts(effects.Writes[writeIndex].Value))
		require.Equal(t, [2]uint64{uint64(index), uint64(index + 1)}, [2]uint64{event.Sale.Buyer, event.Sale.Price})

		released, isKnown := decodeAsReleased(t, event.Outcome.Allocated, key, effects.Writes[writeIndex].Value)
		require.Equal(t, index%128+128 >= count, isKnown, "only a key with one record is known, at index=%d", index)
		require.True(t, !isKnown || released == [2]uint64{event.Sale.Buyer, event.Sale.Price})
	}
}
