package audit

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"regexp"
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

// formatBlock returns the lines of block without sales, so block may lack its writes.
func formatBlock(genesis, committee *protocol.Committee, block *client.SealedBlock) []byte {
	return formatLines(genesis, committee, block, make([][]market.Event, len(block.Effects)))
}

// exportOrderTraffic executes orders with limited keys and atomic transactions. It also returns reads of all counters.
func exportOrderTraffic(t *testing.T, seed uint64) (export, reads []byte) {
	key, committee := client.NewPrivateKey([32]byte{}), droptraffic.NewCommittee()
	committee.Parameters.ChunkTransactions, committee.Parameters.CongestionLimit = protocol.MaxBatchTransactions, 64
	trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{{PublicKey: key.Public(), Balance: devkeys.AccountBalance}}, droptraffic.AccountCount), true)
	require.NoError(t, err)
	ledger := contracttest.NewLedger(market.Application{}, trie, committee.Parameters)
	generator, parent := keytraffic.NewGenerator(seed, committee.ChainID, ledger, key), &protocol.ResultHeader{StateRoot: trie.Root()}
	drops := &dropRecords{read: func(key state.Key, _ uint64) ([]byte, error) { return ledger.Values[key], nil }}
	generator.OrderShare = 1
	for height := uint64(1); height <= 60; height++ {
		block := &client.SealedBlock{Block: protocol.Block{Header: protocol.BlockHeader{Height: height, TimeMs: 100 * height}}}
		var padded []protocol.RawTransaction
		transactions, _ := generator.GenerateChunk(block.Block.Header.TimeMs, 8)
		for _, transaction := range transactions {
			padded = protocol.AppendWithPadding(padded, transaction)
		}
		batch := protocol.NewBatch(0, math.MaxUint32, padded)
		block.Block.Payload.Batches = []protocol.BatchHeader{batch.Header}
		output := execution.ExecuteBlock(market.Application{}, committee, trie, parent, &block.Block, nil, []protocol.Batch{batch})
		parent, block.Effects = &output.Executed.Result.Header, output.Executed.Effects
		_, err := execution.VerifyChunk(market.Application{}, committee, parent, &output.Executed.Result.Chunks[0], output.ChunkData[0])
		require.NoError(t, err)
		require.NoError(t, droptraffic.CheckConservation(ledger.Values, committee.Parameters.GenesisSupply))
		events, err := drops.listEvents(block)
		require.NoError(t, err)
		export, reads = append(export, formatLines(committee, committee, block, events)...), appendCounterReads(reads, trie, height, map[int]bool{})
	}
	return export, reads
}

func TestOrdersMatchTheModel(t *testing.T) {
	paths := []string{filepath.Join(t.TempDir(), "export.jsonl"), filepath.Join(t.TempDir(), "reads.jsonl")}
	checkHistory := func(export, reads []byte) *history.Report {
		require.NoError(t, os.WriteFile(paths[0], export, 0o600))
		require.NoError(t, os.WriteFile(paths[1], reads, 0o600))
		genesis := history.Genesis{AccountCount: droptraffic.AccountCount, RulesVersion: uint64(protocol.LatestRules), Fee: 1}
		report, err := history.Check(genesis, paths[:1], paths[1:])
		require.NoError(t, err)
		return report
	}
	var all, export, reads []byte
	for seed := range uint64(24) {
		export, reads = exportOrderTraffic(t, seed)
		report := checkHistory(export, reads)
		require.Zero(t, report.ViolationCount, "seed=%d: %+v", seed, report)
		all = append(all, export...)
	}
	require.NotZero(t, checkHistory(bytes.ReplaceAll(export, []byte(`"seller":`), []byte(`"seller":1`)), reads).ViolationCount)
	for code := market.CodeInAuction; code <= market.CodeAuctionReplaced; code++ {
		if code <= market.CodeAuctionClosed || code >= market.CodeAuctionOpen {
			require.True(t, bytes.Contains(all, []byte(market.GetCodeName(code))), "no seed produced code %s", market.GetCodeName(code))
		}
	}
	for _, kind := range []market.OperationKind{market.AcceptOffer, market.SettleAuction, market.BuyItem} {
		require.True(t, regexp.MustCompile(`"sale":\{[^}]*\},"id":[^{]*"op":"`+kind.String()).Match(all), "no %s has a sale", kind)
	}
	require.False(t, regexp.MustCompile(`"sale":\{[^}]*\},"id":[^{\n]*"op":"(make_offer|cancel_offer|place_bid)`).Match(all))
}
