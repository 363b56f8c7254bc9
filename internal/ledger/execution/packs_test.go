package execution_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/droptraffic"
)

func TestPackTrafficEqualsSequentialExecution(t *testing.T) {
	for seed := range uint64(6) {
		s := &scenario{accountCount: droptraffic.AccountCount, balance: devkeys.AccountBalance, committee: droptraffic.NewCommittee()}
		s.committee.Parameters.CongestionLimit = 1 + int(seed%4)
		c, reference := newCluster(t, s, seed, int(seed%2)), s.newReference(t)
		generator, parent := droptraffic.NewGenerator(seed, reference.ledger.Values), &p.ResultHeader{TimeMs: startTimeMs}
		generator.PackShare = 1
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

func TestPacksCauseNoCongestionAndOnePairingForEachHeight(t *testing.T) {
	const drop, packCount = 1, 512
	application := &countingApplication{committee: droptraffic.NewCommittee()}
	s := &scenario{accountCount: packCount, balance: devkeys.AccountBalance, committee: application.committee, application: application}
	s.committee.Parameters.ChunkTransactions, s.committee.Collectors = p.MaxBatchTransactions, make([]p.Member, collectorCount)
	c, reference, height := newCluster(t, s, 1, 0), s.newReference(t), uint64(0)
	executeStep := func(count uint64, makeOperation func(sender uint64) market.Operation) (_ *p.ResultHeader, sealCount int64) {
		height++
		var transactions []p.RawTransaction
		for sender := range count {
			operation := makeOperation(sender)
			transaction := p.Transaction{Account: sender, Nonce: height, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
			if transactions = append(transactions, transaction.Sign(keys[0])); operation.Kind == market.RevealPacks {
				transactions = append(transactions, make([]p.RawTransaction, contract.CostlySlots-1)...)
			}
		}
		next := makeBlock(height, p.MaxBatchTransactions, transactions)
		application.sealCount.Store(0)
		output := c.speculateAndExecute(t, next)
		sealCount = application.sealCount.Load()
		reference.checkOutput(t, next, output)
		for _, effects := range output.Executed.Effects {
			for index, raw := range p.ListTransactions(effects.Batches) {
				require.True(t, raw.IsPadding() || effects.Outcomes[index].Reason == p.CodeNone, "height=%d: %v", height, effects.Outcomes[index])
			}
		}
		return &output.Executed.Result.Header, sealCount
	}
	for index, supply := range []uint64{10, 2 * packCount, 2 * packCount} {
		odds := []client.Odds{{Slot: 0, Weight: 1}, {Slot: 1, Weight: 1}}
		executeStep(1, func(uint64) market.Operation {
			return client.CreateEdition(2+uint64(index), client.DropTerms{Supply: supply}, drop, odds...)
		})
	}
	executeStep(1, func(uint64) market.Operation {
		return client.WithSlots(client.CreateDrop(drop, client.DropTerms{Supply: packCount}), 2)
	})
	executeStep(packCount, func(uint64) market.Operation { return client.BuyDrop(drop, 0) })
	opened, _ := executeStep(packCount, func(sender uint64) market.Operation { return client.OpenPack(drop, sender) })
	require.Zero(t, getMetric(t, c.executor.Metrics(), "remint_execution_reruns_total"))

	seal := droptraffic.SealResult(s.committee, opened)
	_, sealCount := executeStep(packCount, func(uint64) market.Operation { return client.RevealPacks(drop, &seal) })
	require.LessOrEqual(t, sealCount, int64(s.committee.Parameters.CongestionLimit))

	rerunCount, round := getMetric(t, c.executor.Metrics(), "remint_execution_reruns_total"), droptraffic.ReadRound(reference.ledger.Values, drop, opened.Height)
	executeStep(packCount, func(sender uint64) market.Operation {
		record := market.Opening{Account: sender, Height: opened.Height}
		return client.DeliverPack(&client.Opening{Drop: drop, Index: sender, Opening: record, Contents: round.FindContents(sender)})
	})
	require.Equal(t, rerunCount, getMetric(t, c.executor.Metrics(), "remint_execution_reruns_total"))
}
