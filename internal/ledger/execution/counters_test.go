package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/droptraffic"
)

// requireItemCounts compares the ItemCount of every account with the items in values.
func requireItemCounts(t *testing.T, values map[state.Key][]byte) {
	expected, actual := map[uint64]int64{}, map[uint64]int64{}
	for key, value := range values {
		if _, _, isItem := market.ParseItemKey(key); isItem && market.HasItem(value) {
			owner, _ := market.FindItemOwner(value)
			expected[owner]++
		}
		if account, isCounters := market.ParseAccountCountersKey(key); isCounters && market.DecodeCounters(value).ItemCount != 0 {
			actual[account] = market.DecodeCounters(value).ItemCount
		}
	}
	require.Equal(t, expected, actual)
}

// Items are minted and traded on both sides of the migration's cursor, in blocks of several chunks.
func TestMigrationCountsEveryItemWhileTheyAreTraded(t *testing.T) {
	const activationHeight, accountCount = 20, 700
	for seed := range uint64(3) {
		s := &scenario{accountCount: accountCount, balance: devkeys.AccountBalance, committee: droptraffic.NewCommittee()}
		s.committee.Parameters.RulesVersion = p.Rules5
		reference, trie := s.newReference(t), buildGenesis(t, accountCount, s.balance)
		generator, parent := droptraffic.NewGenerator(seed, reference.ledger.Values), &p.ResultHeader{TimeMs: startTimeMs}
		migratingBlockCount := 0
		for height := uint64(1); height <= 2*activationHeight; height++ {
			if height == activationHeight {
				s.committee = makeUpgradedCommittee(droptraffic.NewCommittee())
				reference.ledger.Parameters = s.committee.Parameters
			}
			block, batches := generator.GenerateBlock(s.committee, parent, keys[0])
			for _, owner := range []uint64{height + 9, accountCount - height} {
				gift := market.Operation{Kind: market.TransferItem, Serial: owner, To: accountCount / 2}
				transaction := p.Transaction{Account: owner, ExpiryMs: 2 * startTimeMs, Payload: gift.Encode()}
				batches = append(batches, p.NewBatch(0, height, []p.RawTransaction{transaction.Sign(keys[0])}))
				block.Payload.Batches = append(block.Payload.Batches, batches[len(batches)-1].Header)
			}
			output := execution.ExecuteBlock(market.Application{}, s.committee, trie, parent, block, nil, batches)
			reference.checkOutput(t, testBlock{block, batches}, output)
			parent = &output.Executed.Result.Header
			for index, chunk := range output.Executed.Result.Chunks {
				_, err := execution.VerifyChunk(market.Application{}, s.committee, parent, &chunk, output.ChunkData[index])
				require.NoError(t, err, "height=%d chunk=%d", height, index)
			}
			status, err := market.DecodeCounterStatus(reference.ledger.Values[market.MakeCounterStatusKey()])
			require.NoError(t, err)
			require.Equal(t, height >= activationHeight, status.FirstHeight == activationHeight, "height=%d", height)
			if status.HasItemCounts {
				requireItemCounts(t, reference.ledger.Values)
			} else if height >= activationHeight {
				migratingBlockCount++
			}
		}
		require.Greater(t, migratingBlockCount, 2)
		require.Less(t, migratingBlockCount, activationHeight)
	}
}
