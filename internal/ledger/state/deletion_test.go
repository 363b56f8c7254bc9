package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// drawDeletingSteps returns steps that follow start, which it does not change.
func (g generator) drawDeletingSteps(start reference, maxCount int) []Step {
	steps, current := make([]Step, 1+g.IntN(6)), maps.Clone(start)
	for index := range steps {
		keys := g.drawKeys(maxCount / (1 + g.IntN(4)))
		steps[index] = g.drawStep(keys, current.listKeys(), 0.7, []float64{0, 0.02, 0.5}[g.IntN(3)])
		current.applyWrites(steps[index].Writes)
	}
	return steps
}

// requireSteps applies steps to trie and to expected, and requires that each proof lets a Partial compute the next root.
func requireSteps(t *testing.T, trie *Trie, expected reference, steps []Step) {
	root, proofs := trie.Root(), make([][]byte, len(steps))
	roots := trie.ApplySteps(steps, func(index int, proof []byte) { proofs[index] = slices.Clone(proof) })
	for index, step := range steps {
		require.Equal(t, expected.proveKeys(step.Keys), proofs[index], "proof of step %d", index)
		partial, err := OpenProof(root, proofs[index])
		require.NoError(t, err)
		proof, partialRoot, err := partial.ApplyStep(step)
		require.NoError(t, err)
		expected.applyWrites(step.Writes)
		root = expected.computeRoot()
		require.Equal(t, proofs[index], proof, "proof of step %d in the Partial", index)
		partial.Release()
		require.Equal(t, root, roots[index], "root after step %d", index)
		require.Equal(t, root, partialRoot, "root after step %d in the Partial", index)
	}
	requireState(t, trie, expected)
}

func TestStepsWithDeletionsMatchReference(t *testing.T) {
	runSeeds(t, func(t *testing.T, random generator, maxCount int) {
		t.Parallel()
		trie, expected := random.drawState(t, maxCount)
		for range 3 {
			requireSteps(t, trie, expected, random.drawDeletingSteps(expected, maxCount))
		}
	})
}

func TestDatabaseRecoversStepsWithDeletions(t *testing.T) {
	runPagedSeeds(t, func(f *pagedFixture) {
		expected := reference{}
		f.expected.Scan(Key{}, func(entry Entry) bool {
			expected[entry.Key] = Leaf{Value: slices.Clone(entry.Leaf.Value), Height: entry.Leaf.Height}
			return true
		})
		for range 4 {
			steps := f.random.drawDeletingSteps(expected, f.maxCount/4)
			f.database.Write(func(trie *Trie) { requireSteps(f.T, trie, expected, steps) })
			for _, step := range steps {
				f.expected.Update(step.Writes)
				f.updates = append(f.updates, step.Writes)
			}
			for range f.random.IntN(6) {
				f.advanceSweep()
			}
			if f.random.IntN(3) == 0 {
				f.crashAndRecover()
			}
		}
		f.crashAndRecover()
		f.requireSameReads()
	})
}

func makeDeletableKey(id uint64) Key { return makeKey(protocol.ActivationTable+1, id, 0, 0) }

// makeChurnStep creates the deletable keys of generation, and deletes those of the previous one.
func makeChurnStep(generation, keyCount uint64, valueBytes int) (step Step) {
	for id := (max(generation, 1) - 1) * keyCount; id < (generation+1)*keyCount; id++ {
		entry := Entry{Key: makeDeletableKey(id)}
		if id >= generation*keyCount {
			entry.Leaf.Value = make([]byte, valueBytes)
		}
		step.Keys, step.Writes = append(step.Keys, entry.Key), append(step.Writes, entry)
	}
	return step
}

func TestDeletionFreesMemoryAndDisk(t *testing.T) {
	const keyCount, generationCount = 5000, 12
	pages := storage.NewMemory()
	database := importDatabase(t, pages, makeSource(makeAccounts(1000), SectionEntries), 1<<30)
	applyAndStore := func(step Step) (statistics Statistics, storedBytes int) {
		database.Write(func(trie *Trie) { trie.ApplySteps([]Step{step}, func(int, []byte) {}) })
		// An obsolete page stays for the sweep in which it is found and for one more.
		for sweepCount := 0; sweepCount < 2; {
			database.Read(func(*Trie) {
				changes, isFinished := database.CaptureNext(MaxCapturePages)
				require.NoError(t, database.WriteChanges([]*Changes{changes}, &storage.Batch{}))
				if isFinished {
					sweepCount++
				}
			})
		}
		require.NoError(t, pages.Scan(nil, nil, func(key, value []byte) bool {
			storedBytes += len(key) + len(value)
			return true
		}))
		return database.GetStatistics(), storedBytes
	}
	database.Read(func(trie *Trie) { trie.Scan(Key{}, func(Entry) bool { return true }) })
	database.Evict()
	start, startBytes := applyAndStore(Step{})
	first, firstBytes := applyAndStore(makeChurnStep(0, keyCount, 40))
	for generation := uint64(1); generation < generationCount; generation++ {
		current, storedBytes := applyAndStore(makeChurnStep(generation, keyCount, 40))
		require.Equal(t, first.CachedBytes, current.CachedBytes)
		require.LessOrEqual(t, current.AllocatedBytes, 2*first.AllocatedBytes)
		require.Less(t, storedBytes, firstBytes*5/4)
	}
	end, endBytes := applyAndStore(makeChurnStep(generationCount, keyCount, 0))
	require.Equal(t, start.EntryCount, end.EntryCount)
	require.Equal(t, start.CachedBytes, end.CachedBytes)
	require.Less(t, endBytes, startBytes*5/4)
}

func TestEmptiedDeletableTableKeepsOtherTablesSharded(t *testing.T) {
	entries := makeAccounts(4096)
	activation := Entry{Key{protocol.ActivationTable}, Leaf{Value: []byte{1}}}
	trie := buildTrie(t, append(entries, activation, Entry{makeDeletableKey(0), activation.Leaf}))
	step := Step{Writes: append(entries, Entry{Key: makeDeletableKey(0)}, Entry{Key{protocol.LastDeletableTable}, activation.Leaf})}
	step.Keys = listKeys(step.Writes)
	root := &shard{top: trie.root, steps: []Step{step}, keyCount: len(step.Keys), deletionCount: 1}
	for _, unsplit := range trie.store.splitShard(nil, root, minShardKeyCount) {
		require.LessOrEqual(t, unsplit.keyCount, minShardKeyCount)
	}
}

func TestAbsenceOfADeletableKeyProvesOnlyItsHeight(t *testing.T) {
	const sealedHeight = 9
	present, absent, permanent := makeDeletableKey(1), makeDeletableKey(2), makeKey(1, 1, 0, 0)
	trie := buildTrie(t, []Entry{{present, Leaf{Value: []byte{1}, Height: 3}}})
	proof := &protocol.ValueProof{StateProof: trie.Prove([]Key{present})}
	proof.Seal.Header = protocol.ResultHeader{Height: sealedHeight, StateRoot: trie.Root()}
	for _, test := range []struct {
		key      Key
		height   uint64
		isProven bool
	}{
		{absent, sealedHeight, true}, {absent, sealedHeight - 1, false}, {absent, sealedHeight + 1, false},
		{present, 3, true}, {present, 2, false}, {permanent, 0, true}, {Key{protocol.LastDeletableTable + 1}, 0, true},
	} {
		_, err := GetProvenValue(proof, test.key, test.height)
		require.Equal(t, test.isProven, err == nil, "key=%x, height=%d: %v", test.key, test.height, err)
	}
}

// BenchmarkDeletion creates and then deletes 100 scattered keys of a deletable table, each time in one proven step.
func BenchmarkDeletion(b *testing.B) {
	const stepKeyCount = 100
	for _, entryCount := range []uint64{1000, 1_000_000} {
		b.Run(fmt.Sprint("entries=", entryCount), func(b *testing.B) {
			trie, random := buildTrie(b, makeChurnStep(0, entryCount, 40).Writes), newGenerator(1)
			var durations [2]time.Duration
			for b.Loop() {
				var steps [2]Step
				for index := range uint64(stepKeyCount) {
					key := makeDeletableKey((index*entryCount + random.Uint64N(entryCount)) / stepKeyCount)
					key[KeySize-1] = 1
					steps[0].Writes = append(steps[0].Writes, Entry{key, Leaf{Value: make([]byte, 40)}})
					steps[1].Writes = append(steps[1].Writes, Entry{Key: key})
				}
				for index, step := range steps {
					step.Keys = listKeys(step.Writes)
					startTime := time.Now()
					trie.ApplySteps([]Step{step}, func(int, []byte) {})
					durations[index] += time.Since(startTime)
				}
			}
			b.ReportMetric(float64(durations[0])/float64(b.N*stepKeyCount), "ns/insertion")
			b.ReportMetric(float64(durations[1])/float64(b.N*stepKeyCount), "ns/deletion")
		})
	}
}
