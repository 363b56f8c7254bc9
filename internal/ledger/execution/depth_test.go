package execution_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/contracttest"
)

// chainBuilder signs transactions that it executes at once, so that each can depend on the earlier ones.
type chainBuilder struct {
	*scenario
	ledger       *contracttest.Ledger
	transactions []p.RawTransaction
}

func newChainBuilder(t reporter, parameters p.Parameters, accountCount int) *chainBuilder {
	s := &scenario{committee: newCommittee(parameters), accountCount: accountCount, balance: 1_000_000}
	return &chainBuilder{scenario: s, ledger: s.newReference(t).ledger}
}

func (b *chainBuilder) addTransaction(sender uint64, operation market.Operation) p.Outcome {
	return b.addSigned(sender, keys[0], nil, operation)
}

// addSigned repeats a congested transaction until it executes, so that a chain continues in the next chunk.
// sponsor may be nil.
func (b *chainBuilder) addSigned(sender uint64, key *eddsa.PrivateKey, sponsor *uint64, operation market.Operation) (outcome p.Outcome) {
	transaction := p.Transaction{ChainID: b.committee.ChainID, Account: sender, Nonce: uint64(len(b.transactions)), ExpiryMs: 2 * startTimeMs, Payload: operation.Encode()}
	if transaction.PublicKey = key.Public(); sponsor != nil {
		transaction.SignAsSponsor(*sponsor, keys[0])
	}
	raw := transaction.Sign(key)
	for outcome.Reason = p.CodeCongested; outcome.Reason == p.CodeCongested; b.transactions = append(b.transactions, raw) {
		if len(b.transactions)%p.MaxBatchTransactions == 0 {
			b.ledger.StartChunk()
		}
		outcome, _ = b.ledger.ExecuteTransaction(contract.DeclareTransaction(market.Application{}, p.CheckedTransaction{Transaction: transaction}))
	}
	return outcome
}

// getFunds returns what account can spend after one fee.
func (b *chainBuilder) getFunds(account uint64) uint64 {
	return contract.GetCounter(b.ledger.Values[contract.MakeAccountKey(account)]) - 1
}

// chainLink adds the transactions of step index. holder, 0 at first, is the result of the previous step.
type chainLink func(b *chainBuilder, index, holder uint64) (nextHolder uint64)

func (b *chainBuilder) buildBlock(addLink chainLink, chunkCount int) testBlock {
	count := chunkCount * p.MaxBatchTransactions
	for index, holder := uint64(0), uint64(0); len(b.transactions) < count; index++ {
		holder = addLink(b, index, holder)
	}
	return makeBlock(1, p.MaxBatchTransactions, b.transactions[:count])
}

var dependencyChains = map[string]chainLink{
	"transfers": func(b *chainBuilder, _, holder uint64) uint64 {
		b.addTransaction(holder, market.Operation{Kind: market.Transfer, To: holder + 1, Amount: b.getFunds(holder)})
		return holder + 1
	},
	"new accounts": func(b *chainBuilder, _, holder uint64) uint64 {
		next := b.addTransaction(holder, market.Operation{Kind: market.CreateAccount, PublicKey: keys[0].Public()}).Allocated
		b.addTransaction(holder, market.Operation{Kind: market.Transfer, To: next, Amount: b.getFunds(holder)})
		return next
	},
	"new drops": func(b *chainBuilder, index, holder uint64) uint64 {
		b.addTransaction(holder+1, market.Operation{Kind: market.CreateDrop, Drop: index + 1, Supply: 1, Price: b.getFunds(holder)})
		b.addTransaction(holder, market.Operation{Kind: market.BuyDrop, Drop: index + 1})
		return holder + 1
	},
	"repriced items": func(b *chainBuilder, _, holder uint64) uint64 {
		b.addTransaction(holder+1, market.Operation{Kind: market.ListItem, Serial: holder + 1})
		b.addTransaction(holder+1, market.Operation{Kind: market.Transfer, To: holder, Amount: b.getFunds(holder + 1)})
		b.addTransaction(holder, market.Operation{Kind: market.Transfer, To: holder + 1, Amount: b.getFunds(holder) - 1})
		b.addTransaction(holder+1, market.Operation{Kind: market.ListItem, Serial: holder + 1, Price: b.getFunds(holder + 2)})
		b.addTransaction(holder+2, market.Operation{Kind: market.BuyItem, Serial: holder + 1, MaxPrice: b.getFunds(holder + 2)})
		b.addTransaction(holder+1, market.Operation{Kind: market.Transfer, To: holder + 2, Amount: b.getFunds(holder + 1)})
		return holder + 2
	},
}

// In failureChains, each buyer succeeds only because the previous one, who bids first, has spent its funds.
var failureChains = map[string]chainLink{
	"last items of drops": func(b *chainBuilder, index, holder uint64) uint64 {
		purchase := market.Operation{Kind: market.BuyDrop, Drop: index + 1}
		b.addTransaction(2*index+1, market.Operation{Kind: market.CreateDrop, Drop: purchase.Drop, Supply: 1, Price: b.balance * 2 / 3})
		if index > 0 {
			b.addTransaction(holder, purchase)
		}
		b.addTransaction(2*index+2, purchase)
		return 2*index + 2
	},
	"listings": func(b *chainBuilder, index, holder uint64) uint64 {
		seller, buyer := 2*index+1, 2*index+2
		purchase := market.Operation{Kind: market.BuyItem, Serial: seller, MaxPrice: b.balance * 2 / 3}
		b.addTransaction(seller, market.Operation{Kind: market.ListItem, Serial: seller, Price: purchase.MaxPrice})
		if index > 0 {
			b.addTransaction(holder, purchase)
		}
		b.addTransaction(buyer, purchase)
		return buyer
	},
}

func TestCongestionBoundsRoundsPerChunk(t *testing.T) { checkRoundCount(t, dependencyChains, 8, 4*8) }

// Of 31 chunks, 5 reveal a chain, and each of those may take 12 rounds. The short horizon adds one per chunk.
func TestHedgingBoundsRoundsPerBlock(t *testing.T) { checkRoundCount(t, failureChains, 31, 5*12+31) }

func checkRoundCount(t *testing.T, chains map[string]chainLink, chunkCount, maxRoundCount int) {
	for name, addLink := range chains {
		t.Run(name, func(t *testing.T) {
			parameters := p.GetDefaultParameters()
			parameters.Work = 1
			b := newChainBuilder(t, parameters, 250*chunkCount)
			next := b.buildBlock(addLink, chunkCount)
			c := newCluster(t, b.scenario, 1, 0)
			b.newReference(t).checkOutput(t, next, c.executeBlock(t, next))
			if count := getMetric(t, c.executor.Metrics(), "remint_execution_rounds_total"); int(count) > maxRoundCount {
				t.Errorf("rounds_total=%v, expected at most %d", count, maxRoundCount)
			}
		})
	}
}

func TestIndependentTrafficIsNeverCongested(t *testing.T) {
	const creator, sponsor = 0, 1
	parameters := p.GetDefaultParameters()
	parameters.Work = 1
	b := newChainBuilder(t, parameters, 2000)
	b.addTransaction(creator, market.Operation{Kind: market.CreateDrop, Drop: 1, Supply: 100, Price: 10, Limit: 1})
	next := b.buildBlock(func(b *chainBuilder, index, _ uint64) uint64 {
		player := b.addTransaction(sponsor, market.Operation{Kind: market.CreateAccount, PublicKey: keys[0].Public()}).Allocated
		b.addTransaction(sponsor, market.Operation{Kind: market.Transfer, To: player, Amount: 11})
		b.addTransaction(player, market.Operation{Kind: market.BuyDrop, Drop: 1, HasMaxPrice: true, MaxPrice: 10})
		b.addTransaction(index+2, market.Operation{Kind: market.BuyDrop, Drop: 1})
		// The creator has a payment of the highest depth, but does not need it.
		b.addTransaction(creator, market.Operation{Kind: market.Transfer, To: sponsor, Amount: 13})
		return 0
	}, 4)
	output := newCluster(t, b.scenario, 1, 0).executeBlock(t, next)
	b.newReference(t).checkOutput(t, next, output)
	if count := countCongested(output); count > 0 {
		t.Errorf("%d congested transactions, expected 0", count)
	}
}

// BenchmarkDependencyChains executes a block of 8,192 transactions after speculation on it.
func BenchmarkDependencyChains(b *testing.B) {
	chains := maps.Clone(dependencyChains)
	maps.Copy(chains, failureChains)
	for name, addLink := range chains {
		for parameters := p.GetDefaultParameters(); parameters.RulesVersion >= p.Rules1; parameters.RulesVersion-- {
			b.Run(fmt.Sprint(name, "/rules=", parameters.RulesVersion), func(b *testing.B) {
				builder := newChainBuilder(b, parameters, 10_000)
				builder.ledger.Parameters.Work = 0
				next := builder.buildBlock(addLink, 64)
				for b.Loop() {
					b.StopTimer()
					trie, env := buildGenesis(b, builder.accountCount, builder.balance), &threadEnv{registry: prometheus.NewRegistry(), completions: make(chan func(), 1024)}
					engine := execution.NewEngine(env, execution.Config{Application: market.Application{}, Committee: builder.committee, State: &lockedState{trie: trie}})
					for index := range next.batches {
						engine.Speculate(&next.batches[index])
					}
					env.runUntilIdle()
					b.StartTimer()
					engine.Execute(p.ResultHeader{StateRoot: trie.Root()}, next.block, nil, next.batches, func(*execution.Output) {})
					env.runUntilIdle()
					b.ReportMetric(getMetric(b, env.registry, "remint_execution_rounds_total"), "rounds")
					b.ReportMetric(getMetric(b, env.registry, "remint_execution_runs_total"), "runs")
				}
			})
		}
	}
}
