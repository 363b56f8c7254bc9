package execution_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/parallel"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// transferLoad is random transfers, whose nonces come from instanceCount client instances.
type transferLoad struct {
	accountCount, senderCount, transferCount, instanceCount int
	hasExpiringNonces                                       bool
}

// makeBlock returns the load from new instances. Each height follows the retention of the previous one.
func (l transferLoad) makeBlock(committee *p.Committee, height uint64) testBlock {
	random, timeMs := rand.New(rand.NewPCG(height, 0)), startTimeMs+2*height*contract.NonceRetentionMs
	transactions, signed := make([]p.Transaction, l.transferCount), make([]p.RawTransaction, l.transferCount)
	firstNonce, counts := uint64(0), map[uint64]uint64{}
	for index := range transactions {
		if index%(l.transferCount/l.instanceCount) == 0 {
			firstNonce, counts = random.Uint64N(1<<44)*contract.NoncesPerWord, map[uint64]uint64{}
		}
		sender := uint64(random.IntN(l.senderCount))
		transactions[index] = p.Transaction{
			ChainID: committee.ChainID, Account: sender, Nonce: firstNonce + counts[sender], ExpiryMs: timeMs + 300_000, HasExpiringNonce: l.hasExpiringNonces,
			Payload: market.Operation{Kind: market.Transfer, To: uint64(random.IntN(l.accountCount)), Amount: 1}.Encode(),
		}
		counts[sender]++
	}
	parallel.ForEach(len(signed), func(index int) { signed[index] = transactions[index].Sign(keys[0]) })
	made := makeBlock(height, p.MaxBatchTransactions, signed)
	made.block.Header.TimeMs = timeMs
	return made
}

func (l transferLoad) newScenario() *scenario {
	parameters := p.GetDefaultParameters()
	parameters.Work = 1
	return &scenario{committee: newCommittee(parameters), accountCount: l.accountCount, balance: 1_000_000}
}

func countEntries(trie *state.Trie) (count int) {
	trie.Scan(state.Key{}, func(state.Entry) bool { count++; return true })
	return count
}

func TestTransfersStopGrowingTheState(t *testing.T) {
	load := transferLoad{accountCount: 50, senderCount: 3, transferCount: 600, instanceCount: 100, hasExpiringNonces: true}
	s := load.newScenario()
	c, reference := newCluster(t, s, 1, 1), s.newReference(t)
	// The fee pool, the activation, two levels of buckets for each sender, and the counters of each account.
	maxEntryCount := countEntries(reference.trie) + 2 + 17*load.senderCount + load.accountCount
	for height := uint64(1); height <= 5; height++ {
		next := load.makeBlock(s.committee, height)
		output := c.executeBlock(t, next)
		reference.checkOutput(t, next, output)
		for index, chunk := range output.Executed.Result.Chunks {
			if _, err := execution.VerifyChunk(market.Application{}, s.committee, &output.Executed.Result.Header, &chunk, output.ChunkData[index]); err != nil {
				t.Fatal(err)
			}
		}
		if count := countEntries(reference.trie); count > maxEntryCount {
			t.Fatalf("height=%d: %d entries, expected at most %d", height, count, maxEntryCount)
		}
	}
}

// BenchmarkNonceState reports the entries after a first and a tenth round of a load, and the bytes
// per transaction that verifiers and archives get in those rounds.
func BenchmarkNonceState(b *testing.B) {
	for name, load := range map[string]transferLoad{
		"few accounts":          {accountCount: 1000, senderCount: 1000, instanceCount: 20},
		"returning players":     {accountCount: 20_000, senderCount: 20_000, instanceCount: 20_000},
		"new players":           {accountCount: 1_000_000, senderCount: 1_000_000, instanceCount: 20_000},
		"hot sender":            {accountCount: 1000, senderCount: 1, instanceCount: 1},
		"hot sender, stateless": {accountCount: 1000, senderCount: 1, instanceCount: 20_000},
	} {
		for _, load.hasExpiringNonces = range []bool{false, true} {
			b.Run(fmt.Sprint(name, "/expiring=", load.hasExpiringNonces), func(b *testing.B) {
				load.transferCount = 20_000
				s := load.newScenario()
				for b.Loop() {
					trie := buildGenesis(b, s.accountCount, s.balance)
					for height := uint64(1); height <= 10; height++ {
						next := load.makeBlock(s.committee, height)
						output := execution.ExecuteBlock(market.Application{}, s.committee, trie, &p.ResultHeader{StateRoot: trie.Root()}, next.block, nil, next.batches)
						if height == 1 || height == 10 {
							reportSizes(b, trie, output, load.transferCount)
						}
					}
				}
			})
		}
	}
}

func reportSizes(b *testing.B, trie *state.Trie, output *execution.Output, transactionCount int) {
	chunkBytes, height := 0, output.Executed.Block.Header.Height
	for _, data := range output.ChunkData {
		chunkBytes += len(data)
	}
	b.ReportMetric(float64(countEntries(trie)), fmt.Sprint("entries@", height))
	b.ReportMetric(float64(chunkBytes/transactionCount), fmt.Sprint("chunk-B/tx@", height))
	b.ReportMetric(float64(len(wire.Encode(&output.Executed))/transactionCount), fmt.Sprint("archive-B/tx@", height))
}
