package execution_test

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/droptraffic"
)

func TestDropTrafficEqualsSequentialExecution(t *testing.T) {
	for seed := range uint64(6) {
		s := &scenario{accountCount: droptraffic.AccountCount, balance: devkeys.AccountBalance, committee: droptraffic.NewCommittee()}
		s.committee.Parameters.CongestionLimit = 1 + int(seed%4)
		c, reference := newCluster(t, s, seed, int(seed%2)), s.newReference(t)
		generator, parent := droptraffic.NewGenerator(seed, reference.ledger.Values), &p.ResultHeader{TimeMs: startTimeMs}
		for range 40 {
			var next testBlock
			if next.block, next.batches = generator.GenerateBlock(s.committee, parent, keys[0]); seed%3 > 0 {
				c.speculateBlock(next)
				c.world.RunFor(speculationTime)
			}
			output := c.executeBlock(t, next)
			reference.checkOutput(t, next, output)
			parent = &output.Executed.Result.Header
		}
	}
}

// countingApplication counts the seals that the runs of the marketplace verify.
type countingApplication struct {
	market.Application
	committee *p.Committee
	sealCount atomic.Int64
}

func (a *countingApplication) RunOperation(host contract.Host, transaction *p.Transaction, environment contract.Environment) p.Code {
	environment.Seals = a
	return a.Application.RunOperation(host, transaction, environment)
}

func (a *countingApplication) VerifySeal(seal *p.Seal) error {
	a.sealCount.Add(1)
	return a.committee.Signatures().VerifySeal(seal)
}

const drawCount = 60

// closeRaffles creates and closes drawCount raffles. drawRaffles then draws them in one chunk, each with the seal that isForged
// selects. Each draw has its own raffle and its own batch, so neither a key nor a batch relates two of them. Each is followed by
// paddingCount empty transactions.
func closeRaffles(t *testing.T, rules p.RulesVersion) (drawRaffles func(isForged func(drop uint64) bool, paddingCount int) (_ *execution.Output, sealCount int), limit int) {
	application := &countingApplication{committee: droptraffic.NewCommittee()}
	s := &scenario{accountCount: drawCount, balance: devkeys.AccountBalance, committee: application.committee, application: application}
	s.committee.Parameters.ChunkTransactions, s.committee.Collectors = p.MaxBatchTransactions, make([]p.Member, collectorCount)
	s.committee.Parameters.RulesVersion = rules
	c, reference, height, paddingCount := newCluster(t, s, 1, 0), s.newReference(t), uint64(0), 0
	executeStep := func(makeOperation func(drop uint64) market.Operation) (output *execution.Output, sealCount int) {
		height++
		var transactions []p.RawTransaction
		for index := range uint64(drawCount) {
			operation := makeOperation(1 + index) // The genesis has drop 0.
			transaction := p.Transaction{Account: index, Nonce: height, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
			transactions = append(append(transactions, transaction.Sign(keys[0])), make([]p.RawTransaction, paddingCount)...)
		}
		next := makeBlock(height, 1+paddingCount, transactions).useContentTrees()
		application.sealCount.Store(0)
		output = c.speculateAndExecute(t, next)
		sealCount = int(application.sealCount.Load())
		verifyOutput(t, reference, next, output)
		return output, sealCount
	}
	executeStep(func(drop uint64) market.Operation {
		return client.CreateRaffle(drop, client.DropTerms{Supply: 1}, startTimeMs+uint64(speculationTime.Milliseconds())/2)
	})
	closed, _ := executeStep(client.CloseRaffle)
	genuine := droptraffic.SealResult(s.committee, &closed.Executed.Result.Header)
	forged := genuine
	forged.Header.StateRoot[0]++ // Only a pairing rejects it.
	return func(isForged func(uint64) bool, count int) (*execution.Output, int) {
		paddingCount = count
		return executeStep(func(drop uint64) market.Operation {
			return client.DrawRaffle(drop, map[bool]*p.Seal{false: &genuine, true: &forged}[isForged(drop)])
		})
	}, s.committee.Parameters.CongestionLimit
}

func TestChunkVerifiesABoundedNumberOfSeals(t *testing.T) {
	for _, testCase := range []struct {
		rules        p.RulesVersion
		paddingCount int
	}{{p.Rules6, 0}, {p.Rules6, contract.CostlySlots - 2}, {p.Rules5, contract.CostlySlots - 1}} {
		drawRaffles, limit := closeRaffles(t, testCase.rules)
		for _, expectedCode := range []p.Code{market.CodeWrongSeal, p.CodeNone} {
			output, sealCount := drawRaffles(func(uint64) bool { return expectedCode == market.CodeWrongSeal }, testCase.paddingCount)
			sectionCount := (drawCount*(1+testCase.paddingCount)-1)/p.MaxBatchTransactions + 1
			require.Equal(t, limit*sectionCount, sealCount, "%+v", testCase)
			require.EqualValues(t, drawCount-sealCount, countCongested(output))
			require.Equal(t, expectedCode, output.Executed.Effects[0].Outcomes[0].Reason)
		}
	}
}

func TestFailingDrawsDoNotDelayAValidOne(t *testing.T) {
	drawRaffles, _ := closeRaffles(t, p.Rules6)
	output, sealCount := drawRaffles(func(drop uint64) bool { return drop < drawCount }, contract.CostlySlots-1)
	outcomes := output.Executed.Effects[len(output.Executed.Effects)-1].Outcomes
	require.Equal(t, p.CodeNone, outcomes[len(outcomes)-contract.CostlySlots].Reason)
	require.Equal(t, drawCount, sealCount)
}

func TestDrawSharesNoTransactionWithAnotherOperation(t *testing.T) {
	s := newAtomicScenario(100, p.MaxAtomicSteps, 4)
	s.committee.Parameters.RulesVersion = p.LatestRules
	steps := append(slices.Repeat([]market.Operation{client.Revoke()}, p.MaxAtomicSteps-1), client.DrawRaffle(1, new(p.Seal)))
	outcomes := executeAndVerify(t, newCluster(t, s, 1, 1), s.newReference(t), makeBlock(1, p.MaxAtomicSteps, s.signAtomic(0, steps...)))
	require.Equal(t, p.CodeMalformed, outcomes[0].Reason)
}

func TestOnlyAConditionalTransactionIsSkippedAsAlreadyDone(t *testing.T) {
	const drop, conditionalNonce = 1, contract.MinConditionalNonce
	for rules, lostCode := range map[p.RulesVersion]p.Code{p.Rules5: market.CodeDropEnded, p.Rules6: p.CodeAlreadyDone} {
		s := newAtomicScenario(100, p.MaxBatchTransactions, 4)
		s.committee.Parameters.RulesVersion = rules
		sign := func(nonce uint64, isExpiring bool, operation market.Operation) p.RawTransaction {
			transaction := p.Transaction{ChainID: s.committee.ChainID, Nonce: nonce, HasExpiringNonce: isExpiring, ExpiryMs: 2 * startTimeMs, Payload: operation.Encode()}
			return transaction.Sign(keys[0])
		}
		transactions := []p.RawTransaction{
			sign(0, true, client.CreateDrop(drop, client.DropTerms{Supply: 1})),
			sign(conditionalNonce, true, client.EndDrop(drop)),
			sign(conditionalNonce, true, client.EndDrop(drop)),
			sign(2*conditionalNonce-1, true, client.EndDrop(drop)),
			sign(conditionalNonce+1, false, client.EndDrop(drop)),
			sign(conditionalNonce-1, true, client.EndDrop(drop)),
			sign(2*conditionalNonce, true, client.EndDrop(drop)),
		}
		expected := []p.Code{p.CodeNone, p.CodeNone, p.CodeNonceUsed, lostCode, market.CodeDropEnded, market.CodeDropEnded, market.CodeDropEnded}
		for index, outcome := range executeAndVerify(t, newCluster(t, s, 1, 1), s.newReference(t), makeBlock(1, len(transactions), transactions)) {
			require.Equal(t, expected[index], outcome.Reason, "rules=%d index=%d", rules, index)
		}
	}
}

// speculateAndExecute gives next the current time, and executes it after its speculation has finished.
func (c *cluster) speculateAndExecute(t *testing.T, next testBlock) *execution.Output {
	next.block.Header.TimeMs = uint64(c.world.Now().UnixMilli())
	c.speculateBlock(next)
	c.world.RunFor(speculationTime)
	return c.executeBlock(t, next)
}

// The creator sponsors every entry and sends every settlement, so all transactions of a step share its account.
func TestRaffleCausesNoRerunAndNoCongestion(t *testing.T) {
	const creator, drop, entryCount = 0, 1, 512
	s := &scenario{accountCount: entryCount, balance: devkeys.AccountBalance, committee: droptraffic.NewCommittee()}
	s.committee.Parameters.ChunkTransactions, s.committee.Collectors = p.MaxBatchTransactions, make([]p.Member, collectorCount)
	c, reference, height := newCluster(t, s, 1, 1), s.newReference(t), uint64(0)
	executeStep := func(count uint64, makeOperation func(index uint64) (sender uint64, _ market.Operation)) *execution.Output {
		height++
		var transactions []p.RawTransaction
		for index := range count {
			sender, operation := makeOperation(index)
			transaction := p.Transaction{Account: sender, PublicKey: keys[0].Public(), Nonce: height*entryCount + index, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
			transaction.SignAsSponsor(creator, keys[0])
			transactions = append(transactions, transaction.Sign(keys[0]))
		}
		next := makeBlock(height, p.MaxBatchTransactions, transactions)
		output := c.speculateAndExecute(t, next)
		reference.checkOutput(t, next, output)
		return output
	}
	endTimeMs := startTimeMs + uint64(speculationTime.Milliseconds())*3/2
	executeStep(1, func(uint64) (uint64, market.Operation) {
		return creator, client.CreateRaffle(drop, client.DropTerms{Supply: entryCount / 2, Price: 10, Limit: 1}, endTimeMs)
	})
	executeStep(entryCount, func(index uint64) (uint64, market.Operation) { return index, client.EnterRaffle(drop, 10) })
	closed := executeStep(1, func(uint64) (uint64, market.Operation) { return creator, client.CloseRaffle(drop) })
	executeStep(1, func(uint64) (uint64, market.Operation) {
		return creator, client.DrawRaffle(drop, new(droptraffic.SealResult(s.committee, &closed.Executed.Result.Header)))
	})
	raffle := droptraffic.ReadRaffle(reference.ledger.Values, drop)
	executeStep(entryCount, func(index uint64) (uint64, market.Operation) { return creator, client.SettleEntry(drop, raffle, index) })
	require.Equal(t, uint64(entryCount), droptraffic.ReadRaffle(reference.ledger.Values, drop).SettledCount)
	require.Zero(t, getMetric(t, c.executor.Metrics(), "remint_execution_reruns_total"))
}
