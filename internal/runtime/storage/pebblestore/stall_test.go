package pebblestore

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func TestStallsAreLogged(t *testing.T) {
	var log bytes.Buffer
	store, err := Open(t.TempDir(), storage.Small, slog.New(slog.NewTextHandler(&log, nil)), nil)
	require.NoError(t, err)
	store.options.EventListener.DiskSlow(pebble.DiskSlowInfo{Path: "000002.log", Duration: 7 * time.Second})
	store.options.EventListener.WriteStallBegin(pebble.WriteStallBeginInfo{Reason: "memtable count limit reached"})
	require.NoError(t, store.Close())
	require.Contains(t, log.String(), "file=000002.log")
	require.Contains(t, log.String(), "duration=7s")
	require.Contains(t, log.String(), "memtable count limit reached")
}
