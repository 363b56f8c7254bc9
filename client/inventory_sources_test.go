package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestRejectedLaterPageBansNoSourceWithoutACountMismatch(t *testing.T) {
	t.Parallel()
	ledger := ledgertest.New()
	server := ledger.StartGateway(ledgertest.Faults{OmitsFirstItem: true})
	t.Cleanup(server.Close)
	c, err := New(ledger.GenesisFile, Config{Gateways: []string{server.URL}, SilenceTimeout: time.Minute, MaxStaleness: time.Hour})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	key, err := c.DeriveDevelopmentKey(1)
	require.NoError(t, err)
	transaction, err := c.SignWithNonce(1, key, TransferItem(0, 1, 2), 0, time.Now().Add(time.Hour))
	require.NoError(t, err)
	ledger.Seal(transaction.Bytes())
	page, err := c.ListItems(t.Context(), 2, PageRequest{})
	require.NoError(t, err)
	_, err = c.ListItems(t.Context(), 2, PageRequest{Cursor: page.NextCursor})
	require.ErrorIs(t, err, ErrUnavailable)
	c.selector.mutex.Lock()
	defer c.selector.mutex.Unlock()
	require.Zero(t, len(c.selector.bans))
}
