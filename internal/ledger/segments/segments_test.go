package segments

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/objectstore"
)

const testHeightCount = 4

// memoryStore is an objectstore.Store whose reads, but not writes, may be concurrent.
type memoryStore struct {
	objects   map[string][]byte
	readCount atomic.Int64
	outage    error
}

func (s *memoryStore) WriteObject(name string, write func(io.Writer) error) error {
	var buffer bytes.Buffer
	err := write(&buffer)
	s.objects[name] = buffer.Bytes()
	return err
}

func (s *memoryStore) ReadRange(name string, offset int64, byteCount int) ([]byte, error) {
	s.readCount.Add(1)
	data, found := s.objects[name]
	if !found {
		return nil, cmp.Or(s.outage, objectstore.ErrNotFound)
	}
	data = data[min(int(offset), len(data)):]
	return data[:min(byteCount, len(data))], s.outage
}

func (s *memoryStore) ReadSuffix(name string, byteCount int) ([]byte, error) {
	return s.ReadRange(name, int64(max(0, len(s.objects[name])-byteCount)), byteCount)
}

func (s *memoryStore) ListObjects(_ string, visit func(string)) error {
	for name := range s.objects {
		visit(name)
	}
	return s.outage
}

func newMemoryArchive() (*Archive, *memoryStore) {
	store := &memoryStore{objects: map[string][]byte{}}
	return New(store, protocol.Hash{1}, testHeightCount), store
}

func makeBlock(height uint64) ([]byte, error) { return fmt.Appendf(nil, "block %d", height), nil }

func checkTestBlock(height uint64, data []byte) error {
	if expected, _ := makeBlock(height); !bytes.Equal(data, expected) {
		return errors.New("wrong content")
	}
	return nil
}

func TestBlocksSpanPages(t *testing.T) {
	a, _ := newMemoryArchive()
	makeLargeBlock := func(height uint64) ([]byte, error) {
		return bytes.Repeat([]byte{byte(height)}, blockPageBytes*2/5), nil
	}
	require.NoError(t, a.WriteSegment(2, makeLargeBlock))
	var visited []uint64
	check := func(height uint64, data []byte) error {
		visited = append(visited, height, uint64(data[0]))
		return nil
	}
	require.NoError(t, errors.Join(a.CheckSegment(2, check), a.ReadBlock(12, check), a.ReadBlock(10, check)))
	if expected := []uint64{9, 9, 10, 10, 11, 11, 12, 12, 12, 12, 10, 10}; !slices.Equal(visited, expected) {
		t.Errorf("visited %v, expected %v", visited, expected)
	}
	if listed, err := a.ListHeights(); err != nil || listed.String() != "9-12" {
		t.Errorf("listed %s with error %v, expected 9-12", listed, err)
	}
}

func TestCheckFollowsAReplacementByAnotherNode(t *testing.T) {
	a, _ := newMemoryArchive()
	random := rand.NewChaCha8([32]byte{})
	makeRandomBlock := func(uint64) ([]byte, error) { return io.ReadAll(io.LimitReader(random, maxReadBytes/2)) }
	require.NoError(t, a.WriteSegment(0, makeRandomBlock))
	var visited []uint64
	require.NoError(t, a.CheckSegment(0, func(height uint64, _ []byte) error {
		if visited = append(visited, height); len(visited) == 1 {
			return a.WriteSegment(0, makeRandomBlock)
		}
		return nil
	}))
	if expected := []uint64{1, 1, 2, 3, 4}; !slices.Equal(visited, expected) {
		t.Errorf("visited %v, expected %v", visited, expected)
	}
}

func TestLongTableOfContents(t *testing.T) {
	a, _ := newMemoryArchive()
	require.NoError(t, a.writeObject("long", func(addPage func(uint64, []byte) error) (err error) {
		for key := range uint64(2000) {
			err = errors.Join(err, addPage(key, []byte{1}))
		}
		return err
	}))
}

func TestEveryTruncationAndAlteredByteIsDetected(t *testing.T) {
	a, store := newMemoryArchive()
	require.NoError(t, a.WriteSegment(0, makeBlock))
	digest, err := a.StoreIndex(IndexID{}, []Entry{{5, 1}, {7, 2}})
	require.NoError(t, err)
	query := Query{Hash: 7, Heights: a.GetHeights(0), Catalog: testCatalog{{}: &digest}.getDigest}
	for _, testCase := range []struct {
		name string
		read func(*Archive) error
	}{
		{a.makeName(blocksKind, 0), func(a *Archive) error { return a.CheckSegment(0, checkTestBlock) }},
		{a.makeName(blocksKind, 0), func(a *Archive) error { return a.ReadBlock(2, checkTestBlock) }},
		{a.makeIndexName(IndexID{}), func(a *Archive) error { return a.Search(query, func(uint64, []uint64) bool { return true }) }},
	} {
		requireDamage := func(description string) {
			err := testCase.read(New(store, protocol.Hash{1}, testHeightCount))
			if require.ErrorContains(t, err, testCase.name); !errors.Is(err, ErrDamaged) {
				t.Fatalf("%s gives error %v, expected ErrDamaged", description, err)
			}
		}
		original := store.objects[testCase.name]
		for offset := range original {
			store.objects[testCase.name] = original[:offset]
			requireDamage(fmt.Sprint("a truncation to ", offset))
			store.objects[testCase.name] = slices.Clone(original)
			store.objects[testCase.name][offset] ^= 1
			requireDamage(fmt.Sprint("a change of byte ", offset))
		}
		delete(store.objects, testCase.name)
		requireDamage("a deletion")
		store.objects[testCase.name] = original
		require.NoError(t, testCase.read(a))
	}
}

func TestWellFormedIndexThatOmitsAnEntryIsDetected(t *testing.T) {
	a, _ := newMemoryArchive()
	digest, err := a.StoreIndex(IndexID{}, []Entry{{5, 1}, {7, 2}})
	require.NoError(t, err)
	_, err = a.StoreIndex(IndexID{}, []Entry{{5, 1}})
	require.NoError(t, err)
	require.ErrorContains(t, a.Search(Query{Hash: 7, Heights: a.GetHeights(0), Catalog: testCatalog{{}: &digest}.getDigest}, nil), "it is altered")
}

func TestReadsFailAtOnceDuringAnOutage(t *testing.T) {
	a, store := newMemoryArchive()
	require.NoError(t, a.WriteSegment(0, makeBlock))
	store.outage = io.ErrClosedPipe
	require.ErrorIs(t, a.ReadBlock(1, checkTestBlock), ErrUnavailable)
	require.True(t, a.NeedsProbe())
	require.ErrorIs(t, a.Probe(), ErrUnavailable)
	store.readCount.Store(0)
	require.ErrorIs(t, a.ReadBlock(1, checkTestBlock), ErrUnavailable)
	require.Zero(t, store.readCount.Load())
	store.outage = nil
	require.NoError(t, errors.Join(a.Probe(), a.ReadBlock(1, checkTestBlock)))
	require.False(t, a.NeedsProbe())
}

func TestOneFailedReadDisablesNoOther(t *testing.T) {
	a, store := newMemoryArchive()
	require.NoError(t, a.WriteSegment(0, makeBlock))
	store.outage = io.ErrClosedPipe
	require.ErrorIs(t, a.ReadBlock(1, checkTestBlock), ErrUnavailable)
	store.outage = nil
	require.NoError(t, a.ReadBlock(1, checkTestBlock))
}

type testCatalog map[IndexID]*Digest

func (c testCatalog) getDigest(id IndexID) (*Digest, error) { return c[id], nil }

func hashNumber(number int) uint64 { return HashKey(0, fmt.Append(nil, number)) }

// buildIndex stores random entries in segmentCount segments, and returns the segment and value of each by hash.
func buildIndex(t *testing.T, a *Archive, random *rand.Rand, segmentCount uint64, keyCount int) (testCatalog, map[uint64][][2]uint64) {
	catalog, model := testCatalog{}, map[uint64][][2]uint64{}
	for number := range segmentCount {
		var entries []Entry
		for value := range uint64(20) {
			hash := hashNumber(random.IntN(1 + random.IntN(keyCount)))
			entries, model[hash] = append(entries, Entry{hash, value}), append(model[hash], [2]uint64{number, value})
		}
		digest, err := a.StoreIndex(IndexID{Level: 0, Number: number}, entries)
		require.NoError(t, err)
		catalog[IndexID{Level: 0, Number: number}] = &digest
	}
	for level := 1; level < LevelCount; level++ {
		for number := range segmentCount - segmentCount%getGroupSize(level) {
			digest, err := a.MergeIndex(IndexID{Level: level, Number: number}, catalog.getDigest)
			require.NoError(t, err)
			catalog[IndexID{Level: level, Number: number}] = &digest
		}
	}
	return catalog, model
}

func TestSearchMatchesAModelWithLogarithmicReads(t *testing.T) {
	const segmentCount, keyCount = 4096 + 2*256 + 3*16 + 4, 20000
	a, store := newMemoryArchive()
	random := rand.New(rand.NewPCG(1, 2))
	catalog, model := buildIndex(t, a, random, segmentCount, keyCount)
	all := heights.Range{First: 1, Last: segmentCount * testHeightCount}
	store.readCount.Store(0)
	require.NoError(t, a.Search(Query{Hash: hashNumber(-1), Heights: all, Catalog: catalog.getDigest}, func(_ uint64, values []uint64) bool { return len(values) == 0 }))
	if readCount := store.readCount.Load(); readCount > 2*(1+2+3+4) {
		t.Errorf("an absent key took %d reads, expected at most 2 for each of the 10 top groups", readCount)
	}

	// A search must pass over a damaged object above level 0.
	for range 200 {
		delete(store.objects, a.makeIndexName(IndexID{Level: 1 + random.IntN(3), Number: random.Uint64N(segmentCount)}))
	}
	for range 500 {
		first, last := random.Uint64N(segmentCount/2), segmentCount-1-random.Uint64N(segmentCount/2)
		query := Query{Hash: hashNumber(random.IntN(keyCount)), Heights: heights.Range{First: a.GetHeights(first).Last, Last: a.GetHeights(last).First}, Catalog: catalog.getDigest}
		expected := slices.DeleteFunc(slices.Clone(model[query.Hash]), func(entry [2]uint64) bool { return entry[0] < first || entry[0] > last })
		if len(model[query.Hash]) == 1 && random.IntN(2) == 0 {
			query.Catalog = nil
		}
		if query.IsNewestFirst = random.IntN(2) == 0; query.IsNewestFirst {
			slices.SortStableFunc(expected, func(a, b [2]uint64) int { return int(b[0]) - int(a[0]) })
		}
		var actual [][2]uint64
		err := a.Search(query, func(segment uint64, values []uint64) bool {
			for _, value := range values {
				actual = append(actual, [2]uint64{segment, value})
			}
			return true
		})
		if err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("query %+v gives %v and error %v, expected %v", query, actual, err, expected)
		}
	}
}

func TestValuesOfOneHashSpanPages(t *testing.T) {
	a, _ := newMemoryArchive()
	entries := []Entry{{4, 0}, {6, 0}}
	for value := range uint64(3 * pageEntryCount) {
		entries = append(entries, Entry{5, value})
	}
	digest, err := a.StoreIndex(IndexID{}, entries)
	require.NoError(t, err)
	if found, err := a.readEntries(IndexID{}, &digest, 5, 5); err != nil || len(found) != 3*pageEntryCount {
		t.Errorf("%d entries and error %v, expected %d", len(found), err, 3*pageEntryCount)
	}
}

// FuzzObject reads data as a whole object, and as the only page of a well-formed one.
func FuzzObject(f *testing.F) {
	a, store := newMemoryArchive()
	require.NoError(f, a.WriteSegment(0, makeBlock))
	f.Add(store.objects[a.makeName(blocksKind, 0)])
	f.Add(getEncoder().EncodeAll([]byte("\x01\x07block 1"), nil))
	f.Add(appendEntries(nil, []Entry{{1, 2}, {3, 4}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var wrapped bytes.Buffer
		_, err := encodeObject(&wrapped, func(addPage func(uint64, []byte) error) error { return addPage(1, data) })
		require.NoError(t, err)
		for _, content := range [][]byte{data, wrapped.Bytes()} {
			a, store := newMemoryArchive()
			store.objects[a.makeName(blocksKind, 0)], store.objects[a.makeIndexName(IndexID{})], store.objects[a.makeIndexName(IndexID{Level: 1})] = content, content, content
			require.NoError(t, a.Search(Query{Hash: 3, Heights: a.GetHeights(0)}, func(uint64, []uint64) bool { return true }))
			if readErr := a.ReadBlock(testHeightCount, checkTestBlock); a.CheckSegment(0, checkTestBlock) == nil && readErr != nil {
				t.Fatalf("a valid segment gives error %v", readErr)
			}
		}
	})
}

// unreadableStore fails the reads of the objects that exist and whose names contain pattern.
type unreadableStore struct {
	*memoryStore
	pattern    string
	isReadOnly bool
}

func (s unreadableStore) WriteObject(name string, write func(io.Writer) error) error {
	if s.isReadOnly {
		return errors.New("access denied")
	}
	return s.memoryStore.WriteObject(name, write)
}

func (s unreadableStore) ReadSuffix(name string, byteCount int) ([]byte, error) {
	if _, found := s.objects[name]; found && strings.Contains(name, s.pattern) {
		return nil, errors.New("access denied")
	}
	return s.memoryStore.ReadSuffix(name, byteCount)
}

func TestSegmentIsNotDamagedIfEveryReadIsDenied(t *testing.T) {
	for _, isReadOnly := range []bool{false, true} {
		a, store := newMemoryArchive()
		require.NoError(t, errors.Join(a.WriteSegment(0, makeBlock), a.WriteSegment(1, makeBlock)))
		for pattern, isDamaged := range map[string]bool{"": false, a.GetSegmentName(1): true} {
			err := New(unreadableStore{store, pattern, isReadOnly}, protocol.Hash{1}, testHeightCount).CheckSegment(0, checkTestBlock)
			require.Error(t, err)
			require.Equal(t, isDamaged, errors.Is(err, ErrDamaged), "isReadOnly=%t: %v", isReadOnly, err)
		}
	}
}

// agedStore fails the reads of each object that it has not written itself, and of all if isDenied.
type agedStore struct {
	*memoryStore
	writeCounts map[string]int
	isDenied    bool
}

func (s *agedStore) WriteObject(name string, write func(io.Writer) error) error {
	s.writeCounts[name]++
	return s.memoryStore.WriteObject(name, write)
}

func (s *agedStore) ReadSuffix(name string, byteCount int) ([]byte, error) {
	if _, found := s.objects[name]; found && (s.isDenied || s.writeCounts[name] == 0) {
		return nil, errors.New("access denied")
	}
	return s.memoryStore.ReadSuffix(name, byteCount)
}

func TestUnreadableReadTestIsWrittenAgainOnce(t *testing.T) {
	for _, isDenied := range []bool{false, true} {
		earlier, store := newMemoryArchive()
		require.NoError(t, earlier.WriteSegment(0, makeBlock))
		require.False(t, earlier.isEveryReadFailing(0))
		aged := &agedStore{store, map[string]int{}, isDenied}
		a := New(aged, protocol.Hash{1}, testHeightCount)
		for range 3 {
			err := a.CheckSegment(0, checkTestBlock)
			require.Equal(t, !isDenied, errors.Is(err, ErrDamaged), "isDenied=%t: %v", isDenied, err)
		}
		require.Equal(t, map[string]int{a.root + "/read-test": 1}, aged.writeCounts)
	}
}

func TestSegmentWithoutANeighbourIsDamagedInAReadOnlyStore(t *testing.T) {
	writer, store := newMemoryArchive()
	require.NoError(t, errors.Join(writer.WriteSegment(0, makeBlock), writer.WriteSegment(2, makeBlock)))
	a := New(unreadableStore{store, writer.GetSegmentName(1), true}, protocol.Hash{1}, testHeightCount)
	require.NoError(t, a.CheckSegment(2, checkTestBlock))
	require.ErrorIs(t, a.CheckSegment(0, checkTestBlock), ErrDamaged)
}
