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
	return a.committee.VerifySeal(seal)
}

const drawCount = 60

// closeRaffles creates and closes drawCount raffles. drawRaffles then draws them in one chunk, each with the seal that isForged
// selects. Each draw has its own raffle and its own batch, so neither a key nor a batch relates two of them. The draws from the
// drop firstPrepaid on prepay their cost.
func closeRaffles(t *testing.T) (drawRaffles func(isForged func(drop uint64) bool, firstPrepaid uint64) (_ *execution.Output, sealCount int), limit int) {
	application := &countingApplication{committee: droptraffic.NewCommittee()}
	s := &scenario{accountCount: drawCount, balance: devkeys.AccountBalance, committee: application.committee, application: application}
	s.committee.Parameters.ChunkTransactions, s.committee.Collectors = p.MaxBatchTransactions, make([]p.Member, collectorCount)
	c, reference, height := newCluster(t, s, 1, 0), s.newReference(t), uint64(0)
	firstPrepaid := uint64(math.MaxUint64)
	executeStep := func(makeOperation func(drop uint64) market.Operation) (output *execution.Output, sealCount int) {
		height++
		var transactions, prepaid []p.RawTransaction
		for index := range uint64(drawCount) {
			operation := makeOperation(1 + index) // The genesis has drop 0.
			if 1+index >= firstPrepaid {
				prepaid = append(prepaid, s.signAtomic(height+index, client.PrepayCost(operation)...)...)
				continue
			}
			transaction := p.Transaction{Account: index, Nonce: height, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
			transactions = append(transactions, transaction.Sign(keys[0]))
		}
		next := makeBlock(height, 1, transactions)
		if last := makeBlock(height, p.MaxBatchTransactions, prepaid); prepaid != nil {
			next.batches, next.block.Payload.Batches = append(next.batches, last.batches...), append(next.block.Payload.Batches, last.block.Payload.Batches...)
		}
		application.sealCount.Store(0)
		output = c.speculateAndExecute(t, next)
		sealCount = int(application.sealCount.Load())
		reference.checkOutput(t, next, output)
		return output, sealCount
	}
	executeStep(func(drop uint64) market.Operation {
		return client.CreateRaffle(drop, client.DropTerms{Supply: 1}, startTimeMs+uint64(speculationTime.Milliseconds())/2)
	})
	closed, _ := executeStep(client.CloseRaffle)
	genuine := droptraffic.SealResult(s.committee, &closed.Executed.Result.Header)
	forged := genuine
	forged.Header.StateRoot[0]++ // Only a pairing rejects it.
	return func(isForged func(uint64) bool, first uint64) (*execution.Output, int) {
		firstPrepaid = first
		return executeStep(func(drop uint64) market.Operation {
			return client.DrawRaffle(drop, map[bool]*p.Seal{false: &genuine, true: &forged}[isForged(drop)])
		})
	}, s.committee.Parameters.CongestionLimit
}

func TestChunkVerifiesABoundedNumberOfSeals(t *testing.T) {
	drawRaffles, limit := closeRaffles(t)
	for _, expectedCode := range []p.Code{market.CodeWrongSeal, p.CodeNone} {
		output, sealCount := drawRaffles(func(uint64) bool { return expectedCode == market.CodeWrongSeal }, math.MaxUint64)
		require.Equal(t, limit, sealCount)
		require.EqualValues(t, drawCount-limit, countCongested(output))
		require.Equal(t, expectedCode, output.Executed.Effects[0].Outcomes[0].Reason)
	}
}

// A Settler or an Opener prepays when its first transaction is passed over.
func TestFailingDrawsDoNotDelayAValidOne(t *testing.T) {
	drawRaffles, limit := closeRaffles(t)
	output, sealCount := drawRaffles(func(drop uint64) bool { return drop < drawCount }, drawCount-3)
	outcomes := output.Executed.Effects[0].Outcomes
	require.Equal(t, p.CodeNone, outcomes[len(outcomes)-p.MaxAtomicSteps].Reason)
	require.Equal(t, limit+4, sealCount, "the first draws, and the four that prepay")
}

func TestPrepaidDrawIsMalformedUnderEarlierRulesOrWithFewerSteps(t *testing.T) {
	steps := client.PrepayCost(client.DrawRaffle(1, new(p.Seal)))
	for _, testCase := range []struct {
		rules    p.RulesVersion
		steps    []market.Operation
		expected p.Code
	}{
		{p.Rules6, steps, market.CodeUnknownDrop},
		{p.Rules5, steps, p.CodeMalformed},
		{p.Rules6, steps[1:], p.CodeMalformed},
		{p.Rules6, append(slices.Clone(steps[1:]), steps[len(steps)-1]), p.CodeMalformed},
	} {
		s := newAtomicScenario(100, p.MaxAtomicSteps, 4)
		s.committee.Parameters.RulesVersion = testCase.rules
		outcomes := executeAndVerify(t, newCluster(t, s, 1, 1), s.newReference(t), makeBlock(1, p.MaxAtomicSteps, s.signAtomic(0, testCase.steps...)))
		require.Equal(t, testCase.expected, outcomes[0].Reason)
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
