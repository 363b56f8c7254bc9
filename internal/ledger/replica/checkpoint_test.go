package replica

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// A sweep of this state takes several steps, so that seals, rollbacks and crashes fall between them.
var sweptWorkload = workload{keyCount: 20_000, transactionCount: 32}

func TestRestartsAndRollbacksDuringWriteBack(t *testing.T) {
	t.Parallel()
	requireRestartsAndRollbacks(t, sweptWorkload)
}

func requireRestartsAndRollbacks(t *testing.T, load workload) {
	n := newNetwork(t, load, Config{State: StateConfig{CacheBytes: 200_000, CheckpointBytes: 1}})
	for _, e := range n.executors[2:] {
		e.Crash()
	}
	e := n.executors[0]
	for round := range 6 {
		n.world.RunFor(time.Second)
		// The executor captures the writes of a batch that is then voided.
		n.runBlocks(3)
		n.finalizeBlock(2)
		voidedHeight := n.chain.GetTip().Header.Height
		n.runBlocks(2)
		n.finalizeBlock(0, protocol.Decision{Kind: protocol.VoidBatch, Height: voidedHeight, Index: 1})
		for n.getSealedHeight() <= voidedHeight {
			n.sealNext(n.chain.GetTip().Header.ChainState.GetVoided(n.getSealedHeight() + 1))
		}
		n.world.RunFor(time.Duration(200+40*round) * time.Millisecond)
		e.Restart()
		n.waitUntilCurrent(&e.primary.core)
	}
	n.checkArchive(&e.primary.core)
	if latest := e.primary.ledger.checkpointer.GetManifest(); latest.BaseHeight < n.getSealedHeight()/2 || e.genesisLoadCount != 1 {
		t.Errorf("checkpoint=%+v at height %d and genesisLoadCount=%d, expected a recent checkpoint and 1 load", latest, n.getSealedHeight(), e.genesisLoadCount)
	}
}

func TestGatewayPrefetchesWritesWithinItsCache(t *testing.T) {
	t.Parallel()
	const cacheBytes = 8 << 20
	n := newNetwork(t, workload{keyCount: 400_000, transactionCount: 8}, Config{State: StateConfig{CacheBytes: cacheBytes}})
	r := n.addGateway(0).replica
	n.world.RunFor(time.Second)
	n.runBlocks(160)
	statistics := r.ledger.state.GetStatistics()
	if statistics.BlockingReads > 0 || statistics.EvictedPages == 0 || statistics.CachedBytes > cacheBytes*5/4 {
		t.Errorf("statistics=%+v, expected evictions, no blocking read and a cache near its limit", statistics)
	}
	// The last blocks are not sealed yet, but their pages are loaded.
	n.finalizeBlock(3)
	n.world.RunFor(time.Second)
	readCount := r.ledger.state.GetStatistics().PageReads
	for n.getSealedHeight() < n.chain.GetTip().Header.Height {
		n.sealNext(nil)
	}
	n.world.RunFor(time.Second)
	if statistics = r.ledger.state.GetStatistics(); statistics.PageReads != readCount || statistics.EntryCount != int64(n.trie.Len()) {
		t.Errorf("statistics=%+v after the seals, expected %d reads and %d entries", statistics, readCount, n.trie.Len())
	}
}

// The misses between two restarts are too few to start a sweep.
func TestRepeatedRestartsKeepTheReplayBounded(t *testing.T) {
	t.Parallel()
	const cacheBytes = 8 << 20
	config := Config{State: StateConfig{CacheBytes: cacheBytes}}
	n := newNetwork(t, workload{keyCount: 400_000, transactionCount: 8}, config)
	e := n.executors[0]
	for round := range 20 {
		n.finalizeBlock(2)
		n.sealNext(nil)
		n.world.RunFor(time.Second)
		e.Restart()
		missedBytes := e.primary.ledger.state.GetStatistics().MissedBytes
		require.LessOrEqual(t, missedBytes, int64(2*cacheBytes/statesync.MissDivisor), "MissedBytes in round %d", round)
	}
	n.waitUntilCurrent(&e.primary.core)
}

// failingStore fails every write after the first remainingCount.
type failingStore struct {
	*storage.Memory
	remainingCount int
}

var errPowerLoss = errors.New("power loss")

func (s *failingStore) countWrite() {
	if s.remainingCount--; s.remainingCount < 0 {
		s.SetWriteError(errPowerLoss)
	}
}

func (s *failingStore) Apply(batch *storage.Batch) error {
	s.countWrite()
	return s.Memory.Apply(batch)
}

func (s *failingStore) Sync() error {
	s.countWrite()
	return s.Memory.Sync()
}

// addVersion1Lists adds the entries of trie in keys, as a checkpoint of version 1 and generation 1 has them.
func addVersion1Lists(batch *storage.Batch, trie *state.Trie, keys state.KeyRange) {
	var entries []state.Entry
	trie.Scan(keys.Start, func(entry state.Entry) bool {
		if entry.Leaf.Value = slices.Clone(entry.Leaf.Value); state.CompareKeys(entry.Key, keys.End) < 0 {
			entries = append(entries, entry)
		}
		return true
	})
	for list := range slices.Chunk(entries, 1000) {
		batch.Set(append(storage.MakeKey('p', 1), list[0].Key[:]...), wire.Encode(wire.Func(func(c *wire.Codec) { wire.List(c, &list, len(list)) })))
	}
}

func TestCheckpointOfVersion1MigratesDespitePowerLosses(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, sweptWorkload, Config{})
	e := n.executors[0]
	store, middle := e.primary.ledger.checkpointer.Store().(*node.WitnessedStore).Store.(*storage.Memory), makeKey(sweptWorkload.keyCount/2)
	var batch storage.Batch
	batch.DeleteRange([]byte{0}, []byte{0xff})
	// The halves are of different heights.
	n.runBlocks(6)
	baseHeight := n.getSealedHeight()
	batch.Set([]byte("m"), []byte{1, 1, byte(baseHeight)})
	addVersion1Lists(&batch, n.trie, state.KeyRange{End: middle})
	n.runBlocks(6)
	addVersion1Lists(&batch, n.trie, state.KeyRange{Start: middle, End: state.Key{0xff}})
	n.runBlocks(6)
	n.world.RunFor(time.Second)
	e.Crash()
	for writeCount, err := 0, errPowerLoss; err != nil; writeCount++ {
		require.NoError(t, errors.Join(store.Apply(&batch), store.Sync()))
		if _, err = statesync.MigrateCheckpoint(&failingStore{store, writeCount}); err != nil && !errors.Is(err, errPowerLoss) {
			t.Fatal(err)
		}
		store.SetWriteError(nil)
		store.Crash(rand.New(rand.NewPCG(uint64(writeCount), 0)))
		e.Restart()
		n.waitUntilCurrent(&e.primary.core)
		if latest := e.primary.ledger.checkpointer.GetManifest(); latest.BaseHeight != baseHeight || e.genesisLoadCount != 1 {
			t.Fatalf("writeCount=%d: checkpoint=%+v and genesisLoadCount=%d, expected BaseHeight=%d and 1", writeCount, latest, e.genesisLoadCount, baseHeight)
		}
		require.NoError(t, store.Scan([]byte("p"), []byte("q"), func(key, _ []byte) bool {
			t.Errorf("the list with key %x remains", key)
			return false
		}))
		e.Crash()
	}
}

func TestStateOutlivesItsArchive(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, sweptWorkload, Config{State: StateConfig{CacheBytes: 200_000, CheckpointBytes: 1}})
	e := n.executors[0]
	n.runUntil("a checkpoint with newer pages", func() bool {
		latest := e.primary.ledger.checkpointer.GetManifest()
		return latest.BaseHeight > 0 && latest.CompleteHeight > latest.BaseHeight
	})
	var batch storage.Batch
	batch.DeleteRange([]byte{0}, []byte{0xff})
	e.Crash()
	require.NoError(t, errors.Join(e.primary.ledger.store.Records.Apply(&batch), e.primary.ledger.store.Records.Sync()))
	if e.Restart(); n.world.Err() != nil || e.primary.ledger.state.IsComplete() || e.genesisLoadCount != 1 {
		t.Fatalf("error=%v and genesisLoadCount=%d, expected a start from the incomplete checkpoint", n.world.Err(), e.genesisLoadCount)
	}
	n.checkBackfill(&e.primary.core)
}

// The replay of the first restart overflows the cache, so it writes pages above the checkpoint.
func TestArchiveIsLostAfterAReplayWrotePages(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, sweptWorkload, Config{})
	e := n.executors[0]
	n.runBlocks(20)
	n.world.RunFor(time.Second)
	n.template.State.CacheBytes = 200_000
	e.Restart()
	require.NoError(t, e.primary.ledger.checkpointer.Store().Sync())
	e.Crash()
	e.RestoreStore("archive", nil)
	e.Restart()
	require.NoError(t, n.world.Err())
	n.runEmptyBlocks(20)
	n.waitUntilCurrent(&e.primary.core)
}

func TestEachReplicaReportsItsPreloadOnce(t *testing.T) {
	t.Parallel()
	callCount := 0
	n := newNetwork(t, sweptWorkload, Config{State: StateConfig{CacheBytes: 200_000, OnPreloaded: func() { callCount++ }}})
	n.world.RunFor(time.Second)
	n.runBlocks(20)
	if callCount != len(n.executors) {
		t.Errorf("OnPreloaded was called %d times, expected %d", callCount, len(n.executors))
	}
}
