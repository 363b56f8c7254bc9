package state

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

var accountCount = flag.Uint64("accounts", 6_000_000, "number of accounts, and of items, in benchmark tries")

const collectionCount = 8

// marketplace generates the state and the steps of a marketplace in which random accounts buy
// consecutive items of one collection.
type marketplace struct {
	trie       *Trie
	random     *rand.Rand
	nextSerial uint64
	height     uint64
}

func newMarketplace(b *testing.B) *marketplace {
	builder, value := NewBuilder(), make([]byte, 40)
	serialCount := *accountCount / collectionCount
	for index := range 2 * *accountCount {
		entry := Entry{makeKey(1, index, 0, 0), Leaf{Value: value}}
		if item := index - *accountCount; index >= *accountCount {
			entry = Entry{makeKey(2, item/serialCount, 1, item%serialCount), Leaf{Value: value[:17]}}
		}
		if err := builder.Add(entry); err != nil {
			b.Fatal(err)
		}
	}
	return &marketplace{trie: builder.Finish(), random: rand.New(rand.NewPCG(1, 2)), nextSerial: serialCount}
}

// drawStep writes 128 senders with their nonce words, 32 counters, 64 payees, 110 items and 3 hot keys.
func (m *marketplace) drawStep() (step Step) {
	m.height++
	addWrite := func(key Key, length int) {
		step.Writes = append(step.Writes, Entry{key, Leaf{Value: make([]byte, length), Height: m.height}})
	}
	for index := range 192 {
		id := m.random.Uint64N(*accountCount)
		addWrite(makeKey(1, id, 0, 0), 40)
		if index < 128 {
			addWrite(makeKey(1, id, 1, 0), 32)
		}
		if index < 32 {
			addWrite(makeKey(1, id, 2, 3), 8)
		}
	}
	for range 110 {
		addWrite(makeKey(2, 3, 1, m.nextSerial), 17)
		m.nextSerial++
	}
	for _, key := range []Key{makeKey(0, 0, 0, 0), makeKey(1, 3, 0, 0), makeKey(2, 3, 0, 0)} {
		addWrite(key, 40)
	}
	slices.SortFunc(step.Writes, func(a, b Entry) int { return CompareKeys(a.Key, b.Key) })
	step.Writes = slices.CompactFunc(step.Writes, func(a, b Entry) bool { return a.Key == b.Key })
	for _, entry := range step.Writes {
		step.Keys = append(step.Keys, entry.Key)
	}
	return step
}

// runWithSteps times operation on stepCount new steps per iteration.
func (m *marketplace) runWithSteps(b *testing.B, name string, stepCount int, operation func(b *testing.B, steps []Step)) {
	b.Run(fmt.Sprintf("%s/steps=%d", name, stepCount), func(b *testing.B) {
		b.ReportAllocs()
		steps := make([]Step, stepCount)
		for b.Loop() {
			b.StopTimer()
			for index := range steps {
				steps[index] = m.drawStep()
			}
			b.StartTimer()
			operation(b, steps)
		}
	})
}

func BenchmarkBuild(b *testing.B) {
	var market *marketplace
	for b.Loop() {
		market = newMarketplace(b)
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(market.trie.Len()), "B/leaf")
}

func BenchmarkMarketplace(b *testing.B) {
	market := newMarketplace(b)
	trie := market.trie
	for _, stepCount := range []int{20, 80} {
		market.runWithSteps(b, "ApplySteps", stepCount, func(b *testing.B, steps []Step) {
			trie.ApplySteps(steps, func(index int, proof []byte) {
				if index == 0 {
					b.ReportMetric(float64(len(proof)), "B/proof")
				}
			})
		})
	}
	market.runWithSteps(b, "ProveAndUpdate", 20, func(_ *testing.B, steps []Step) {
		for _, step := range steps {
			trie.Prove(step.Keys)
			trie.Update(step.Writes)
		}
	})
	market.runWithSteps(b, "Get", 1, func(_ *testing.B, steps []Step) {
		for _, key := range steps[0].Keys {
			trie.Get(key)
		}
	})
	leaves := make([]Leaf, 1000)
	market.runWithSteps(b, "GetMany", 1, func(_ *testing.B, steps []Step) { trie.GetMany(steps[0].Keys, leaves) })
	step := market.drawStep()
	proof := trie.Prove(step.Keys)
	b.Run("Verify", func(b *testing.B) {
		for b.Loop() {
			partial, err := OpenProof(trie.Root(), proof)
			if err == nil {
				_, _, err = partial.ApplyStep(step)
			}
			if err != nil {
				b.Fatal(err)
			}
		}
	})
}

func BenchmarkHashBranch(b *testing.B) {
	var hashes hashPair
	for b.Loop() {
		hashes[0] = hashBranch(1, &hashes)
	}
}
