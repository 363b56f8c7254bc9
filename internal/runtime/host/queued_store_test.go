package host

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func makeSetBatch(key string, value []byte) *storage.Batch {
	batch := new(storage.Batch)
	batch.Set([]byte(key), value)
	return batch
}

func readValue(t *testing.T, store storage.Store, key string) string {
	value, _, err := store.Get([]byte(key))
	require.NoError(t, err)
	return string(value)
}

func TestQueuedBatchPrecedesEveryLaterCall(t *testing.T) {
	memory := storage.NewMemory()
	store, buffer := &queuedStore{store: memory}, []byte("first")
	require.NoError(t, store.queueBatch(makeSetBatch("a", buffer)))
	clear(buffer)
	require.Empty(t, readValue(t, memory, "a"))
	require.Equal(t, "first", readValue(t, store, "a"))

	require.NoError(t, store.queueBatch(makeSetBatch("a", []byte("queued"))))
	require.NoError(t, store.Apply(makeSetBatch("a", []byte("applied"))))
	require.NoError(t, store.queueBatch(makeSetBatch("b", []byte("synced"))))
	require.NoError(t, store.Sync())
	memory.Crash(rand.New(rand.NewPCG(1, 1)))
	require.Equal(t, "applied", readValue(t, memory, "a"))
	require.Equal(t, "synced", readValue(t, memory, "b"))
}

func TestFullQueueIsAppliedAtOnce(t *testing.T) {
	memory := storage.NewMemory()
	store := &queuedStore{store: memory}
	for _, key := range []string{"a", "b"} {
		require.NoError(t, store.queueBatch(makeSetBatch(key, make([]byte, maxQueuedBytes/2))))
	}
	require.Len(t, readValue(t, memory, "a"), maxQueuedBytes/2)
	require.Len(t, readValue(t, memory, "b"), maxQueuedBytes/2)
}

// The sync must not confirm a batch whose failure a read has already returned.
func TestFailedQueuedBatchFailsEveryLaterSync(t *testing.T) {
	memory, errDisk := storage.NewMemory(), errors.New("the disk is full")
	store := &queuedStore{store: memory}
	require.NoError(t, store.queueBatch(makeSetBatch("a", []byte("lost"))))
	memory.SetWriteError(errDisk)
	_, _, err := store.Get([]byte("a"))
	require.ErrorIs(t, err, errDisk)
	memory.SetWriteError(nil)
	require.ErrorIs(t, store.Sync(), errDisk)
}
