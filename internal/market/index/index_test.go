package index

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// testLedger holds blocks from height 1. Both chunks of a block contain the transaction of its
// height, which the first skips. Both chunks of each even height write hotKey.
type testLedger struct {
	blocks []*replica.Sealed
	// absent holds the heights that are not local, and remote those in archive.
	absent, remote heights.Set
	archive        *segments.Archive
	// readErr, if not nil, is the result of each read of an absent height.
	readErr error
	// entries is the sealed state.
	entries map[state.Key][]byte
}

var hotKey = state.Key{1}

func makeTransaction(height uint64) protocol.RawTransaction {
	return binary.BigEndian.AppendUint64(nil, height)
}

func (a *testLedger) GetCheckedBlock(height uint64) (*replica.Sealed, error) {
	if a.readErr != nil && a.absent.ContainsRange(heights.Range{First: height, Last: height}) {
		return nil, a.readErr
	}
	return a.blocks[height-1], nil
}

func (a *testLedger) GetLocalBlock(height uint64) (*replica.Sealed, error) {
	if a.absent.ContainsRange(heights.Range{First: height, Last: height}) {
		return nil, replica.ErrNotRetained
	}
	return a.GetCheckedBlock(height)
}

func (a *testLedger) GetFirstHeight() uint64 {
	if len(a.absent) == 0 {
		return 1
	}
	return a.absent[len(a.absent)-1].Last + 1
}

func (a *testLedger) ListHeights() (local, remote heights.Set) {
	return heights.MakeSet(1, uint64(len(a.blocks))).RemoveRanges(a.absent...), a.remote
}

func (a *testLedger) GetExternalArchive() *segments.Archive { return a.archive }

func (a *testLedger) ListEntries(start state.Key, limit int) (entries []state.Entry, _ error) {
	for _, key := range slices.SortedFunc(maps.Keys(a.entries), state.CompareKeys) {
		if state.CompareKeys(key, start) >= 0 && len(entries) < limit {
			entries = append(entries, state.Entry{Key: key, Leaf: state.Leaf{Value: a.entries[key]}})
		}
	}
	return entries, nil
}

func (a *testLedger) ReadSealed([]state.Key, func(*state.Trie, *protocol.Seal)) error {
	return replica.ErrIncomplete
}

func (a *testLedger) appendBlock(t *testing.T) *replica.Sealed {
	height := uint64(len(a.blocks) + 1)
	sealed := &replica.Sealed{Block: &protocol.SealedBlock{Block: protocol.Block{Header: protocol.BlockHeader{Height: height}}}}
	for chunkIndex, outcome := range []protocol.Outcome{{Reason: protocol.CodeCongested}, {}} {
		batch := protocol.NewBatch(chunkIndex, height, []protocol.RawTransaction{makeTransaction(height)})
		effects := protocol.ChunkEffects{Batches: []protocol.Batch{batch}, Outcomes: []protocol.Outcome{outcome}}
		if height%2 == 0 {
			old := state.Leaf{Value: []byte{1}, Height: height - 2 + 2*uint64(chunkIndex)}
			effects.Writes = []protocol.Write{{Key: hotKey, Old: old, Value: []byte{1}}}
		}
		chunk := protocol.Chunk{
			BatchesHash:  protocol.ChunkRange{Headers: []protocol.BatchHeader{batch.Header}}.ComputeHash(),
			OutcomesRoot: merkle.ComputeRoot([]protocol.Hash{protocol.HashOutcome(makeTransaction(height).ComputeID(), outcome)}),
			WritesRoot:   merkle.ComputeRoot(protocol.HashWrites(effects.Writes)),
		}
		checked, err := chunk.CheckEffects(&effects)
		if err != nil {
			t.Fatal(err)
		}
		result := &sealed.Block.Record.Approved.Result
		result.Chunks, sealed.Block.Effects, sealed.Checked = append(result.Chunks, chunk), append(sealed.Block.Effects, effects), append(sealed.Checked, checked)
	}
	a.blocks = append(a.blocks, sealed)
	return sealed
}

// listLocations returns the newest limit locations of the history of account 0.
func listLocations(lists Lists, limit int) (locations []protocol.Location, _ error) {
	list := lists.ListHistory(0, protocol.MakeEndLocation(protocol.MaxLocationHeight), limit)
	for _, span := range list.Spans {
		locations = append(locations, span.First)
	}
	return locations, list.Err
}

type fixture struct {
	*testing.T
	world  *simulation.World
	node   *simulation.Node
	ledger testLedger
	index  *Index
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, world: simulation.NewWorld(1, simulation.Options{})}
	f.node = f.world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) (err error) {
		f.index, err = Open(env, &f.ledger, uint64(len(f.ledger.blocks)))
		return err
	})
	return f
}

func (f *fixture) sealBlocks(count int) {
	for range count {
		f.index.Add(f.ledger.appendBlock(f.T))
	}
}

func (f *fixture) flushIndex() {
	f.index.Flush()
	if f.world.RunFor(2 * time.Second); f.world.Err() != nil || f.index.IsBusy() {
		f.Fatalf("IsBusy()=%t after the flush; error: %v", f.index.IsBusy(), f.world.Err())
	}
}

// checkView compares every lookup of the view at viewHeight with the pattern of testLedger.
func (f *fixture) checkView(viewHeight uint64) {
	f.Helper()
	view, err := f.index.OpenView(viewHeight)
	if err != nil {
		f.Fatal(err)
	}
	for height := uint64(1); height <= viewHeight+2; height++ {
		var location protocol.Location
		acceptLocation := func(candidate protocol.Location) (bool, error) {
			location = candidate
			return true, nil
		}
		found, err := view.FindTransaction(makeTransaction(height).ComputeID(), 0, acceptLocation)
		if expected := (protocol.Location{Height: height, ChunkIndex: 1}); err != nil || found != (height <= viewHeight) || found && location != expected {
			f.Fatalf("view %d: transaction %d has location %+v, found=%t, error %v", viewHeight, height, location, found, err)
		}
		found, err = view.FindNextWrite(hotKey, height-1, acceptLocation)
		if expected := (protocol.Location{Height: height + height%2}); err != nil || found != (expected.Height <= viewHeight) || found && location != expected {
			f.Fatalf("view %d: the write above height %d has location %+v, found=%t, error %v", viewHeight, height-1, location, found, err)
		}
	}
}

func TestViewsSpanStoreMemoryAndArchive(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(5)
	f.flushIndex()
	f.sealBlocks(5)
	f.ledger.appendBlock(t)
	f.ledger.appendBlock(t)
	for height := range uint64(len(f.ledger.blocks) + 1) {
		f.checkView(height)
	}
}

func TestLostIndexIsRebuilt(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(300)
	f.flushIndex()
	f.node.RestartWithEmptyDisk()
	_, err := f.index.OpenView(300)
	if !errors.Is(err, replica.ErrIndexLagging) || f.index.IsCurrent() {
		t.Fatalf("OpenView has error %v after the loss, expected replica.ErrIndexLagging", err)
	}
	f.sealBlocks(1)
	f.flushIndex()
	f.checkView(301)
	f.node.Restart()
	f.flushIndex()
	f.checkView(301)
}

// storeSegment seals heights until a segment is stored and synced.
func (f *fixture) storeSegment() {
	for baseHeight := f.index.segment.baseHeight; f.index.segment.baseHeight == baseHeight; {
		f.sealBlocks(256)
		f.flushIndex()
	}
	f.node.Env().Persist(f.index.store, &storage.Batch{}, nil)
	f.world.RunFor(time.Second)
}

func TestLookupsSpanSegmentsAndRestarts(t *testing.T) {
	f := newFixture(t)
	f.storeSegment()
	f.sealBlocks(10)
	f.flushIndex()
	lists := f.index.OpenLists()
	f.storeSegment()
	// The undecodable transactions of testLedger count for account 0.
	locations, err := listLocations(lists, 1<<20)
	if err != nil || uint64(len(locations)) != lists.Height || locations[0].Height != lists.Height {
		t.Fatalf("%d locations after the segment was stored, expected %d; error: %v", len(locations), lists.Height, err)
	}
	f.sealBlocks(10)
	f.node.Restart()
	if f.index.indexedHeight != 2*maxSegmentHeights+10 {
		t.Fatalf("indexedHeight=%d after the restart, expected the end of the second segment", f.index.indexedHeight)
	}
	f.flushIndex()
	f.checkView(uint64(len(f.ledger.blocks)))
}

func TestSkippedHeightsAreUnknownUntilBackfilled(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(4)
	f.flushIndex()
	for range 60 {
		f.ledger.appendBlock(t)
	}
	f.ledger.absent = heights.MakeSet(5, 64)
	for range 2 {
		f.sealBlocks(3)
		f.flushIndex()
		view, err := f.index.OpenView(67)
		if err != nil {
			t.Fatal(err)
		}
		for height, expected := range map[uint64]error{30: replica.ErrNotRetained, 66: nil, 99: replica.ErrNotRetained} {
			isMatch := func(location protocol.Location) (bool, error) { return location.Height == height, nil }
			if found, err := view.FindTransaction(makeTransaction(height).ComputeID(), 0, isMatch); !errors.Is(err, expected) || found != (expected == nil) {
				t.Errorf("transaction %d has found=%t and error %v, expected error %v", height, found, err, expected)
			}
		}
		for height, expected := range map[uint64]error{4: replica.ErrNotRetained, 63: replica.ErrNotRetained, 64: nil} {
			isMatch := func(location protocol.Location) (bool, error) { return location.Height == height+2-height%2, nil }
			if found, err := view.FindNextWrite(hotKey, height, isMatch); !errors.Is(err, expected) || found != (expected == nil) {
				t.Errorf("the write above height %d has found=%t and error %v, expected error %v", height, found, err, expected)
			}
		}
		f.node.Restart()
	}
	f.ledger.absent = nil
	f.world.RunFor(time.Millisecond)
	if !errors.Is(f.index.CheckComplete(), replica.ErrIndexLagging) {
		t.Error("the index is complete before it has the backfilled heights")
	}
	f.flushIndex()
	f.checkView(70)
	if err := f.index.CheckComplete(); err != nil {
		t.Error(err)
	}
}

func TestIndexAheadOfArchiveHidesLaterHeights(t *testing.T) {
	f := newFixture(t)
	f.storeSegment()
	f.ledger.blocks = f.ledger.blocks[:maxSegmentHeights-6]
	if f.node.Restart(); f.index.indexedHeight != maxSegmentHeights {
		t.Fatalf("indexedHeight=%d, expected %d", f.index.indexedHeight, maxSegmentHeights)
	}
	f.checkView(maxSegmentHeights - 6)
	f.sealBlocks(10)
	f.checkView(maxSegmentHeights + 4)
}

func TestPartialFlushDoesNotHideAWrite(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(6)
	(&postingWriter{addPosting: f.index.segment.addPosting}).addChunk(f.ledger.blocks[3], 0)
	f.checkView(6)
}

func TestLookupContinuesAfterAFalseMatch(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(6)
	id, expected := makeTransaction(2).ComputeID(), protocol.Location{Height: 2, ChunkIndex: 1}
	f.flushIndex()
	f.index.segment.addPosting(transactionPostings, id[:], protocol.Location{Height: 5})
	view, err := f.index.OpenView(6)
	if err != nil {
		t.Fatal(err)
	}
	var candidates []protocol.Location
	found, err := view.FindTransaction(id, 0, func(location protocol.Location) (bool, error) {
		candidates = append(candidates, location)
		return location == expected, nil
	})
	if !found || err != nil || len(candidates) != 2 {
		t.Fatalf("found=%t with candidates %v, expected a false and a true match; error: %v", found, candidates, err)
	}
}

func TestUnstoredHeightsAreBounded(t *testing.T) {
	f := newFixture(t)
	if f.sealBlocks(maxRecentChunks/3 + 1); !f.index.IsBusy() {
		t.Fatalf("IsBusy()=false with %d heights in memory", len(f.index.recent))
	}
	f.flushIndex()
}

// BenchmarkStoreHeights indexes blocks of 10 full chunks of purchases on disk. Each writes a new item
// and 2 random keys.
func BenchmarkStoreHeights(b *testing.B) {
	const chunkCount, chunkSize = 10, protocol.MaxBatchTransactions
	store, err := pebblestore.Open(b.TempDir(), storage.Index, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = store.Close() })
	x, current, random := &Index{store: store}, &segment{}, rand.NewChaCha8([32]byte{})
	var serial uint64
	for height := uint64(1); b.Loop(); height++ {
		sealed := &replica.Sealed{Block: &protocol.SealedBlock{Block: protocol.Block{Header: protocol.BlockHeader{Height: height}}}}
		for range chunkCount {
			ids, writes := make([]protocol.Hash, chunkSize), make([]protocol.Write, 0, 3*chunkSize)
			batch := protocol.Batch{Transactions: make([]protocol.RawTransaction, chunkSize)}
			for index := range ids {
				_, _ = random.Read(ids[index][:])
				account := random.Uint64() % 6_000_000
				batch.Transactions[index] = wire.Encode(&protocol.Transaction{Account: account, Payload: market.Operation{Kind: market.BuyDrop}.Encode()})
				serial++
				writes = append(writes, protocol.Write{Key: contract.MakeAccountKey(account)}, protocol.Write{Key: contract.MakeNonceKey(account, 0)},
					protocol.Write{Key: market.MakeItemKey(0, serial), Value: market.Item{Owner: account}.Encode()})
			}
			sealed.Checked = append(sealed.Checked, protocol.CheckedEffects{TransactionIDs: ids})
			sealed.Block.Effects = append(sealed.Block.Effects,
				protocol.ChunkEffects{Batches: []protocol.Batch{batch}, Outcomes: make([]protocol.Outcome, chunkSize), Writes: writes})
		}
		if _, err = x.indexHeights(current, height-1, height, []*replica.Sealed{sealed}); err == nil {
			current, err = x.storeFullSegment(current, height)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*chunkCount*chunkSize)/b.Elapsed().Seconds(), "tx/s")
}
