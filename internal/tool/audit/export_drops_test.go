package audit

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/contracttest"
	"github.com/remint/remint/internal/testing/droptraffic"
)

// exportDropTraffic executes blocks in several epochs. It requires that each chunk verifies and conserves the funds.
func exportDropTraffic(t *testing.T, seed uint64, packShare float64) (export []byte) {
	key, genesis := client.NewPrivateKey([32]byte{}), droptraffic.NewCommittee()
	genesis.Verifiers = []protocol.Member{{NodeKey: client.PublicKey{1}}, {NodeKey: client.PublicKey{2}}}
	genesis.PayoutAccounts = protocol.PayoutAccounts{{1}: 2, {2}: droptraffic.AccountCount}
	trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{{PublicKey: key.Public(), Balance: devkeys.AccountBalance}}, droptraffic.AccountCount), true)
	require.NoError(t, err)
	generator := droptraffic.NewGenerator(seed, contracttest.NewLedger(market.Application{}, trie, genesis.Parameters).Values)
	generator.PackShare = packShare
	committee, parent := genesis, &protocol.ResultHeader{TimeMs: 1 << 40, StateRoot: trie.Root()}
	for range 60 {
		if generator.Random.IntN(10) == 0 {
			committee = &protocol.Committee{Genesis: genesis.Genesis, Epoch: committee.Epoch + 1, Previous: committee, Transition: &protocol.Transition{}}
		}
		block, batches := generator.GenerateBlock(committee, parent, key)
		output := execution.ExecuteBlock(market.Application{}, committee, trie, parent, block, nil, batches)
		parent = &output.Executed.Result.Header
		for index, chunk := range output.Executed.Result.Chunks {
			_, err := execution.VerifyChunk(market.Application{}, committee, parent, &chunk, output.ChunkData[index])
			require.NoError(t, err)
			for _, write := range output.Executed.Effects[index].Writes {
				generator.Values[write.Key] = write.Value
			}
			require.NoError(t, droptraffic.CheckConservation(generator.Values, genesis.Parameters.GenesisSupply))
		}
		export = append(export, formatBlock(genesis, committee, &client.SealedBlock{Block: *block, Effects: output.Executed.Effects})...)
	}
	return append(export, makeBalanceProbes(generator)...)
}

// makeBalanceProbes returns lines whose outcomes are right only if the model ends with the ledger's balances.
func makeBalanceProbes(generator *droptraffic.Generator) (lines []byte) {
	const format = `{"height":99,"id":"%d-%d","account":%[1]d,"nonce":%[2]d,"op":"transfer","to":%[1]d,"amount":%[3]d,%[4]s}` + "\n"
	for account := range generator.AccountCount {
		balance := contract.GetCounter(generator.Values[contract.MakeAccountKey(account)])
		lines = fmt.Appendf(lines, format, account, 0, balance-1, `"status":"ok"`)
		lines = fmt.Appendf(lines, format, account, 1, balance-1, `"status":"failed","code":"insufficient_funds"`)
	}
	return lines
}

func TestDropTrafficMatchesTheModel(t *testing.T) {
	var all []byte
	for seed := range uint64(16) {
		export := exportDropTraffic(t, seed, 0)
		report := checkExport(t, droptraffic.AccountCount, export)
		require.Zero(t, report.ViolationCount, "seed=%d: %+v", seed, report)
		for _, field := range []string{`"payout"`, `"issuer"`, `"serial"`} {
			require.NotZero(t, checkExport(t, droptraffic.AccountCount, bytes.ReplaceAll(export, []byte(field), []byte(`"x"`))).ViolationCount, "without %s", field)
		}
		all = append(all, export...)
	}
	for code := market.CodeNotCreator; code <= market.CodeAwardsPending; code++ {
		require.True(t, bytes.Contains(all, []byte(market.GetCodeName(code))), "no seed produced code %s", market.GetCodeName(code))
	}
	for _, kind := range append(market.ListOperationKinds()[market.PauseDrop-1:market.Redeem], market.BuyItem, market.MintItem, market.BurnItem,
		market.AcceptOffer, market.CancelOffer, market.SettleAuction) {
		require.True(t, regexp.MustCompile(`"op":"`+kind.String()+`".*"status":"ok"`).Match(all), "no seed has a successful %s", kind)
	}
}
