package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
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

// exportTermsTraffic executes operations on drops with terms, with sponsors and in atomic transactions. The issuer may hold
// funds in the first two thirds of the heights. It also returns reads of all counters and balances.
func exportTermsTraffic(t *testing.T, seed uint64) (export, reads []byte) {
	return exportWrappedTraffic(t, seed, (*droptraffic.Generator).DrawTermsOperation)
}

// exportWrappedTraffic is exportTermsTraffic for the operations of draw.
func exportWrappedTraffic(t *testing.T, seed uint64, draw func(*droptraffic.Generator, uint64) (uint64, market.Operation)) (export, reads []byte) {
	const heightCount = 90
	key, committee := client.NewPrivateKey([32]byte{}), droptraffic.NewCommittee()
	committee.Parameters.ChunkTransactions, committee.Parameters.CongestionLimit = protocol.MaxBatchTransactions, 64
	trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{{PublicKey: key.Public(), Balance: devkeys.AccountBalance}}, droptraffic.AccountCount), true)
	require.NoError(t, err)
	ledger := contracttest.NewLedger(market.Application{}, trie, committee.Parameters)
	generator, parent := keytraffic.NewGenerator(seed, committee.ChainID, ledger, key), &protocol.ResultHeader{StateRoot: trie.Root()}
	source := droptraffic.NewGenerator(seed, ledger.Values)
	ledger.Committee = committee
	generator.DrawOperation = func(timeMs uint64) (uint64, market.Operation) { return draw(source, timeMs) }
	drops := &dropRecords{read: func(key state.Key, _ uint64) ([]byte, error) { return ledger.Values[key], nil }}
	for height := uint64(1); height <= heightCount; height++ {
		committee.Parameters.IssuerMayHold = height <= heightCount*2/3
		ledger.Parameters.IssuerMayHold = committee.Parameters.IssuerMayHold
		block := &client.SealedBlock{Block: protocol.Block{Header: protocol.BlockHeader{Height: height, TimeMs: 100 * height}}}
		ledger.Height, source.Seals[parent.Height] = height, droptraffic.SealResult(committee, parent)
		var padded []protocol.RawTransaction
		transactions, _ := generator.GenerateChunk(block.Block.Header.TimeMs, 8)
		ledger.FinishChunk()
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
		for account := range uint64(droptraffic.AccountCount) {
			reads = fmt.Appendf(reads, `{"op":"get_account","account":%d,"height":%d,"value":{"balance":%d}}`+"\n",
				account, height, contract.GetCounter(trie.Get(contract.MakeAccountKey(account)).Value))
		}
	}
	return export, reads
}

// requirePaidMoves requires that each successful operation which moved a sale-only item paid its least royalty, or was
// signed by its creator or its authority. It returns the number of moves, and uses neither the rules nor the model.
func requirePaidMoves(t *testing.T, export []byte) (moveCount int) {
	creations := map[uint64]history.Operation{}
	for line := range bytes.Lines(export) {
		var record history.Record
		require.NoError(t, json.Unmarshal(line, &record))
		if record.Status != "ok" {
			continue
		}
		for _, step := range append(record.Operations, &record) {
			creation := creations[step.Drop]
			isSignedBy := func(account uint64) bool {
				return step.Account == account || record.Sponsor.IsSet && record.Sponsor.Value == account
			}
			switch isByAuthority := creation.Authority.IsSet && isSignedBy(creation.Authority.Value); {
			case step.Op == "create_drop" || step.Op == "create_raffle":
				creations[step.Drop] = step.Operation
			case !creation.SaleOnly:
			case step.Op == "transfer_item" || step.Op == "force_transfer":
				moveCount++
				require.True(t, isByAuthority || step.Op == "transfer_item" && isSignedBy(creation.Account), "%s", line)
			case step.Op == "buy_item" || step.Op == "accept_offer" || step.Op == "settle_auction" && step.Sale != nil:
				moveCount++
				require.True(t, step.Sale.Price > 0 && step.Sale.Royalty >= creation.MinRoyalty, "%s", line)
			}
		}
	}
	return moveCount
}

func TestTermsMatchTheModel(t *testing.T) {
	paths := []string{filepath.Join(t.TempDir(), "export.jsonl"), filepath.Join(t.TempDir(), "reads.jsonl")}
	checkHistory := func(export, reads []byte) *history.Report {
		require.NoError(t, os.WriteFile(paths[0], export, 0o600))
		require.NoError(t, os.WriteFile(paths[1], reads, 0o600))
		genesis := history.Genesis{AccountCount: droptraffic.AccountCount, RulesVersion: uint64(protocol.LatestRules), Fee: 1}
		report, err := history.Check(genesis, paths[:1], paths[1:])
		require.NoError(t, err)
		return report
	}
	var all []byte
	moveCount, detectedFields := 0, map[string]bool{}
	fields := []string{"royalty_payees", "sale_only", "min_royalty", "authority", "presale_price", "set", "accept_terms", "issuer_may_hold"}
	for seed := range uint64(12) {
		export, reads := exportTermsTraffic(t, seed)
		report := checkHistory(export, reads)
		require.Zero(t, report.ViolationCount, "seed=%d: %+v", seed, report)
		all, moveCount = append(all, export...), moveCount+requirePaidMoves(t, export)
		for _, field := range fields {
			detectedFields[field] = detectedFields[field] ||
				checkHistory(bytes.ReplaceAll(export, []byte(`"`+field+`":`), []byte(`"x":`)), reads).ViolationCount > 0
		}
	}
	require.Greater(t, moveCount, 100)
	for _, field := range fields {
		require.True(t, detectedFields[field], "the model accepts every export without %s", field)
	}
	for code := market.CodeTermsNotAccepted; code <= market.CodeOverHeldAmount; code++ {
		require.True(t, bytes.Contains(all, []byte(`"code":"`+market.GetCodeName(code))), "no seed produced code %s", market.GetCodeName(code))
	}
	for kind := market.FreezeItem; kind <= market.ReleaseFunds; kind++ {
		require.True(t, regexp.MustCompile(`"op":"`+kind.String()+`".*"status":"ok"`).Match(all), "no seed has a successful %s", kind)
	}
	for _, kind := range []market.OperationKind{market.AcceptOffer, market.SettleAuction, market.BuyItem} {
		require.True(t, regexp.MustCompile(`"royalty_shares":[^\]]*\]\},"id":[^{]*"op":"`+kind.String()).Match(all), "no %s has paid payees", kind)
	}
}

func TestSwapsAndConditionalTransactionsMatchTheModel(t *testing.T) {
	export, _ := exportWrappedTraffic(t, 0, func(g *droptraffic.Generator, timeMs uint64) (uint64, market.Operation) {
		drop, isAccepted := 1+timeMs/1500, g.Random.IntN(2) == 0
		switch choice := g.Random.IntN(20); {
		case choice < 2:
			return 0, market.Operation{Kind: market.CreateDrop, Drop: drop, Supply: 99, HasAuthority: drop%3 > 0}
		case choice < 4:
			return 0, client.EndDrop(drop - 1)
		case choice < 9:
			return 0, market.Operation{Kind: market.MintItem, Drop: drop, AcceptTerms: isAccepted}
		case choice < 11:
			return 0, market.Operation{Kind: market.TransferItem, Drop: drop, AcceptTerms: isAccepted}
		case choice < 13:
			return 0, market.Operation{Kind: market.ForceTransfer, Drop: drop, AcceptTerms: isAccepted}
		}
		return 1, client.Transfer(0, 1)
	})
	path := filepath.Join(t.TempDir(), "export.jsonl")
	require.NoError(t, os.WriteFile(path, export, 0o600))
	report, err := history.Check(history.Genesis{AccountCount: droptraffic.AccountCount, RulesVersion: uint64(protocol.LatestRules), Fee: 1}, []string{path}, nil)
	require.NoError(t, err)
	require.Zero(t, report.ViolationCount, "%+v", report)
	for _, code := range []string{"terms_not_accepted", "already_done"} {
		require.True(t, bytes.Contains(export, []byte(`"code":"`+code)), "the traffic lacks %s", code)
	}
}
