package execution_test

import (
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
)

// BenchmarkTerms takes 100,000 items through each operation on a drop with terms, in blocks of 2,500 and without contract
// work. It reports the CPU time of the verification of each phase, and its chunk data, for each transaction. The phases on drop 0
// and drop 2, which have no terms, are the baselines.
func BenchmarkTerms(b *testing.B) {
	const itemCount, blockSize, issuer, creator, authority = 100_000, 2500, 1, 2, 3
	terms := client.Terms{SaleOnly: true, MinRoyalty: 10, Authority: new(uint64(authority)), PresalePrice: new(uint64(4))}
	for account := range uint64(market.MaxRoyaltyPayees) {
		terms.RoyaltyPayees = append(terms.RoyaltyPayees, client.RoyaltyPayee{Account: 10 + account, Bps: p.MaxBps / market.MaxRoyaltyPayees})
	}
	creations := []client.Operation{
		client.CreateDrop(1, client.DropTerms{Supply: itemCount, Price: 9, RoyaltyBps: 1000, StartTimeMs: math.MaxUint64, Terms: terms}),
		client.CreateDrop(2, client.DropTerms{Supply: itemCount, Price: 9}),
	}
	getBuyer := func(index uint64) uint64 { return (index*7919 + 13) % itemCount }
	phases := []struct {
		name string
		make func(index uint64) (uint64, client.Operation)
	}{
		{"allow_buyer", func(i uint64) (uint64, client.Operation) { return creator, client.AllowBuyer(1, i) }},
		{"buy_presale", func(i uint64) (uint64, client.Operation) { return i, client.BuyPresale(1, 4, nil, true) }},
		{"plain-buy_drop", func(i uint64) (uint64, client.Operation) { return i, client.BuyDrop(2, 9) }},
		{"list_item", func(i uint64) (uint64, client.Operation) { return i, client.ListItem(1, i, 200) }},
		{"plain-list_item", func(i uint64) (uint64, client.Operation) { return i, client.ListItem(0, i, 200) }},
		{"buy_item", func(i uint64) (uint64, client.Operation) {
			return getBuyer(i), client.BuyItem(1, i, 200).WithAcceptedTerms()
		}},
		{"plain-buy_item", func(i uint64) (uint64, client.Operation) { return getBuyer(i), client.BuyItem(0, i, 200) }},
		{"freeze_item", func(i uint64) (uint64, client.Operation) { return authority, client.FreezeItem(1, i) }},
		{"unfreeze_item", func(i uint64) (uint64, client.Operation) { return authority, client.UnfreezeItem(1, i) }},
		{"force_transfer", func(i uint64) (uint64, client.Operation) { return authority, client.ForceTransfer(1, i, i) }},
		{"hold_funds", func(i uint64) (uint64, client.Operation) {
			return issuer, client.HoldFunds(i, 5, "h"+strconv.FormatUint(i, 10))
		}},
		{"release_funds", func(i uint64) (uint64, client.Operation) {
			return issuer, client.ReleaseFunds(i, i, 5, "r"+strconv.FormatUint(i, 10))
		}},
	}
	s := &scenario{committee: newCommittee(p.Parameters{
		RulesVersion: p.Rules6, Fee: 1, ChunkTransactions: p.MaxBatchTransactions, CongestionLimit: 4,
		Money: p.Money{Issuer: p.MakeOptionalAccount(issuer), IssuerMayHold: true},
	})}
	for b.Loop() {
		trie, nonce := buildGenesis(b, itemCount, 10*itemCount), uint64(0)
		parent := &p.ResultHeader{StateRoot: trie.Root()}
		runPhase := func(count uint64, makeOperation func(uint64) (uint64, client.Operation)) (meter cpuMeter, byteCount int) {
			for first := uint64(0); first < count; first += blockSize {
				var transactions []p.RawTransaction
				for index := first; index < min(first+blockSize, count); index++ {
					sender, operation := makeOperation(index)
					transactions, nonce = append(transactions, s.signWithKey(sender, nonce, 0, operation)), nonce+1
				}
				next := makeBlock(parent.Height+1, p.MaxBatchTransactions, transactions).useContentTrees()
				output := execution.ExecuteBlock(market.Application{}, s.committee, trie, parent, next.block, nil, next.batches)
				parent = &output.Executed.Result.Header
				for index, data := range output.ChunkData {
					for _, outcome := range output.Executed.Effects[index].Outcomes {
						require.Equal(b, p.CodeNone, outcome.Reason)
					}
					byteCount += len(data)
					meter.measureCall(func() {
						_, err := execution.VerifyChunk(market.Application{}, s.committee, parent, &output.Executed.Result.Chunks[index], data)
						require.NoError(b, err)
					})
				}
			}
			return meter, byteCount
		}
		runPhase(uint64(len(creations)), func(index uint64) (uint64, client.Operation) { return creator, creations[index] })
		for _, phase := range phases {
			meter, byteCount := runPhase(itemCount, phase.make)
			b.ReportMetric(float64(meter.cpuTime.Microseconds())/itemCount, phase.name+"-µs")
			b.ReportMetric(float64(byteCount)/itemCount, phase.name+"-B")
		}
	}
}
