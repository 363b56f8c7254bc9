package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/contracttest"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/testing/keytraffic"
	"github.com/remint/remint/internal/tool/history"
)

// appendCounterReads appends a read of the counters of every account and item of trie, and adds their roles to seenRoles.
func appendCounterReads(reads []byte, trie *state.Trie, height uint64, seenRoles map[int]bool) []byte {
	accountCount := contract.GetCounter(trie.Get(market.MakeAccountCountKey()).Value)
	for account := range accountCount {
		events := market.DecodeCounters(trie.Get(market.MakeAccountCountersKey(account)).Value).Events
		reads = fmt.Appendf(reads, `{"op":"get_counters","account":%d,"height":%d,"value":{"events":{"party":%d,"earner":%d,"sponsor":%d,"earner_and_sponsor":%d}}}`+"\n",
			account, height, events[market.RoleParty], events[market.RoleEarner], events[market.RoleSponsor], events[market.RoleEarner|market.RoleSponsor])
		for role, count := range events {
			seenRoles[role] = seenRoles[role] || count > 0
		}
	}
	trie.Scan(market.MakeDropKey(0), func(entry state.Entry) bool {
		if drop, serial, isItem := market.ParseItemKey(entry.Key); isItem {
			counters := market.DecodeCounters(trie.Get(market.MakeItemCountersKey(market.ItemID{Drop: drop, Serial: serial})).Value)
			reads = fmt.Appendf(reads, `{"op":"get_item_counters","drop":%d,"serial":%d,"height":%d,"value":{"events":{"party":%d}}}`+"\n",
				drop, serial, height, counters.Events[market.RoleParty])
		}
		return true
	})
	return reads
}

// Even seeds have drops, raffles and issuance, and odd ones atomic transactions, new accounts and limited keys.
func TestCountersMatchTheModel(t *testing.T) {
	key, seenRoles := client.NewPrivateKey([32]byte{}), map[int]bool{}
	for seed := range uint64(16) {
		committee, parent := droptraffic.NewCommittee(), &protocol.ResultHeader{}
		committee.Parameters.ChunkTransactions, committee.Parameters.CongestionLimit = protocol.MaxBatchTransactions, 64
		trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{{PublicKey: key.Public(), Balance: devkeys.AccountBalance}}, droptraffic.AccountCount), true)
		require.NoError(t, err)
		ledger := contracttest.NewLedger(market.Application{}, trie, committee.Parameters)
		drops, keys := droptraffic.NewGenerator(seed, map[state.Key][]byte{}), keytraffic.NewGenerator(seed, committee.ChainID, ledger, key)
		keys.ListingShare = 0.4
		var export, reads []byte
		for range 40 {
			block, batches := drops.GenerateBlock(committee, parent, key)
			if seed%2 == 1 {
				var padded []protocol.RawTransaction
				transactions, _ := keys.GenerateChunk(block.Header.TimeMs, 8)
				for _, transaction := range transactions {
					padded = protocol.AppendWithPadding(padded, transaction)
				}
				batches = []protocol.Batch{protocol.NewBatch(0, block.Header.Height, padded)}
				block.Payload.Batches = []protocol.BatchHeader{batches[0].Header}
			}
			executed := execution.ExecuteBlock(market.Application{}, committee, trie, parent, block, nil, batches).Executed
			for _, effects := range executed.Effects {
				for _, write := range effects.Writes {
					drops.Values[write.Key] = write.Value
				}
			}
			parent = &executed.Result.Header
			export = append(export, formatBlock(committee, committee, &client.SealedBlock{Block: *block, Effects: executed.Effects})...)
			reads = appendCounterReads(reads, trie, parent.Height, seenRoles)
		}
		paths := []string{filepath.Join(t.TempDir(), "export.jsonl"), filepath.Join(t.TempDir(), "reads.jsonl")}
		require.NoError(t, os.WriteFile(paths[0], export, 0o600))
		require.NoError(t, os.WriteFile(paths[1], reads, 0o600))
		genesis := history.Genesis{AccountCount: droptraffic.AccountCount, RulesVersion: uint64(protocol.LatestRules), Fee: committee.Parameters.Fee}
		report, err := history.Check(genesis, paths[:1], paths[1:])
		require.NoError(t, err)
		require.Zero(t, report.ViolationCount, "seed=%d: %+v", seed, report)
		require.Greater(t, report.ReadCount, 300)
	}
	require.Equal(t, map[int]bool{0: true, 1: true, 2: true, 3: true}, seenRoles)
}
