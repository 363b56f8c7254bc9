package execution

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/wire"
)

// visitTraffic calls visit with each transaction of random blocks, and with the values and the time before its block.
func visitTraffic(t *testing.T, committee *protocol.Committee, seed uint64, visit func(protocol.RawTransaction, *droptraffic.Generator, uint64)) {
	key, values := eddsa.NewPrivateKey([32]byte{1}), map[state.Key][]byte{}
	account := contract.Account{PublicKey: key.Public(), Balance: devkeys.AccountBalance}
	trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{account}, droptraffic.AccountCount), true)
	require.NoError(t, err)
	generator, parent := droptraffic.NewGenerator(seed, values), &protocol.ResultHeader{StateRoot: trie.Root(), TimeMs: 1 << 40}
	generator.PackShare, generator.TermsShare = float64(seed%2)/2, float64(seed%3)/3
	for range 40 {
		block, batches := generator.GenerateBlock(committee, parent, key)
		for _, raw := range protocol.ListTransactions(batches) {
			visit(raw, generator, block.Header.TimeMs)
		}
		executed := ExecuteBlock(market.Application{}, committee, trie, parent, block, nil, batches).Executed
		for _, effects := range executed.Effects {
			for _, write := range effects.Writes {
				values[write.Key] = write.Value
			}
		}
		parent = &executed.Result.Header
	}
}

// repeatAsAtomic returns an unsigned atomic transaction with stepCount copies of the operation of transaction.
func repeatAsAtomic(transaction *protocol.Transaction, stepCount int) protocol.RawTransaction {
	party := protocol.Party{Account: transaction.Account, Signatures: []protocol.KeySignature{{Key: transaction.GetSenderKey()}}}
	return wire.Encode(&protocol.Transaction{ChainID: transaction.ChainID, ExpiryMs: math.MaxUint64, Atomic: &protocol.Atomic{
		Parties: []protocol.Party{party}, Steps: slices.Repeat([]protocol.Step{{Payload: transaction.Payload}}, stepCount),
	}})
}

// A worker has no admission, so a job may combine any operation with any rules and inputs (I19).
func TestRunnerRunsOnlySingleOperationsOfTheJobsRules(t *testing.T) {
	committee, refusedCount := droptraffic.NewCommittee(), 0
	committee.Parameters.IssuerMayHold = true
	var records [][]byte
	checkTransaction := func(raw protocol.RawTransaction, generator *droptraffic.Generator, timeMs uint64) {
		var declared contract.DeclaredTransaction
		var inputs, forgedInputs inputValues
		declared.ParseRaw(market.Application{}, committee.ChainID, raw)
		if declared.Code != protocol.CodeNone {
			return
		}
		for index, input := range declared.GetInputs() {
			inputs[index] = generator.Values[input.Key]
			records = append(records, inputs[index])
		}
		for index := range inputs {
			if forgedInputs[index] = inputs[index]; generator.Random.IntN(3) == 0 {
				forgedInputs[index] = records[generator.Random.IntN(len(records))]
			}
		}
		for rules := range protocol.LatestRules + 1 {
			job := &Job{environment: makeRunEnvironment(committee, &committee.Parameters, timeMs), tasks: []task{
				{raw: raw, needsRun: true, inputs: inputs},
				{raw: raw, needsRun: true, inputs: forgedInputs},
				{raw: repeatAsAtomic(&declared.Transaction, 2), needsRun: true, inputs: inputs},
			}}
			job.environment.Rules = rules
			results := make([]taskResult, len(job.tasks))
			running := runningJob{application: market.Application{}, job: job, committee: committee, result: &JobResult{results: results}}
			running.runTasks(0, len(results))
			isDefined := declared.RequiredRules <= max(rules, protocol.Rules1)
			require.Equal(t, []bool{isDefined, isDefined, false}, []bool{results[0].run != nil, results[1].run != nil, results[2].run != nil},
				"runs of %s under rules=%d", market.DecodeOperation(declared.Payload).Kind, rules)
			if !isDefined {
				refusedCount++
			}
		}
	}
	for seed := range uint64(6) {
		visitTraffic(t, committee, seed, checkTransaction)
	}
	require.Positive(t, refusedCount)
}
