package execution_test

import (
	"math"
	"math/rand/v2"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// traffic generates the blocks of a workload.
type traffic struct {
	committee    *protocol.Committee
	accountCount uint64
	random       *rand.Rand
	zipf         *rand.Zipf
	// offset separates the drops and items of workloads that share a state.
	offset uint64
	// index counts the generated transactions.
	index  uint64
	nonces map[uint64]uint64
	// blockSize is the transaction count of the block being generated.
	blockSize uint64
}

func newTraffic(committee *protocol.Committee, accountCount, offset uint64) *traffic {
	g := &traffic{committee: committee, accountCount: accountCount, offset: offset, nonces: map[uint64]uint64{}}
	g.restartRandom()
	return g
}

// restartRandom repeats the sequence of accounts.
func (g *traffic) restartRandom() {
	g.random = rand.New(rand.NewPCG(g.offset, 0))
	g.zipf = rand.NewZipf(g.random, 1.1, 10, g.accountCount-1)
}

// scatterAccount maps rank to an account that is far from those of the neighbouring ranks.
func (g *traffic) scatterAccount(rank uint64) uint64 {
	return (g.offset + rank) * 2_654_435_761 % g.accountCount
}

func (g *traffic) drawAccount() uint64 { return g.scatterAccount(g.zipf.Uint64()) }

func (g *traffic) makeTransfer(sender uint64) (uint64, market.Operation) {
	return sender, market.Operation{Kind: market.Transfer, To: g.random.Uint64N(g.accountCount), Amount: 1}
}

// makeDropTraffic creates a drop every period transactions. 85% of the others buy from the latest one.
func (g *traffic) makeDropTraffic(period, supply, limit uint64) (uint64, market.Operation) {
	operation := market.Operation{Kind: market.BuyDrop, Drop: g.offset + 1 + g.index/period, Supply: supply, Price: 10, Limit: limit}
	if g.index%period == 0 {
		operation.Kind = market.CreateDrop
	} else if g.random.IntN(100) >= 85 {
		return g.makeTransfer(g.drawAccount())
	}
	return g.drawAccount(), operation
}

// makeAirdropTraffic has one creator mint from one drop.
func (g *traffic) makeAirdropTraffic() (uint64, market.Operation) {
	operation := market.Operation{Kind: market.MintItem, Drop: g.offset + 1, Supply: math.MaxUint64, To: g.random.Uint64N(g.accountCount)}
	if g.index == 0 {
		operation.Kind = market.CreateDrop
	}
	return g.scatterAccount(0), operation
}

// makeMarketTraffic lists an item and then has buyerCount buyers, lag listings later.
func (g *traffic) makeMarketTraffic(buyerCount, lag uint64) (uint64, market.Operation) {
	listing := g.index/(buyerCount+1) + lag
	if g.index%(buyerCount+1) == 0 {
		return g.scatterAccount(listing), market.Operation{Kind: market.ListItem, Serial: g.scatterAccount(listing), Price: 10}
	}
	return g.drawAccount(), market.Operation{Kind: market.BuyItem, Serial: g.scatterAccount(listing - lag), MaxPrice: 10}
}

// makeRepricingTraffic has owners list their genesis items, half of them one of 4 hot items. One
// transaction in 8 offers less than the price.
func (g *traffic) makeRepricingTraffic() (uint64, market.Operation) {
	owner := g.drawAccount()
	if g.random.IntN(2) == 0 {
		owner = g.scatterAccount(g.random.Uint64N(4))
	}
	if g.random.IntN(8) == 0 {
		return g.drawAccount(), market.Operation{Kind: market.BuyItem, Serial: owner}
	}
	return owner, market.Operation{Kind: market.ListItem, Serial: owner, Price: 1 + g.random.Uint64N(100)}
}

type workload struct {
	name          string
	makeOperation func(*traffic) (sender uint64, operation market.Operation)
}

var workloads = []workload{
	{"uniform", func(g *traffic) (uint64, market.Operation) { return g.makeTransfer(g.random.Uint64N(g.accountCount)) }},
	{"hot-sender", func(g *traffic) (uint64, market.Operation) { return g.makeTransfer(g.scatterAccount(0)) }},
	{"drop", func(g *traffic) (uint64, market.Operation) {
		return g.makeDropTraffic(math.MaxUint64, math.MaxUint64, 0)
	}},
	{"drop-limit", func(g *traffic) (uint64, market.Operation) {
		return g.makeDropTraffic(math.MaxUint64, math.MaxUint64, 2)
	}},
	{"sell-out", func(g *traffic) (uint64, market.Operation) {
		return g.makeDropTraffic(math.MaxUint64, 2*g.blockSize, 0)
	}},
	{"moving-drops", func(g *traffic) (uint64, market.Operation) {
		return g.makeDropTraffic(5*g.blockSize/2, g.blockSize, 0)
	}},
	{"market", func(g *traffic) (uint64, market.Operation) { return g.makeMarketTraffic(1, 500) }},
	{"repricing", (*traffic).makeRepricingTraffic},
	{"contended-listing", func(g *traffic) (uint64, market.Operation) { return g.makeMarketTraffic(1000, 1) }},
	{"airdrop", (*traffic).makeAirdropTraffic},
	{"burn", func(g *traffic) (uint64, market.Operation) {
		owner := g.scatterAccount(g.index)
		return owner, market.Operation{Kind: market.BurnItem, Serial: owner}
	}},
}

func (g *traffic) generateBlock(w workload, height uint64, transactionCount, batchSize int) testBlock {
	g.blockSize = uint64(transactionCount)
	transactions := make([]protocol.Transaction, transactionCount)
	for index := range transactions {
		sender, operation := w.makeOperation(g)
		transactions[index] = protocol.Transaction{
			ChainID: g.committee.ChainID, Account: sender, Nonce: g.offset<<16 + g.nonces[sender], ExpiryMs: 2 * startTimeMs, Payload: operation.Encode(),
			HasExpiringNonce: g.committee.Parameters.RulesVersion >= protocol.Rules2,
		}
		g.nonces[sender]++
		g.index++
	}
	signed := make([]protocol.RawTransaction, transactionCount)
	parallel.ForEach(transactionCount, func(index int) { signed[index] = transactions[index].Sign(keys[0]) })
	return makeBlock(height, batchSize, signed).useContentTrees()
}
