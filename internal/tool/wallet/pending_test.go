package wallet

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPendingRecordHasOneHolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	first, err := openPendingRecord(t.Context(), nil, path, true)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = openPendingRecord(ctx, nil, path, true)
	require.ErrorContains(t, err, "another process")
	require.True(t, first.hasWaiter())
	first.releaseLock()
	second, err := openPendingRecord(t.Context(), nil, path, true)
	require.NoError(t, err)
	require.False(t, second.hasWaiter())
	second.releaseLock()
}
