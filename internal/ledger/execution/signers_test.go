package execution_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/keytraffic"
)

// speculationTime is the simulated time in which the speculation on a block finishes.
const speculationTime = time.Second

func TestKeyTrafficEqualsSequentialExecutionAndVerifies(t *testing.T) {
	seenCodes := map[p.Code]bool{}
	for seed := range uint64(28) {
		s := &scenario{accountCount: 2, balance: 20 << (seed % 6), committee: newCommittee(p.Parameters{
			RulesVersion: p.Rules3, Work: 2, Fee: 1, ChunkTransactions: 16, CongestionLimit: 1 + int(seed%4),
		})}
		if seed >= 12 {
			s.committee.Parameters.RulesVersion = p.Rules6
		}
		if seed >= 20 {
			s.committee.Parameters.RulesVersion = p.Rules7
		} else if seed >= 16 {
			s.committee = makeUpgradedCommittee(s.committee)
		}
		generator := keytraffic.NewGenerator(seed, s.committee.ChainID, s.newReference(t).ledger, keys[0])
		c, reference := newCluster(t, s, seed, int(seed%2)), s.newReference(t)
		for height := uint64(1); height <= 8; height++ {
			var transactions []p.RawTransaction
			for range 3 {
				chunk, _ := generator.GenerateChunk(startTimeMs+100*height, 16)
				transactions = append(transactions, chunk...)
			}
			next := makeBlock(height, 16, transactions)
			if seed%3 > 0 {
				c.speculateBlock(next)
				c.world.RunFor(speculationTime)
			}
			output := c.executeBlock(t, next)
			reference.checkOutput(t, next, output)
			for index, chunk := range output.Executed.Result.Chunks {
				_, err := execution.VerifyChunk(market.Application{}, s.committee, &output.Executed.Result.Header, &chunk, output.ChunkData[index])
				require.NoError(t, err, "seed=%d height=%d chunk=%d", seed, height, index)
				for _, outcome := range output.Executed.Effects[index].Outcomes {
					seenCodes[outcome.Reason] = true
				}
			}
		}
	}
	for _, code := range keytraffic.Codes {
		require.True(t, seenCodes[code], "no seed produced code %s", market.GetCodeName(code))
	}
}

// The sponsor is also the creator, so every transaction both lowers and raises its balance.
func TestOneSponsorCausesNoRerunAndNoCongestion(t *testing.T) {
	const sponsor, purchaseCount = 0, 1024
	parameters := p.GetDefaultParameters()
	parameters.Work = 1
	b := newChainBuilder(t, parameters, purchaseCount+1)
	c := newCluster(t, b.scenario, 1, 0)
	b.addTransaction(sponsor, market.Operation{Kind: market.CreateDrop, Drop: 1, Supply: math.MaxUint64, Price: 10})
	c.executeBlock(t, makeBlock(1, 1, b.transactions))
	for player := range uint64(purchaseCount) {
		b.addSigned(player+1, keys[0], new(uint64(sponsor)), market.Operation{Kind: market.BuyDrop, Drop: 1})
	}
	next := makeBlock(2, p.MaxBatchTransactions, b.transactions[1:])
	c.speculateBlock(next)
	c.world.RunFor(speculationTime)
	for _, effects := range c.executeBlock(t, next).Executed.Effects {
		for _, outcome := range effects.Outcomes {
			require.Equal(t, p.CodeNone, outcome.Reason)
		}
	}
	require.Zero(t, getMetric(t, c.executor.Metrics(), "remint_execution_reruns_total"))
}

func TestCongestionBoundsChainsThroughSigners(t *testing.T) {
	addition := market.Operation{Kind: market.AddKey, Key: p.MakeAccountKey(keys[1].Public())}
	checkRoundCount(t, map[string]chainLink{
		"added keys": func(b *chainBuilder, _, holder uint64) uint64 {
			b.addTransaction(holder+1, market.Operation{Kind: market.Transfer, To: uint64(b.accountCount) - 1, Amount: b.getFunds(holder + 1)})
			b.addTransaction(holder, addition)
			b.addSigned(holder, keys[1], nil, market.Operation{Kind: market.Transfer, To: holder + 1, Amount: b.getFunds(holder)})
			return holder + 1
		},
		"funded sponsors": func(b *chainBuilder, _, holder uint64) uint64 {
			payer := uint64(b.accountCount) - 1
			b.addTransaction(holder+1, market.Operation{Kind: market.Transfer, To: payer, Amount: b.getFunds(holder + 1)})
			b.addSigned(payer, keys[0], &holder, market.Operation{Kind: market.Transfer, To: holder + 1, Amount: 1})
			return holder + 1
		},
	}, 8, 4*8)
}

func TestSignersCountTowardsDepth(t *testing.T) {
	const sponsor, sender = 0, 1
	transfer := market.Operation{Kind: market.Transfer, To: sponsor, Amount: 1}
	for name, addDependentPair := range map[string]func(b *chainBuilder){
		"added key": func(b *chainBuilder) {
			b.addTransaction(sender, market.Operation{Kind: market.AddKey, Key: p.MakeAccountKey(keys[1].Public())})
			b.addSigned(sender, keys[1], nil, transfer)
		},
		"sponsor's key": func(b *chainBuilder) {
			b.addTransaction(sponsor, market.Operation{Kind: market.RotateKey, PublicKey: keys[0].Public()})
			b.addSigned(sender, keys[0], new(uint64(sponsor)), transfer)
		},
		"sponsor's funds": func(b *chainBuilder) {
			b.addTransaction(sponsor, market.Operation{Kind: market.Transfer, To: sender, Amount: b.getFunds(sponsor)})
			b.addTransaction(sender, transfer)
			b.addSigned(sender, keys[0], new(uint64(sponsor)), transfer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			parameters := p.GetDefaultParameters()
			parameters.Work, parameters.CongestionLimit = 1, 1
			b := newChainBuilder(t, parameters, 2)
			addDependentPair(b)
			b.blocks = []testBlock{makeBlock(1, 3, b.transactions[:3])}
			require.NotZero(t, countCongested(b.executeBlocks(t)[0]))
		})
	}
}
