package execution_test

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/contracttest"
)

const (
	collectorCount = 4
	// startTimeMs is 2030-01-01 UTC, the start of a simulation.
	startTimeMs = 1_893_456_000_000
)

// Every genesis account has keys[0].
var keys = []*eddsa.PrivateKey{eddsa.NewPrivateKey([32]byte{1}), eddsa.NewPrivateKey([32]byte{2})}

// reporter is the part of testing.TB that rapid.T also has.
type reporter interface {
	Fatalf(format string, arguments ...any)
}

func newCommittee(parameters protocol.Parameters) *protocol.Committee {
	genesis := protocol.Genesis{Parameters: parameters, Collectors: make([]protocol.Member, collectorCount), Verifiers: make([]protocol.Member, 1)}
	return &protocol.Committee{Genesis: genesis, ChainID: protocol.ChainID{1}}
}

func buildGenesis(t reporter, accountCount int, balance uint64) *state.Trie {
	trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{{PublicKey: keys[0].Public(), Balance: balance}}, accountCount), true)
	if err != nil {
		t.Fatalf("%v", err)
	}
	return trie
}

// lockedState implements execution.State.
type lockedState struct {
	mutex sync.RWMutex
	trie  *state.Trie
}

func (*lockedState) Prefetch([]state.Key) {}

func (*lockedState) IsResident() bool { return true }

func (s *lockedState) Read(read func(*state.Trie)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	read(s.trie)
}

func (s *lockedState) Advance(apply func(*state.Trie) *protocol.ExecutedBlock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	apply(s.trie)
}

func getMetric(t reporter, registry prometheus.Gatherer, name string) float64 {
	families, err := registry.Gather()
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
		}
	}
	t.Fatalf("metric %s is absent, error=%v", name, err)
	return 0
}

type testBlock struct {
	block   *protocol.Block
	batches []protocol.Batch
}

func makeBlock(height uint64, batchSize int, transactions []protocol.RawTransaction) testBlock {
	made := testBlock{block: &protocol.Block{Header: protocol.BlockHeader{Height: height, TimeMs: startTimeMs + 100*height}}}
	for group := range slices.Chunk(transactions, batchSize) {
		batch := protocol.NewBatch(len(made.batches)%collectorCount, height, group)
		made.batches, made.block.Payload.Batches = append(made.batches, batch), append(made.block.Payload.Batches, batch.Header)
	}
	return made
}

// useContentTrees gives each batch of b the header that a collector of the latest rules makes. Execution accepts it under all rules.
func (b testBlock) useContentTrees() testBlock {
	committee := newCommittee(protocol.GetDefaultParameters())
	for index, batch := range b.batches {
		b.batches[index] = committee.Batches().MakeBatch(batch.Header.Author, batch.Header.ExpiryHeight, batch.Transactions)
		for _, raw := range batch.Transactions {
			var declared contract.DeclaredTransaction
			declared.ParseRaw(market.Application{}, committee.ChainID, raw)
			b.batches[index].Header.LogRecordCount += declared.CountLogRecords()
		}
		b.block.Payload.Batches[index] = b.batches[index].Header
	}
	return b
}

// scenario is a chain of blocks over so few keys that most transactions conflict.
type scenario struct {
	committee    *protocol.Committee
	accountCount int
	balance      uint64
	blocks       []testBlock
	// application, if not nil, replaces the marketplace, and workerApplication replaces that on the workers.
	application, workerApplication execution.Application
}

func (s *scenario) getApplication() execution.Application {
	return cmp.Or[execution.Application](s.application, market.Application{})
}

func generateScenario(seed uint64) *scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &scenario{accountCount: 2 + random.IntN(6), balance: 5 << random.IntN(8), committee: newCommittee(protocol.Parameters{
		RulesVersion: protocol.Rules1 + protocol.RulesVersion(min(seed%3, 1)), Work: 2, Fee: 1, ChunkTransactions: 8 << random.IntN(4), CongestionLimit: 1 + random.IntN(4),
	})}
	s.committee.Verifiers, s.committee.Parameters.SecurityBits = make([]protocol.Member, 1+seed%2*545), 30
	var history []protocol.RawTransaction
	for height := range uint64(4) {
		start := len(history)
		for range random.IntN(70) {
			history = append(history, s.generateTransaction(random, history))
		}
		s.blocks = append(s.blocks, makeBlock(height+1, 1+random.IntN(8), history[start:]))
		if height%2 == 1 {
			s.blocks[height].useContentTrees()
		}
	}
	return s
}

func (s *scenario) generateTransaction(random *rand.Rand, history []protocol.RawTransaction) protocol.RawTransaction {
	drawAccount := func() uint64 { return random.Uint64N(uint64(s.accountCount) + 1) }
	drawAmount := func() uint64 { return random.Uint64N(s.balance) >> random.IntN(6) }
	transaction := protocol.Transaction{
		ChainID: s.committee.ChainID, Account: drawAccount(), Nonce: random.Uint64N(600), ExpiryMs: startTimeMs + 60_000,
	}
	operation := market.Operation{
		Kind: market.OperationKind(1 + random.IntN(9)), To: drawAccount(), Amount: drawAmount(), Drop: random.Uint64N(3),
		Serial: random.Uint64N(2), Price: drawAmount(), MaxPrice: drawAmount(), Supply: random.Uint64N(8), Limit: random.Uint64N(3),
		RoyaltyBps: random.Uint64N(11_000), StartTimeMs: startTimeMs + random.Uint64N(300), PublicKey: keys[random.IntN(8)/7].Public(),
		HasMaxPrice: len(history)%3 == 0, HasCreator: len(history)%9 == 0,
	}
	// Half of the nonces are scattered over words, so that buckets overflow.
	if transaction.HasExpiringNonce = len(history)%4 > 0 && (s.committee.Parameters.RulesVersion > protocol.Rules1 || len(history)%16 == 1); transaction.Nonce%2 == 0 {
		transaction.Nonce *= 64
	}
	if operation.Kind >= market.ListItem && random.IntN(3) > 0 {
		operation.Drop, transaction.Account = 0, random.Uint64N(2)
	}
	transaction.Payload = operation.Encode()
	key := keys[random.IntN(8)/7]
	switch random.IntN(40) {
	case 0:
		return transaction.Sign(key)[:1+random.IntN(60)]
	case 1:
		raw := transaction.Sign(key)
		raw[len(raw)-40] ^= 1
		return raw
	case 2:
		transaction.ChainID[0]++
	case 3, 4:
		transaction.ExpiryMs = startTimeMs + 100*random.Uint64N(4)
	case 5, 6, 7:
		if len(history) > 0 {
			return history[random.IntN(len(history))]
		}
	}
	return transaction.Sign(key)
}

// reference executes blocks sequentially, without the code under test.
type reference struct {
	*scenario
	ledger *contracttest.Ledger
	trie   *state.Trie
}

func (s *scenario) newReference(t reporter) *reference {
	trie := buildGenesis(t, s.accountCount, s.balance)
	return &reference{s, contracttest.NewLedger(s.getApplication(), trie, s.committee.Parameters), trie}
}

// checkOutput executes next and compares the outcomes, work digest and end root of each chunk.
func (r *reference) checkOutput(t reporter, next testBlock, output *execution.Output) {
	ranges, height := r.committee.Results().SplitChunks(next.block, nil), next.block.Header.Height
	r.ledger.Committee, r.ledger.Height, r.ledger.TimeMs = r.committee, height, next.block.Header.TimeMs
	for index, batches := range protocol.DistributeBatches(ranges, next.batches) {
		before := maps.Clone(r.ledger.Values)
		outcomes, digests := r.ledger.ExecuteChunk(r.committee.ChainID, ranges[index].Trim, batches)
		for key, value := range r.ledger.Values {
			if !bytes.Equal(value, before[key]) {
				r.trie.Update([]state.Entry{{Key: key, Leaf: state.Leaf{Value: value, Height: height}}})
			}
		}
		for key := range before {
			if r.ledger.Values[key] == nil {
				r.trie.Update([]state.Entry{{Key: key}})
			}
		}
		if actual := output.Executed.Effects[index].Outcomes; !slices.Equal(actual, outcomes) {
			t.Fatalf("height=%d chunk=%d: outcomes=%v, expected %v", height, index, actual, outcomes)
		}
		if output.WorkDigests[index] != merkle.ComputeRoot(digests) || output.Executed.Result.Chunks[index].EndRoot != r.trie.Root() {
			t.Fatalf("height=%d chunk=%d: the work digest or EndRoot differs from sequential execution", height, index)
		}
	}
}

// executeBlocks returns the output of ExecuteBlock for each block.
func (s *scenario) executeBlocks(t reporter) (outputs []*execution.Output) {
	trie := buildGenesis(t, s.accountCount, s.balance)
	parent := &protocol.ResultHeader{StateRoot: trie.Root()}
	for _, next := range s.blocks {
		output := execution.ExecuteBlock(s.getApplication(), s.committee, trie, parent, next.block, nil, next.batches)
		outputs, parent = append(outputs, output), &output.Executed.Result.Header
	}
	return outputs
}

func countCongested(output *execution.Output) (count uint64) {
	for _, effects := range output.Executed.Effects {
		for _, outcome := range effects.Outcomes {
			if outcome.Reason == protocol.CodeCongested {
				count++
			}
		}
	}
	return count
}
