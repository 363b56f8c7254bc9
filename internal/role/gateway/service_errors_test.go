package gateway_test

import (
	"log/slog"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
)

func TestClosedStoreMakesTheGatewayUnavailable(t *testing.T) {
	store, err := pebblestore.Open(t.TempDir(), storage.Small, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	require.NoError(t, err)
	require.NoError(t, store.Close())
	_, _, err = store.Get([]byte{1})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(gateway.ConvertError(err)))
}
