package load

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/remint/remint/client"
)

const (
	// Accounts follow the Zipf law P(rank) ~ (offset + rank)^-zipfExponent. With playerOffset, the
	// busiest of 6,000,000 players sends 0.15% of the transactions, which its genesis balance covers.
	// With offset 1, the hottest key receives 12%.
	zipfExponent = 1.1
	playerOffset = 100
	// rankStride is a prime that spreads consecutive ranks over the state.
	rankStride = 2_654_435_761
	// endOfSchedule is the due time of the events past the end.
	endOfSchedule = time.Duration(math.MaxInt64)
)

// generator is the state of a built-in workload in one shard.
type generator struct {
	config       *Config
	accountCount uint64
	// firstDrop and firstAccount derive from the seed alone, so all shards share drops and hot keys.
	firstDrop, firstAccount uint64
	random                  *rand.Rand
	players, hotKeys        *rand.Zipf
	market                  marketState
	raffle                  client.Raffle
	// maxDropPrice is client.AnyPrice under rules version 1.
	maxDropPrice uint64
	// index and dueTime are those of the current transaction, in the schedule of all shards.
	index   uint64
	dueTime time.Duration
}

func newGenerator(config *Config, accountCount uint64) *generator {
	shared := rand.New(rand.NewPCG(config.Seed, 0))
	random := rand.New(rand.NewPCG(config.Seed, 1+config.Shard.Index))
	return &generator{
		config: config, accountCount: accountCount, firstDrop: 1<<32 + shared.Uint64N(1<<48), firstAccount: shared.Uint64N(accountCount),
		random: random, players: rand.NewZipf(random, zipfExponent, playerOffset, accountCount-1),
		hotKeys: rand.NewZipf(random, zipfExponent, 1, accountCount-1), maxDropPrice: dropPrice,
	}
}

// generateEvents interleaves evenly spaced transactions and reads.
func (g *generator) generateEvents(yield func(event, error) bool) {
	config := g.config
	makeTransaction := workloads[config.Workload].makeTransaction
	g.index = config.Shard.Index
	for readIndex := config.Shard.Index; ; {
		var next event
		g.dueTime = g.computeDueTime(g.index, config.WarmupRate, config.Rate)
		switch readTime := g.computeDueTime(readIndex, config.ReadRate, config.ReadRate); {
		case min(g.dueTime, readTime) == endOfSchedule:
			return
		case readTime < g.dueTime:
			next = g.makeRead()
			next.dueTime = readTime
			readIndex += config.Shard.getCount()
		default:
			next = makeTransaction(g)
			next.dueTime, next.copyCount = g.dueTime, g.drawCopyCount()
			g.index += config.Shard.getCount()
		}
		if !yield(next, nil) {
			return
		}
	}
}

func (g *generator) drawCopyCount() int {
	minCount := max(g.config.CopyCount, 1)
	if g.config.MaxCopyCount == 0 || g.dueTime < g.config.Warmup {
		return g.config.CopyCount
	}
	return minCount + g.random.IntN(g.config.MaxCopyCount-minCount+1)
}

// computeDueTime returns the time of event index, when the rate steps from warmupRate to rate.
func (g *generator) computeDueTime(index uint64, warmupRate, rate float64) time.Duration {
	indexAfterStep := float64(index) - warmupRate*g.config.Warmup.Seconds()
	switch {
	case indexAfterStep < 0:
		return time.Duration(float64(index) * float64(time.Second) / warmupRate)
	case indexAfterStep < rate*g.config.Duration.Seconds():
		return g.config.Warmup + time.Duration(indexAfterStep*float64(time.Second)/rate)
	}
	return endOfSchedule
}

// getAccount maps ranks to accounts, one to one below accountCount.
func (g *generator) getAccount(rank uint64) uint64 {
	return (g.firstAccount + rank%g.accountCount*rankStride) % g.accountCount
}

func (g *generator) drawPlayer() uint64 { return g.getAccount(g.players.Uint64()) }

func (g *generator) drawUniformAccount() uint64 { return g.random.Uint64N(g.accountCount) }

func (g *generator) drawPercent() int { return g.random.IntN(100) }

func (g *generator) makeRead() (read event) {
	switch percent := g.drawPercent(); {
	case percent < 50:
		read.readName, read.account = getAccount, g.drawPlayer()
	case percent < 80:
		read.readName, read.operation.Serial = getItem, g.drawPlayer()
	default:
		read.readName, read.operation.Drop = getDrop, g.firstDrop+g.hotKeys.Uint64()%dropCount
	}
	return read
}
