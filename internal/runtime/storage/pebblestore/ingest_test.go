package pebblestore

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func TestIngestDividesLargeBatchIntoTables(t *testing.T) {
	const keyCount = 101
	store, err := Open(t.TempDir(), storage.Pages, slog.Default(), nil)
	require.NoError(t, err)
	defer store.Close()
	var batch storage.Batch
	value := make([]byte, 2*ingestTableBytes/(keyCount-1))
	for index := range uint64(keyCount) {
		batch.Set(storage.MakeKey(1, index), value)
	}
	require.NoError(t, store.Ingest(&batch))
	for _, operation := range batch.Operations {
		stored, _, err := store.Get(operation.Key)
		require.NoError(t, err)
		require.Equal(t, len(value), len(stored), "key=%x", operation.Key)
	}
	require.EqualValues(t, 2, store.db.Metrics().Total().TablesIngested)
}
