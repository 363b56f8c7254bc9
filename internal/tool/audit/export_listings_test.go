package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/contracttest"
	"github.com/remint/remint/internal/testing/keytraffic"
	"github.com/remint/remint/internal/tool/history"
)

// listingRun is an export with a read of both items at each height. Each odd height is empty.
type listingRun struct {
	export, reads []byte
	// staleReads has the prices of the items' records, which ignore the ends of their listings.
	staleReads []byte
}

func (r *listingRun) addReads(t *testing.T, ledger *contracttest.Ledger, height, timeMs uint64) {
	for serial := range uint64(2) {
		appendRead := func(reads []byte, item market.Item) []byte {
			value := client.Item{Owner: item.Owner}
			if item.Listed {
				value.Price = &item.Price
			}
			text, err := json.Marshal(value)
			require.NoError(t, err)
			return fmt.Appendf(reads, `{"op":"get_item","drop":0,"serial":%d,"height":%d,"value":%s}`+"\n", serial, height, text)
		}
		key := market.MakeItemKey(0, serial)
		item, err := market.ReadItemState(func(key state.Key) []byte { return ledger.Values[key] }, key, ledger.Values[key])
		require.NoError(t, err)
		record, err := market.DecodeItem(ledger.Values[key])
		require.NoError(t, err)
		r.reads, r.staleReads = appendRead(r.reads, item.ApplyTime(timeMs).Item), appendRead(r.staleReads, record)
	}
}

// runListingTraffic activates protocol.Rules6 at a height that depends on seed.
func runListingTraffic(t *testing.T, seed uint64) (run listingRun) {
	key, committee := client.NewPrivateKey([32]byte{}), &protocol.Committee{Genesis: protocol.Genesis{Parameters: protocol.GetDefaultParameters()}}
	committee.Parameters.Work, committee.Parameters.RulesVersion = 1, protocol.Rules5
	genesis := &protocol.Committee{Genesis: committee.Genesis}
	trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{{PublicKey: key.Public(), Balance: devkeys.AccountBalance}}, 2), true)
	require.NoError(t, err)
	ledger := contracttest.NewLedger(market.Application{}, trie, committee.Parameters)
	generator := keytraffic.NewGenerator(seed, committee.ChainID, ledger, key)
	generator.ListingShare = 0.8
	for height := uint64(2); height <= 100; height += 2 {
		if height > seed%40 {
			committee.Parameters.RulesVersion, ledger.Parameters.RulesVersion = protocol.Rules6, protocol.Rules6
		}
		header := protocol.BlockHeader{Height: height, TimeMs: 50 * height}
		transactions, outcomes := generator.GenerateChunk(header.TimeMs, 1+int(seed%6))
		effects := protocol.ChunkEffects{Batches: []protocol.Batch{protocol.NewBatch(0, height, transactions)}, Outcomes: outcomes}
		block := &client.SealedBlock{Block: protocol.Block{Header: header}, Effects: []protocol.ChunkEffects{effects}}
		run.export = append(run.export, formatBlock(genesis, committee, block)...)
		run.addReads(t, ledger, height, header.TimeMs)
		run.addReads(t, ledger, height+1, header.TimeMs+100*(seed%2))
	}
	return run
}

func TestEndsOfListingsMatchTheModel(t *testing.T) {
	directory := t.TempDir()
	countViolations := func(export, reads []byte) (int, *history.Report) {
		paths := []string{filepath.Join(directory, "export.jsonl"), filepath.Join(directory, "reads.jsonl")}
		require.NoError(t, os.WriteFile(paths[0], export, 0o600))
		require.NoError(t, os.WriteFile(paths[1], reads, 0o600))
		report, err := history.Check(history.Genesis{AccountCount: 2, RulesVersion: uint64(protocol.Rules5), Fee: 1}, paths[:1], paths[1:])
		require.NoError(t, err)
		return report.ViolationCount, report
	}
	endedCount := 0
	for seed := range uint64(120) {
		run := runListingTraffic(t, seed)
		count, report := countViolations(run.export, run.reads)
		require.Zero(t, count, "seed=%d: %+v", seed, report)
		if count, _ = countViolations(run.export, run.staleReads); count > 0 {
			require.False(t, bytes.Equal(run.reads, run.staleReads))
			endedCount++
		}
	}
	require.Greater(t, endedCount, 60, "the model finds the ignored end of a listing in too few seeds")
}
