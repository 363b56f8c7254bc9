package execution_test

import (
	"fmt"
	"math"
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
	"github.com/remint/remint/internal/testing/knownissue"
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
// selects. Each draw has its own raffle and its own batch, so neither a key nor a batch relates two of them.
func closeRaffles(t *testing.T) (drawRaffles func(isForged func(drop uint64) bool) (_ *execution.Output, sealCount int), limit int) {
	application := &countingApplication{committee: droptraffic.NewCommittee()}
	s := &scenario{accountCount: drawCount, balance: devkeys.AccountBalance, committee: application.committee, application: application}
	s.committee.Parameters.ChunkTransactions, s.committee.Collectors = p.MaxBatchTransactions, make([]p.Member, collectorCount)
	c, reference, height := newCluster(t, s, 1, 0), s.newReference(t), uint64(0)
	executeStep := func(makeOperation func(drop uint64) market.Operation) (output *execution.Output, sealCount int) {
		height++
		var transactions []p.RawTransaction
		for index := range uint64(drawCount) {
			operation := makeOperation(1 + index) // The genesis has drop 0.
			transaction := p.Transaction{Account: index, Nonce: height, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
			transactions = append(transactions, transaction.Sign(keys[0]))
		}
		next := makeBlock(height, 1, transactions)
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
	forged.Header.TimeMs++
	return func(isForged func(uint64) bool) (*execution.Output, int) {
		return executeStep(func(drop uint64) market.Operation {
			return client.DrawRaffle(drop, map[bool]*p.Seal{false: &genuine, true: &forged}[isForged(drop)])
		})
	}, s.committee.Parameters.CongestionLimit
}

func TestChunkVerifiesABoundedNumberOfSeals(t *testing.T) {
	drawRaffles, limit := closeRaffles(t)
	for _, expectedCode := range []p.Code{market.CodeWrongSeal, p.CodeNone} {
		output, sealCount := drawRaffles(func(uint64) bool { return expectedCode == market.CodeWrongSeal })
		require.Equal(t, limit, sealCount)
		require.EqualValues(t, drawCount-limit, countCongested(output))
		require.Equal(t, expectedCode, output.Executed.Effects[0].Outcomes[0].Reason)
	}
}

func TestFailingDrawsDoNotDelayAValidOne(t *testing.T) {
	drawRaffles, _ := closeRaffles(t)
	output, _ := drawRaffles(func(drop uint64) bool { return drop < drawCount })
	var checkErr error
	if code := output.Executed.Effects[0].Outcomes[drawCount-1].Reason; code != p.CodeNone {
		require.Equal(t, p.CodeCongested, code)
		checkErr = fmt.Errorf("the valid draw after %d failing ones is %s", drawCount-1, code)
	}
	knownissue.ExpectFailure(t, checkErr)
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
