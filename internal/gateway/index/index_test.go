package index

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/remint/remint/internal/merkle"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/simulation"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/storage"
)

// testArchive holds blocks from height 1. Both chunks of a block contain the transaction of its
// height, which the first skips. Both chunks of each even height write hotKey.
type testArchive []*replica.Sealed

var hotKey = state.Key{1}

func makeTransaction(height uint64) protocol.RawTransaction {
	return binary.BigEndian.AppendUint64(nil, height)
}

func (a *testArchive) GetBlock(height uint64) (*protocol.SealedBlock, error) {
	return (*a)[height-1].Block, nil
}

func (a *testArchive) appendBlock(t *testing.T) *replica.Sealed {
	height := uint64(len(*a) + 1)
	sealed := &replica.Sealed{Block: &protocol.SealedBlock{Block: protocol.Block{Header: protocol.BlockHeader{Height: height}}}}
	for chunkIndex, outcome := range []protocol.Outcome{{Reason: protocol.CodeCongested}, {}} {
		batch := protocol.NewBatch(chunkIndex, height, []protocol.RawTransaction{makeTransaction(height)})
		effects := protocol.ChunkEffects{Batches: []protocol.Batch{batch}, Outcomes: []protocol.Outcome{outcome}}
		if height%2 == 0 {
			old := state.Leaf{Value: []byte{1}, Height: height - 2 + 2*uint64(chunkIndex)}
			effects.Writes = []protocol.Write{{Key: hotKey, Old: old, Value: []byte{1}}}
		}
		chunk := protocol.Chunk{
			BatchesHash:  protocol.HashBatchList([]protocol.BatchHeader{batch.Header}),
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
	*a = append(*a, sealed)
	return sealed
}

type fixture struct {
	*testing.T
	world   *simulation.World
	node    *simulation.Node
	archive testArchive
	index   *Index
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, world: simulation.NewWorld(1, simulation.Options{})}
	f.node = f.world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) (err error) {
		f.index, err = Open(env, &f.archive, uint64(len(f.archive)))
		return err
	})
	return f
}

func (f *fixture) sealBlocks(count int) {
	for range count {
		f.index.Add(f.archive.appendBlock(f.T))
	}
}

func (f *fixture) flushIndex() {
	f.index.Flush()
	if f.world.RunFor(time.Second); f.world.Err() != nil || f.index.IsBusy() {
		f.Fatalf("IsBusy()=%t after the flush; error: %v", f.index.IsBusy(), f.world.Err())
	}
}

// checkView compares every lookup of the view at viewHeight with the pattern of testArchive.
func (f *fixture) checkView(viewHeight uint64) {
	f.Helper()
	view, err := f.index.OpenView(viewHeight)
	if err != nil {
		f.Fatal(err)
	}
	for height := uint64(1); height <= viewHeight+2; height++ {
		location, found, err := view.FindTransaction(makeTransaction(height).ComputeID())
		if expected := (Location{Height: height, ChunkIndex: 1}); err != nil || found != (height <= viewHeight) || found && location != expected {
			f.Fatalf("view %d: transaction %d has location %+v, found=%t, error %v", viewHeight, height, location, found, err)
		}
		location, found, err = view.FindNextWrite(hotKey, height-1)
		if expected := (Location{Height: height + height%2}); err != nil || found != (expected.Height <= viewHeight) || found && location != expected {
			f.Fatalf("view %d: the write above height %d has location %+v, found=%t, error %v", viewHeight, height-1, location, found, err)
		}
	}
}

func TestViewsSpanStoreMemoryAndArchive(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(5)
	f.flushIndex()
	f.sealBlocks(5)
	f.archive.appendBlock(t)
	f.archive.appendBlock(t)
	for height := range uint64(len(f.archive) + 1) {
		f.checkView(height)
	}
}

func TestLostIndexIsRebuilt(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(300)
	f.flushIndex()
	f.node.RestartWithEmptyDisk()
	if _, err := f.index.OpenView(300); !errors.Is(err, ErrLagging) || f.index.IsCurrent() {
		t.Fatalf("OpenView has error %v after the loss, expected ErrLagging", err)
	}
	f.sealBlocks(1)
	f.flushIndex()
	f.checkView(301)
	f.node.Restart()
	f.flushIndex()
	f.checkView(301)
}

func TestIndexAheadOfArchiveHidesLaterHeights(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(10)
	f.flushIndex()
	f.node.Env().Persist(f.index.store, &storage.Batch{}, nil)
	f.world.RunFor(time.Second)
	f.archive = f.archive[:4]
	if f.node.Restart(); f.index.storedHeight != 10 {
		t.Fatalf("storedHeight=%d, expected 10", f.index.storedHeight)
	}
	f.checkView(4)
	f.sealBlocks(10)
	f.checkView(14)
}

func TestPartialFlushDoesNotHideAWrite(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(6)
	var batch storage.Batch
	addEntries(&batch, f.archive[3])
	if err := f.index.applyEntries(batch.Operations); err != nil {
		t.Fatal(err)
	}
	f.checkView(6)
}

func TestUnstoredHeightsAreBounded(t *testing.T) {
	f := newFixture(t)
	if f.sealBlocks(maxRecentChunks/3 + 1); !f.index.IsBusy() {
		t.Fatalf("IsBusy()=false with %d heights in memory", len(f.index.recent))
	}
	f.flushIndex()
}

// BenchmarkStoreHeights indexes blocks of 10 full chunks on disk, with 3 random writes per transaction.
func BenchmarkStoreHeights(b *testing.B) {
	const chunkCount, chunkSize = 10, protocol.MaxBatchTransactions
	store, err := storage.Open(b.TempDir(), storage.Index, slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = store.Close() })
	x, random := &Index{store: store}, rand.NewChaCha8([32]byte{})
	for height := uint64(1); b.Loop(); height++ {
		sealed := &replica.Sealed{Block: &protocol.SealedBlock{Block: protocol.Block{Header: protocol.BlockHeader{Height: height}}}}
		for range chunkCount {
			ids, writes := make([]protocol.Hash, chunkSize), make([]protocol.Write, 3*chunkSize)
			for index := range writes {
				_, _ = random.Read(ids[index/3][:])
				writes[index].Key = state.Key{1}
				binary.BigEndian.PutUint64(writes[index].Key[1:], random.Uint64()%6_000_000)
			}
			sealed.Checked = append(sealed.Checked, protocol.CheckedEffects{TransactionIDs: ids})
			sealed.Block.Effects = append(sealed.Block.Effects, protocol.ChunkEffects{Outcomes: make([]protocol.Outcome, chunkSize), Writes: writes})
		}
		if _, err := x.storeHeights(height-1, height, []*replica.Sealed{sealed}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*chunkCount*chunkSize)/b.Elapsed().Seconds(), "tx/s")
}
