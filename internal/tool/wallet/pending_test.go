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
	first, err := openPendingRecord(t.Context(), nil, path)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = openPendingRecord(ctx, nil, path)
	require.ErrorContains(t, err, "another process")
	first.releaseLock()
	second, err := openPendingRecord(t.Context(), nil, path)
	require.NoError(t, err)
	second.releaseLock()
}
