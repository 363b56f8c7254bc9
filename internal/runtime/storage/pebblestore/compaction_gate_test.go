package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func TestOpenDoesNotWaitForCompaction(t *testing.T) {
	options := makeOptions(storage.Small)
	options.FS, options.DisableAutomaticCompactions = vfs.NewMem(), true
	db, err := pebble.Open("store/"+formatName, options)
	require.NoError(t, err)
	for range 8 {
		require.NoError(t, errors.Join(db.Flush(), db.Set([]byte{1}, nil, pebble.Sync)))
	}
	require.NoError(t, db.Close())

	// The first table is the flush of the log, and the second the output of a compaction.
	opened, compacting, isFlushed := make(chan struct{}), make(chan struct{}), false
	reportCompaction := sync.OnceFunc(func() {
		select {
		case <-opened:
		case <-time.After(20 * time.Second):
			t.Error("Open has not returned, expected it not to wait for the compaction")
		}
		close(compacting)
	})
	store, err := openOnFS(vfs.WithLogging(options.FS, func(format string, arguments ...any) {
		if operation := fmt.Sprintf(format, arguments...); strings.HasPrefix(operation, "create") && strings.HasSuffix(operation, ".sst") {
			if isFlushed {
				reportCompaction()
			}
			isFlushed = true
		}
	}), "store", storage.Small, slog.Default(), nil)
	require.NoError(t, err)
	close(opened)
	<-compacting
	require.NoError(t, store.Close())
}
