package node

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func FuzzDecodeSyncCount(f *testing.F) {
	f.Add(encodeSyncCount(7))
	f.Add([]byte{syncCountVersion})
	f.Fuzz(func(t *testing.T, record []byte) {
		if count, err := decodeSyncCount(record); err == nil && len(record) > 0 && !bytes.Equal(encodeSyncCount(count), record) {
			t.Fatalf("record %x decodes to %d, whose encoding is %x", record, count, encodeSyncCount(count))
		}
	})
}

type memoryWitness struct {
	record     []byte
	writeCount int
}

func (w *memoryWitness) ReadRecord() ([]byte, error) { return w.record, nil }

func (w *memoryWitness) WriteRecord(record []byte) error {
	w.record = record
	w.writeCount++
	return nil
}

func TestRecomputableStoreSyncsEveryWriteAndRarelyItsWitness(t *testing.T) {
	memory, witness, logger := storage.NewMemory(), &memoryWitness{}, slog.New(slog.DiscardHandler)
	store, err := NewWitnessedStore(memory, storage.Recomputable, witness, logger)
	require.NoError(t, err)
	older := memory.Clone()
	for index := range uint64(2 * sparseWitnessPeriod) {
		var batch storage.Batch
		batch.Set(storage.MakeKey(0, index), nil)
		require.NoError(t, errors.Join(store.Apply(&batch), store.Sync()))
		memory.Crash(rand.New(rand.NewPCG(index, 0)))
		_, found, err := store.Get(storage.MakeKey(0, index))
		require.True(t, found && err == nil, "index=%d", index)
	}
	require.Equal(t, 3, witness.writeCount)
	for reopened, expected := range map[*storage.Memory]bool{memory: false, older: true} {
		store, err = NewWitnessedStore(reopened, storage.Recomputable, &memoryWitness{record: witness.record}, logger)
		require.NoError(t, err)
		isLost, err := HasLostWrites(store)
		require.NoError(t, err)
		require.Equal(t, expected, isLost)
	}
}
