package execution_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

const (
	// maxRunsPerSlot counts a speculative run, a first one, one on exact inputs, and the guesses.
	maxRunsPerSlot = 7
	// maxPlanStepsPerSlot is the planning that takes about as long as one run with the default work.
	maxPlanStepsPerSlot = 1000
)

// blockWork is what an Engine has counted for one block, divided by its slots.
type blockWork struct{ runs, planSteps, rounds float64 }

func readBlockWork(t reporter, registry prometheus.Gatherer, slotCount int) blockWork {
	read := func(name string) float64 {
		return getMetric(t, registry, "remint_execution_"+name+"_total") / float64(slotCount)
	}
	return blockWork{read("runs"), read("plan_steps"), read("rounds")}
}

// countWork speculates on a block of pattern and executes it, in the simulator. It compares the result with that of ExecuteBlock.
func (a *adversary) countWork(t testing.TB, pattern blockPattern, slotCount int) blockWork {
	next, trie := a.buildBlock(pattern, slotCount), a.buildState()
	c := &cluster{world: simulation.NewWorld(1, simulation.Options{}), parent: p.ResultHeader{StateRoot: trie.Root()}}
	expected := execution.ExecuteBlock(a.getApplication(), a.committee, a.buildState(), &c.parent, next.block, nil, next.batches)
	c.executor = c.world.AddNode(peer.ID{Role: peer.Executor}, nil)
	c.engine = execution.NewEngine(c.executor.Env(), execution.Config{Application: a.getApplication(), Committee: a.committee, State: &lockedState{trie: trie}, CoreCount: 1})
	c.speculateBlock(next)
	c.world.RunFor(time.Second)
	require.Equal(t, wire.Encode(&expected.Executed.Result), wire.Encode(&c.executeBlock(t, next).Executed.Result))
	return readBlockWork(t, c.executor.Metrics(), slotCount)
}

func (w blockWork) requireBounded(t testing.TB) {
	t.Logf("%+v", w)
	require.LessOrEqual(t, w.runs, float64(maxRunsPerSlot), "runs for each slot")
	require.LessOrEqual(t, w.planSteps, float64(maxPlanStepsPerSlot), "plan steps for each slot")
}

func createSetMember(drop uint64) market.Operation {
	operation := client.CreateDrop(drop, client.DropTerms{Supply: 1})
	operation.HasSet, operation.Set = true, newDropID
	return operation
}

// createEdition declares the most inputs. With a supply of 0 it fails before its first host call.
func createEdition(supply uint64) market.Operation {
	operation := client.CreateEdition(newDropID+1, client.DropTerms{Supply: supply, Cosigner: new(uint64(2))}, newDropID+2, client.Odds{Weight: 1})
	operation.HasAuthority, operation.Authority, operation.HasSet, operation.Set = true, 3, true, newDropID
	return operation
}

// addFailingAtomics adds transactions whose steps write one set in turn, and whose last step fails.
func addFailingAtomics(a *adversary, _ uint64) {
	for range 16 {
		member := createSetMember(2*newDropID + uint64(len(a.slots)))
		a.addTransaction(adversaryStep{0, member}, adversaryStep{0, createEdition(1)}, adversaryStep{0, createSetMember(newDropID + 2)}, adversaryStep{0, member})
	}
}

// makeSlidingSets returns failing atomic transactions that each share a set with the next. A step has the offsets of its drop and its set.
func makeSlidingSets(offsets ...[2]uint64) blockPattern {
	return func(a *adversary, index uint64) {
		var steps []adversaryStep
		for _, offset := range offsets {
			member := createSetMember(2*newDropID + 16*index + offset[0])
			member.Set += index + offset[1]
			steps = append(steps, adversaryStep{0, member})
		}
		a.addTransaction(steps...)
	}
}

var slidingSets = map[string]blockPattern{
	"sliding sets":       makeSlidingSets([2]uint64{5, 0}, [2]uint64{4, 0}, [2]uint64{3, 0}, [2]uint64{3, 1}),
	"three sliding sets": makeSlidingSets([2]uint64{4, 2}, [2]uint64{6, 2}, [2]uint64{2, 1}, [2]uint64{5, 2}, [2]uint64{2, 0}, [2]uint64{2, 1}),
}

// No key has enough failed writers to show that they fail.
func TestFailingAtomicTransactionsOnSlidingSetsRunAtOnce(t *testing.T) {
	for name, pattern := range slidingSets {
		work := newAdversary(t, 1, 4).countWork(t, pattern, 4096)
		work.requireBounded(t)
		require.LessOrEqual(t, work.rounds, 0.1, "rounds for each slot of %s", name)
	}
}

// addAtomicFailureLink adds a transaction that succeeds only if an earlier one, which names one of its drops, has failed.
var addAtomicFailureLink = makeSlidingSets([2]uint64{34, 1}, [2]uint64{2, 2}, [2]uint64{17, 0})

// addSparseAtomicFailureLink is addAtomicFailureLink with two steps, and three interleaved chains.
var addSparseAtomicFailureLink = makeSlidingSets([2]uint64{0, 2}, [2]uint64{48, 0})

func TestChainOfAtomicFailuresRunsInParallel(t *testing.T) {
	for _, pattern := range []blockPattern{addAtomicFailureLink, addSparseAtomicFailureLink} {
		work := newAdversary(t, 1, 4).countWork(t, pattern, 4096)
		work.requireBounded(t)
		require.LessOrEqual(t, work.rounds, 0.1, "rounds for each slot")
	}
}

// addEarlyFailure adds a seal check, which gets no hedge, that fails before it accesses the key that all of them may write.
func addEarlyFailure(a *adversary, _ uint64) {
	a.addTransaction(adversaryStep{0, market.Operation{Kind: market.RevealPacks}})
}

// makeRepeatedLimits returns operations that set the limits of one key. All but the first of each repeatCount succeed without a write.
func makeRepeatedLimits(repeatCount uint64) blockPattern {
	return func(a *adversary, index uint64) {
		a.addTransaction(adversaryStep{0, market.Operation{
			Kind: market.AddLimitedKey, Key: p.MakeAccountKey(keys[1].Public()), Permissions: 2, DailyLimit: 1 + index/repeatCount,
		}})
	}
}

func TestOperationsThatOmitTheirWriteRunInParallel(t *testing.T) {
	for name, pattern := range map[string]blockPattern{"early failures": addEarlyFailure, "repeated limits": makeRepeatedLimits(200)} {
		work := newAdversary(t, 1, 4).countWork(t, pattern, 4096)
		work.requireBounded(t)
		require.LessOrEqual(t, work.rounds, 0.03, "rounds for each slot of %s", name)
	}
}

// With the default work, 32 cores finish 3.5 runs for each slot of the largest block in about 2 s.
func TestRareWritesOfOneKeyCauseFewRuns(t *testing.T) {
	work := newAdversary(t, 1, 4).countWork(t, makeRepeatedLimits(64), 4096)
	work.requireBounded(t)
	var err error
	if work.runs > 3.5 {
		err = fmt.Errorf("%.2f runs for each slot, expected at most 3.5", work.runs)
	}
	knownissue.ExpectFailure(t, err)
}

// addFailureLink adds two purchases of an item. The second succeeds only because the first buyer has bought the previous item.
func addFailureLink(a *adversary, index uint64) {
	purchase := client.BuyItem(2*index+1, 0, adversaryPrice)
	if index > 0 {
		a.addTransaction(adversaryStep{2 * index, purchase})
	}
	a.addTransaction(adversaryStep{2*index + 2, purchase})
}

var costlyPatterns = map[string]blockPattern{
	"plain purchases": func(a *adversary, index uint64) {
		if index == 0 {
			a.addTransaction(adversaryStep{0, client.CreateDrop(newDropID, client.DropTerms{Supply: math.MaxUint32})})
		}
		a.addTransaction(adversaryStep{index, client.BuyDrop(newDropID, 0)})
	},
	"failing atomic transactions": addFailingAtomics,
	"invalid operations after failing atomic transactions": func(a *adversary, index uint64) {
		addFailingAtomics(a, index)
		for range 64 {
			a.addTransaction(adversaryStep{0, createEdition(0)})
		}
	},
	"sliding sets":                          slidingSets["sliding sets"],
	"three sliding sets":                    slidingSets["three sliding sets"],
	"chain of atomic failures":              addAtomicFailureLink,
	"interleaved chains of atomic failures": makeSlidingSets([2]uint64{0, 2}, [2]uint64{0, 1}, [2]uint64{34, 0}, [2]uint64{19, 1}, [2]uint64{34, 2}),
	"sparse chain of atomic failures":       addSparseAtomicFailureLink,
	"chain of failures":                     addFailureLink,
	"chain of failures beside invalid operations": func(a *adversary, index uint64) {
		addFailureLink(a, index)
		a.addTransaction(adversaryStep{0, createEdition(1)}, adversaryStep{0, createSetMember(newDropID + 2)}, adversaryStep{0, createEdition(1)})
		a.addTransaction(adversaryStep{0, createEdition(0)})
	},
	"readers of a price that each plan changes": addPriceChange,
	"early failures":         addEarlyFailure,
	"rare writes of one key": makeRepeatedLimits(64),
}

// addPriceChange adds a section in which an account that the previous one created changes a price, before purchases that read it. A
// plan takes a transaction of an absent account for skipped, so each reveals a further price to all later purchases.
func addPriceChange(a *adversary, index uint64) {
	holder, next := uint64(a.accountCount)+index-1, uint64(a.accountCount)+index
	if index == 0 {
		holder = 2
	}
	a.addTransaction(adversaryStep{holder, client.Transfer(holder, 1)}, adversaryStep{0, client.ListItem(0, 0, 2+index)})
	a.addTransaction(adversaryStep{holder, client.CreateAccount(keys[0].Public())})
	a.addTransaction(adversaryStep{holder, client.Transfer(next, adversaryBalance-4*(index+1))})
	for len(a.slots)%p.MaxBatchTransactions > 0 {
		a.addTransaction(adversaryStep{1, client.BuyItem(0, 0, 1)})
	}
}

// hiddenCounter is an Application with one counter, for whose writers no plan waits. Payload "i" increments it, and any other reads it.
type hiddenCounter struct{ registers }

func (hiddenCounter) DeclareOperation(_ *p.Transaction, declaration *contract.Declaration) bool {
	declaration.AddInput(makeByteKey(registerTable, 0), contract.AccessAttached)
	return true
}

func (hiddenCounter) RunOperation(host contract.Host, transaction *p.Transaction, _ contract.Environment) p.Code {
	key := makeByteKey(registerTable, 0)
	if count := contract.GetCounter(host.Read(key)); string(transaction.Payload) == "i" {
		host.Write(key, contract.EncodeCounter(count+1))
	}
	return p.CodeNone
}

// Each plan reveals one more increment, which invalidates every later run.
func TestWrongGuessesHaveBoundedWork(t *testing.T) {
	a := newAdversary(t, 1, 1)
	a.application = hiddenCounter{}
	a.countWork(t, func(a *adversary, index uint64) {
		transaction := p.Transaction{ChainID: a.committee.ChainID, Nonce: 1<<32 + index, ExpiryMs: 2 * startTimeMs, Payload: []byte("r")}
		if index%64 == 0 {
			transaction.Payload = []byte("i")
		}
		a.slots = append(a.slots, transaction.Sign(keys[0]))
	}, 4096).requireBounded(t)
}

func TestCostlyBlocksHaveBoundedWork(t *testing.T) {
	a := newAdversary(t, 1, 1026)
	for name, pattern := range costlyPatterns {
		t.Run(name, func(t *testing.T) { a.countWork(t, pattern, 1024).requireBounded(t) })
	}
}

func TestFailingAtomicTransactionsRunAtOnce(t *testing.T) {
	const slotCount = 2048
	work := newAdversary(t, 1, 4).countWork(t, addFailingAtomics, slotCount)
	require.LessOrEqual(t, work.runs, 1.5, "runs for each slot")
	// Each transaction has a chain of 4 steps, and a short plan covers 256 slots.
	require.LessOrEqual(t, work.rounds*slotCount, float64(4*(4+slotCount/256)), "rounds")
}

func TestRandomBlocksHaveBoundedWork(t *testing.T) {
	a := newAdversary(t, 1, 256)
	for seed := range uint64(24) {
		genes := drawGenes(rand.New(rand.NewPCG(seed, 0)))
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { a.countWork(t, genes.addTransactions, 512).requireBounded(t) })
	}
}

// BenchmarkSearchForCostlyBlocks mutates a pattern once in each iteration, and keeps the costlier one. It reports the highest counts for
// one slot. Run it with -tags fakecrypto and -benchtime 5000x.
func BenchmarkSearchForCostlyBlocks(b *testing.B) {
	for name, getScore := range map[string]func(blockWork) float64{
		"runs": func(w blockWork) float64 { return w.runs }, "steps": func(w blockWork) float64 { return w.planSteps }, "rounds": func(w blockWork) float64 { return w.rounds },
	} {
		b.Run(name, func(b *testing.B) {
			a, seed := newAdversary(b, 1, 512), rand.Uint64()
			random := rand.New(rand.NewPCG(seed, 0))
			best, highest := drawGenes(random), blockWork{}
			for b.Loop() {
				genes := best.mutate(random)
				if work := a.countWork(b, genes.addTransactions, 768); getScore(work) >= getScore(highest) {
					best, highest = genes, work
				}
			}
			b.Logf("seed=%d work=%+v genes=%x", seed, highest, best)
			highest.requireBounded(b)
		})
	}
}

// BenchmarkCostlyBlocks speculates on a block of the largest size and executes it, on all cores. cpu-us/slot covers both, and ns/op the execution.
func BenchmarkCostlyBlocks(b *testing.B) {
	a := newAdversary(b, p.GetDefaultParameters().Work, p.MaxBlockTransactions+2)
	for name, pattern := range costlyPatterns {
		b.Run(name, func(b *testing.B) {
			next := a.buildBlock(pattern, p.MaxBlockTransactions)
			for b.Loop() {
				b.StopTimer()
				trie, env := a.buildState(), &threadEnv{registry: prometheus.NewRegistry(), completions: make(chan func(), 1024)}
				parent, startTime := p.ResultHeader{StateRoot: trie.Root()}, resources.GetCPUTime()
				engine := execution.NewEngine(env, execution.Config{Application: market.Application{}, Committee: a.committee, State: &lockedState{trie: trie}})
				for index := range next.batches {
					engine.Speculate(&next.batches[index])
					env.runUntilIdle()
				}
				b.StartTimer()
				engine.Execute(parent, next.block, nil, next.batches, func(*execution.Output) {})
				env.runUntilIdle()
				work := readBlockWork(b, env.registry, p.MaxBlockTransactions)
				b.ReportMetric(float64((resources.GetCPUTime()-startTime).Microseconds())/p.MaxBlockTransactions, "cpu-us/slot")
				b.ReportMetric(work.runs, "runs/slot")
				b.ReportMetric(work.planSteps, "steps/slot")
				b.ReportMetric(work.rounds*p.MaxBlockTransactions, "rounds")
			}
		})
	}
}
