package state

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

// makeSource emits entries in sections of sectionLength.
func makeSource(entries []Entry, sectionLength int) Source {
	return func(emit func(Section) bool) error {
		for section := range slices.Chunk(entries, sectionLength) {
			if !emit(func(add func(Entry)) error {
				for _, entry := range section {
					add(entry)
				}
				return nil
			}) {
				break
			}
		}
		return nil
	}
}

func importDatabase(t testing.TB, pages storage.Store, source Source, cacheBytes int64) *Database {
	t.Helper()
	_, err := Import(pages, source)
	require.NoError(t, err)
	database, err := Open(pages, Options{CacheBytes: cacheBytes})
	require.NoError(t, err)
	database.FinishRecovery()
	return database
}

// listPages returns the decoded pages of the trie in pages by their store keys.
func listPages(t *testing.T, pages storage.Store) map[string]string {
	t.Helper()
	result := map[string]string{}
	var visit func(key []byte, id pageID)
	visit = func(key []byte, id pageID) {
		data, _, err := pages.Get(key)
		require.NoError(t, err)
		items, _, err := decodeItems(nil, id, data)
		require.NoError(t, err)
		var encoder recordEncoder
		encoder.appendRecord(id, items)
		result[string(key)] = string(encoder.data)
		for _, next := range items {
			if !next.isLeaf() {
				visit(next.id.appendStoreKey(nil), next.id)
			}
		}
	}
	visit([]byte{rootTable}, pageID{})
	return result
}

// drawUpdate returns insertions, overwrites and deletions, sometimes of a long run of the keys of trie.
func (g generator) drawUpdate(trie *Trie, maxCount int) []Entry {
	writes, deleteShare := g.drawWrites(g.drawKeys(maxCount), 1), g.Float64()*0.6
	if g.IntN(4) == 0 {
		runLength := g.IntN(2 * maxCount)
		writes = nil
		trie.Scan(g.drawKey(), func(entry Entry) bool {
			writes = append(writes, Entry{Key: entry.Key})
			return len(writes) < runLength
		})
	}
	for index := range writes {
		if g.Float64() < deleteShare {
			writes[index].Leaf = Leaf{}
		}
	}
	return writes
}

func listKeys(entries []Entry) (keys []Key) {
	for _, entry := range entries {
		keys = append(keys, entry.Key)
	}
	return keys
}

// pagedFixture is a Database with a trie in memory that receives the same writes.
type pagedFixture struct {
	*testing.T
	random   generator
	maxCount int
	pages    *storage.Memory
	database *Database
	expected *Trie
	// updates holds every write. A recovery repeats those from the index that the store has under baseKey.
	updates        [][]Entry
	sweepBaseIndex int
	isSweeping     bool
}

var (
	baseKey        = []byte{'b'}
	pagedSeedCount = flag.Uint64("seed-count", 60, "number of seeds of each random test of Database")
)

func runPagedSeeds(t *testing.T, test func(f *pagedFixture)) {
	for seed := range *pagedSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := &pagedFixture{T: t, random: newGenerator(seed), maxCount: []int{2, 30, 300, 2000, 6000}[seed%5], pages: storage.NewMemory()}
			f.random.idCount <<= f.random.IntN(5)
			entries := f.random.drawWrites(f.random.drawKeys(f.maxCount), 1)
			f.expected = buildTrie(t, entries)
			f.database = importDatabase(t, f.pages, makeSource(entries, 1+f.random.IntN(f.maxCount)), 1+f.random.Int64N(int64(f.maxCount)*50))
			test(f)
		})
	}
}

func (f *pagedFixture) applyUpdate(writes []Entry) {
	if f.random.IntN(2) == 0 {
		f.database.Prefetch(listKeys(writes))
	}
	f.database.Write(func(trie *Trie) { trie.Update(writes) })
	f.expected.Update(writes)
	f.updates = append(f.updates, writes)
}

func (f *pagedFixture) captureNext() (changes *Changes, base *storage.Batch) {
	if !f.isSweeping {
		f.sweepBaseIndex = len(f.updates)
	}
	isFinished := false
	f.database.Read(func(*Trie) { changes, isFinished = f.database.CaptureNext(1 + f.random.IntN(1+f.maxCount/50)) })
	if f.isSweeping, base = !isFinished, new(storage.Batch); isFinished {
		base.Set(baseKey, []byte{byte(f.sweepBaseIndex)})
	}
	return changes, base
}

func (f *pagedFixture) advanceSweep() {
	changes, base := f.captureNext()
	f.database.Evict() // It must keep the pages of changes.
	f.requireSameReads()
	require.NoError(f, f.database.WriteChanges([]*Changes{changes}, base))
	f.database.Evict()
}

// revertCapturedUpdate captures some pages of an update, reverses it, and writes all captures together.
func (f *pagedFixture) revertCapturedUpdate() {
	writes := f.random.drawUpdate(f.expected, 1+f.maxCount/8)
	undo := slices.Clone(writes)
	for index := range undo {
		undo[index].Leaf = f.expected.Get(undo[index].Key)
	}
	f.database.Write(func(trie *Trie) { trie.Update(writes) })
	changes, base := f.captureNext()
	f.database.Write(func(trie *Trie) {
		trie.Update(undo)
		require.NoError(f, f.database.WriteChanges([]*Changes{changes, f.database.CaptureKeys(listKeys(undo))}, base))
	})
}

func (f *pagedFixture) crashAndRecover() {
	database, err := Open(f.pages, f.database.options)
	require.NoError(f, err)
	f.requireNoUnreachablePage()
	base, _, err := f.pages.Get(baseKey)
	require.NoError(f, err)
	for _, writes := range f.updates[append(base, 0)[0]:] {
		database.Write(func(trie *Trie) { trie.Update(writes) })
		if f.random.IntN(8) == 0 {
			require.NoError(f, database.Trim())
		}
	}
	database.FinishRecovery()
	f.database, f.isSweeping = database, false
}

// requireNoUnreachablePage also requires that no record of an obsolete page remains.
func (f *pagedFixture) requireNoUnreachablePage() {
	f.Helper()
	storedCount := 0
	require.NoError(f, f.pages.Scan([]byte{obsoleteTable}, nil, func(_, _ []byte) bool {
		storedCount++
		return true
	}))
	require.Equal(f, len(listPages(f.T, f.pages)), storedCount)
}

func (f *pagedFixture) requireSameReads() {
	f.Helper()
	keys := f.random.drawKeys(10)
	keyRange, leaves := KeyRange{Start: f.random.drawKey()}, make([]Leaf, len(keys))
	f.database.Read(func(trie *Trie) {
		if trie.Root() != f.expected.Root() || trie.Len() != f.expected.Len() {
			f.Fatalf("Root=%s and Len=%d, expected %s and %d", trie.Root(), trie.Len(), f.expected.Root(), f.expected.Len())
		}
		trie.GetMany(keys, leaves)
		for index, key := range keys {
			requireLeaf(f, key, leaves[index], f.expected.Get(key))
		}
		if keys := f.random.drawKeys(10); !bytes.Equal(trie.Prove(keys), f.expected.Prove(keys)) {
			f.Fatalf("the proof of %x differs from that of the trie in memory", keys)
		}
		if !bytes.Equal(trie.ProveRange(keyRange, 50), f.expected.ProveRange(keyRange, 50)) {
			f.Fatalf("the proof of the range from %x differs from that of the trie in memory", keyRange.Start)
		}
	})
}

func TestDatabaseRecoversFromCrashAtAnyPoint(t *testing.T) {
	runPagedSeeds(t, func(f *pagedFixture) {
		for range 120 {
			switch choice := f.random.IntN(16); {
			case choice < 5:
				f.applyUpdate(f.random.drawUpdate(f.expected, 1+f.maxCount>>f.random.IntN(8)))
			case choice < 13:
				f.advanceSweep()
			case choice < 15:
				f.revertCapturedUpdate()
			default:
				f.crashAndRecover()
			}
		}
		f.crashAndRecover()
		f.requireSameReads()
		// The scan checks the hash of every page.
		if root, err := ComputeRoot(f.database.trie.EmitSections); err != nil || root != f.expected.Root() {
			f.Fatalf("the entries have root=%s and error=%v, expected %s", root, err, f.expected.Root())
		}
	})
}

func TestStoredPagesEqualThoseOfImport(t *testing.T) {
	runPagedSeeds(t, func(f *pagedFixture) {
		for range 30 {
			f.applyUpdate(f.random.drawUpdate(f.expected, 1+f.maxCount>>f.random.IntN(6)))
			f.advanceSweep()
		}
		for range 3 {
			for f.advanceSweep(); f.isSweeping; {
				f.advanceSweep()
			}
		}
		imported := storage.NewMemory()
		importDatabase(f, imported, f.expected.EmitSections, 1)
		expected, storedCount := listPages(f.T, imported), 0
		require.NoError(f, f.pages.Scan([]byte{obsoleteTable}, nil, func(_, _ []byte) bool {
			storedCount++
			return true
		}))
		if actual := listPages(f.T, f.pages); !maps.Equal(actual, expected) || storedCount != len(expected) {
			f.Fatalf("%d pages are stored and %d reachable, expected the %d of an import", storedCount, len(actual), len(expected))
		}
	})
}

func TestDatabaseProvesStepsLikeTrieInMemory(t *testing.T) {
	runPagedSeeds(t, func(f *pagedFixture) {
		for range 6 {
			steps := make([]Step, 1+f.random.IntN(4))
			for index := range steps {
				keys := f.random.drawKeys(f.maxCount / 4)
				steps[index] = Step{keys, f.random.drawWrites(keys, 0.5)}
				f.updates = append(f.updates, steps[index].Writes)
			}
			proofs := make([][]byte, len(steps))
			f.expected.ApplySteps(steps, func(index int, proof []byte) { proofs[index] = slices.Clone(proof) })
			f.database.Write(func(trie *Trie) {
				trie.ApplySteps(steps, func(index int, proof []byte) {
					if !bytes.Equal(proof, proofs[index]) {
						f.Errorf("the proof of step %d differs from that of the trie in memory", index)
					}
				})
			})
			for range 4 {
				f.advanceSweep()
			}
		}
		f.crashAndRecover()
		f.requireSameReads()
	})
}

// makeAccounts returns entryCount entries with dense IDs.
func makeAccounts(entryCount int) []Entry {
	entries := make([]Entry, entryCount)
	for index := range entries {
		key := makeKey(1, uint64(index), 0, 0)
		entries[index] = Entry{key, Leaf{Value: bytes.Repeat(key[1:9], 5)}}
	}
	return entries
}

func TestMemoryIsBoundedWhileStateGrows(t *testing.T) {
	const accountCount, cacheBytes = 50_000, 1 << 20
	database := importDatabase(t, storage.NewMemory(), makeSource(makeAccounts(accountCount), SectionEntries), cacheBytes)
	random := newGenerator(1)
	for round := range uint64(500) {
		var writes []Entry
		for id := random.Uint64N(5000); id < accountCount; id += 1 + random.Uint64N(5000) {
			writes = append(writes, Entry{makeKey(1, id, 0, 0), Leaf{Value: make([]byte, 40), Height: round}})
		}
		for serial := range uint64(400) {
			writes = append(writes,
				Entry{makeKey(2, 0, 2, round*400+serial), Leaf{Value: make([]byte, 8), Height: round}})
		}
		database.Prefetch(listKeys(writes))
		database.Write(func(trie *Trie) { trie.Update(writes) })
		require.NoError(t, database.Trim())
	}
	nodes, statistics := database.nodes, database.GetStatistics()
	peakBytes := nodes.branchSlots.usedCount.Load()*branchBytes + nodes.recordSlots.usedCount.Load()*recordSlotBytes
	if peakBytes > cacheBytes*3/2 || statistics.BlockingReads > 0 || statistics.EntryCount != accountCount+500*400 {
		t.Fatalf("peakBytes=%d with %+v, expected at most %d and no blocking read", peakBytes, statistics, cacheBytes*3/2)
	}
}

func TestPagesOfBlockingReadsAreEvicted(t *testing.T) {
	const cacheBytes = 200_000
	database := importDatabase(t, storage.NewMemory(), makeSource(makeAccounts(50_000), SectionEntries), cacheBytes)
	database.Read(func(trie *Trie) { trie.Scan(Key{}, func(Entry) bool { return true }) })
	require.NoError(t, database.Trim())
	if cachedBytes := database.GetStatistics().CachedBytes; cachedBytes > cacheBytes {
		t.Fatalf("CachedBytes=%d, expected at most %d", cachedBytes, cacheBytes)
	}
}

func TestOpenReadsOnePageAndPreloadFillsCache(t *testing.T) {
	for cacheBytes, isExpectedResident := range map[int64]bool{64 << 20: true, 4 << 20: false} {
		database := importDatabase(t, storage.NewMemory(), makeSource(makeAccounts(200_000), SectionEntries), cacheBytes)
		if readCount := database.GetStatistics().PageReads; readCount != 1 {
			t.Fatalf("Open read %d pages, expected 1", readCount)
		}
		for database.Preload() {
		}
		database.Evict()
		before := database.GetStatistics().PageReads
		database.Prefetch([]Key{makeKey(1, 199_999, 0, 0)})
		readCount := database.GetStatistics().PageReads - before
		if database.IsResident() != isExpectedResident || (readCount == 1) == isExpectedResident {
			t.Errorf("cacheBytes=%d: IsResident=%t and a lookup read %d pages", cacheBytes, database.IsResident(), readCount)
		}
	}
}

func TestPrefetchRangePreventsBlockingReads(t *testing.T) {
	database := importDatabase(t, storage.NewMemory(), makeSource(makeAccounts(100_000), SectionEntries), 4<<20)
	keys := KeyRange{Start: makeKey(1, 30_001, 0, 0)}
	database.PrefetchRange(keys, 5000)
	database.Read(func(trie *Trie) { trie.ProveRange(keys, 5000) })
	if statistics := database.GetStatistics(); statistics.BlockingReads > 0 || statistics.PageReads > 200 {
		t.Fatalf("statistics=%+v, expected no blocking read and at most 200 reads", statistics)
	}
}

// Run this with the race detector.
func TestReadersRunConcurrentlyWithMaintenance(t *testing.T) {
	accounts := makeAccounts(20_000)
	database, expected := importDatabase(t, storage.NewMemory(), makeSource(accounts, 1000), 100_000), buildTrie(t, accounts)
	var isStopped atomic.Bool
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			for random := newGenerator(seed); !isStopped.Load(); {
				account := accounts[random.IntN(len(accounts))]
				if seed%2 == 0 {
					database.Prefetch([]Key{account.Key})
				}
				database.Read(func(trie *Trie) {
					_, err := OpenRange(trie.Root(), trie.ProveRange(KeyRange{Start: account.Key}, 40), KeyRange{Start: account.Key}, 40)
					if leaf := trie.Get(account.Key); err != nil || !bytes.Equal(leaf.Value, account.Leaf.Value) {
						t.Errorf("key %x has value=%x and error=%v, expected %x", account.Key, leaf.Value, err, account.Leaf.Value)
					}
				})
			}
		})
	}
	group.Go(func() {
		for !isStopped.Load() {
			if err := database.Trim(); err != nil {
				t.Error(err)
			}
		}
	})
	random := newGenerator(9)
	for round := range uint64(200) {
		var writes []Entry
		for id := random.Uint64N(100); id < 3000; id += 1 + random.Uint64N(100) {
			writes = append(writes,
				Entry{makeKey(1, id, 1, 0), Leaf{Value: make([]byte, 32*(round/50%2^1)), Height: round}})
		}
		expected.Update(writes)
		database.Write(func(trie *Trie) { trie.Update(writes) })
	}
	isStopped.Store(true)
	if group.Wait(); database.trie.Root() != expected.Root() || database.GetStatistics().EvictedPages == 0 {
		t.Fatalf("Root=%s with %+v, expected %s and evictions", database.trie.Root(), database.GetStatistics(), expected.Root())
	}
}

func TestAlteredPageIsReported(t *testing.T) {
	accounts, pages := makeAccounts(1000), storage.NewMemory()
	database := importDatabase(t, pages, makeSource(accounts, 1000), 1<<20)
	var reported error
	database.options.OnReadError = func(err error) { reported = err }
	var batch storage.Batch
	require.NoError(t, pages.Scan([]byte{pageTable}, nil, func(key, value []byte) bool {
		value[len(value)-2]++
		batch.Set(slices.Clone(key), slices.Clone(value))
		return false
	}))
	require.NoError(t, pages.Apply(&batch))
	if database.Prefetch([]Key{accounts[0].Key}); !errors.Is(reported, ErrCorruptPage) {
		t.Fatalf("Prefetch reported %v, expected ErrCorruptPage", reported)
	}
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, ErrCorruptPage) {
			t.Fatalf("Get panicked with %v, expected ErrCorruptPage", err)
		}
	}()
	database.Read(func(trie *Trie) { trie.Get(accounts[0].Key) })
}

func TestImportRefusesInvalidEntries(t *testing.T) {
	valid := Entry{Key{5}, Leaf{Value: []byte{1}}}
	for _, entry := range []Entry{valid, {Key{4}, valid.Leaf}, {Key: Key{6}}} {
		for _, sectionLength := range []int{1, 2} {
			pages := storage.NewMemory()
			importDatabase(t, pages, makeSource(makeAccounts(100), 100), 1)
			_, err := Import(pages, makeSource([]Entry{valid, entry}, sectionLength))
			if _, openErr := Open(pages, Options{CacheBytes: 1}); !errors.Is(err, ErrInvalidEntry) || !errors.Is(openErr, ErrNoState) {
				t.Errorf("key %x: Import returned %v and Open %v, expected ErrInvalidEntry and ErrNoState", entry.Key, err, openErr)
			}
		}
	}
}

func FuzzDecodePage(f *testing.F) {
	accounts := makeAccounts(3)
	items := []item{makeLeafItem(&accounts[0].Key, accounts[0].Leaf), {id: pageID{accounts[2].Key, 71}, summary: summary{shape{0, 9}, 3}}}
	id := makePageID(&accounts[0].Key, 70)
	var encoder recordEncoder
	encoder.appendRecord(id, items)
	encoder.beginRecord(id)
	encoder.appendItem(new(makeLeafItem(&accounts[1].Key, accounts[1].Leaf)), 71)
	encoder.endRecord()
	f.Add(encoder.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		items, _, err := decodePage(nil, id, data)
		if err != nil {
			return
		}
		var encoder recordEncoder
		encoder.appendRecord(id, items)
		if decoded, _, err := decodePage(nil, id, encoder.data); err != nil || fmt.Sprint(decoded) != fmt.Sprint(items) {
			t.Fatalf("the encoding decodes to %v with error=%v, expected %v", decoded, err, items)
		}
		builder := pageBuilder{nodes: newCacheStore(nil, 1), items: items}
		builder.allocateNodes()
		builder.buildSubtree(0, len(items))
	})
}

func TestCrashAfterARollbackLeavesNoUnreachablePage(t *testing.T) {
	f := &pagedFixture{T: t, random: newGenerator(1), maxCount: 2000, pages: storage.NewMemory()}
	f.expected = buildTrie(t, nil)
	f.database = importDatabase(t, f.pages, makeSource(nil, 1), 1<<20)
	finishSweeps := func(sweepCount int) {
		for range sweepCount {
			for f.advanceSweep(); f.isSweeping; {
				f.advanceSweep()
			}
		}
	}
	writes := make([]Entry, 2000)
	for index := range writes {
		writes[index] = Entry{Key: Key{1, byte(index >> 8), byte(index)}, Leaf: Leaf{Value: make([]byte, 40), Height: 1}}
	}
	f.applyUpdate(writes)
	finishSweeps(1)
	undo := slices.Clone(writes[10:])
	for index := range undo {
		undo[index].Leaf = Leaf{}
	}
	f.applyUpdate(undo)
	finishSweeps(1)
	f.crashAndRecover()
	finishSweeps(3)
	f.requireNoUnreachablePage()
}
