package audit

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/contracttest"
	"github.com/remint/remint/internal/testing/keytraffic"
	"github.com/remint/remint/internal/tool/history"
)

func exportKeyTraffic(t *testing.T, seed uint64) (export []byte) {
	key, committee := client.NewPrivateKey([32]byte{}), &protocol.Committee{Genesis: protocol.Genesis{Parameters: protocol.GetDefaultParameters()}}
	genesis := &protocol.Committee{Genesis: committee.Genesis}
	committee.Parameters.Work, committee.Parameters.RulesVersion = 1, protocol.Rules3+protocol.RulesVersion(seed/16)
	trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{{PublicKey: key.Public(), Balance: devkeys.AccountBalance}}, 2), true)
	require.NoError(t, err)
	generator := keytraffic.NewGenerator(seed, committee.ChainID, contracttest.NewLedger(market.Application{}, trie, committee.Parameters), key)
	for height := uint64(1); height <= 50; height++ {
		header := protocol.BlockHeader{Height: height, TimeMs: 100 * height}
		transactions, outcomes := generator.GenerateChunk(header.TimeMs, 12)
		effects := protocol.ChunkEffects{Batches: []protocol.Batch{protocol.NewBatch(0, height, transactions)}, Outcomes: outcomes}
		block := &client.SealedBlock{Block: protocol.Block{Header: header}, Effects: []protocol.ChunkEffects{effects}}
		export = append(export, formatBlock(genesis, committee, block)...)
	}
	return export
}

func checkExport(t *testing.T, accountCount uint64, export []byte) *history.Report {
	path := filepath.Join(t.TempDir(), "export.jsonl")
	require.NoError(t, os.WriteFile(path, export, 0o600))
	report, err := history.Check(
		history.Genesis{AccountCount: accountCount, RulesVersion: uint64(protocol.LatestRules), Fee: 1},
		[]string{path}, nil,
	)
	require.NoError(t, err)
	return report
}

func TestKeyTrafficMatchesTheModel(t *testing.T) {
	var exports [][]byte
	for seed := range uint64(80) {
		exports = append(exports, exportKeyTraffic(t, seed))
		report := checkExport(t, 2, exports[seed])
		require.Zero(t, report.ViolationCount, "seed=%d: %+v", seed, report)
	}
	require.Regexp(t, `"op":"open_account".*"code":"key_exists"`, string(slices.Concat(exports[64:]...)))
	for _, code := range slices.Concat(keytraffic.Codes, keytraffic.Rules4Codes) {
		outcome := []byte(`"status":"` + string(code.Status()) + `","code":"` + market.GetCodeName(code) + `"`)
		isDetected := slices.ContainsFunc(exports, func(export []byte) bool {
			return checkExport(t, 2, bytes.ReplaceAll(export, outcome, []byte(`"status":"ok"`))).ViolationCount > 0
		})
		require.True(t, isDetected, "no export has %s, or the model accepts a success in its place", outcome)
	}
}
