package state

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

// fullStore fails each Ingest after the first remainingCount.
type fullStore struct {
	storage.Store
	remainingCount int
}

func (s *fullStore) Ingest(batch *storage.Batch) error {
	if s.remainingCount--; s.remainingCount < 0 {
		return io.ErrShortWrite
	}
	return s.Store.Ingest(batch)
}

func TestImportInBatchesFailsOrStoresEveryPage(t *testing.T) {
	source, expected := makeSource(makeAccounts(5000), 300), storage.NewMemory()
	importDatabase(t, expected, source, 1)
	for ingestCount := 0; ; ingestCount++ {
		pages := &fullStore{storage.NewMemory(), ingestCount}
		_, err := importInBatches(pages, source, 30_000)
		if err == nil {
			require.Greater(t, ingestCount, 3)
			require.Equal(t, listPages(t, expected), listPages(t, pages))
			return
		}
		require.ErrorIs(t, err, io.ErrShortWrite)
		_, err = Open(pages, Options{CacheBytes: 1})
		require.ErrorIs(t, err, ErrNoState)
	}
}
