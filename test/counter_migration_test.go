//go:build linux

package test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
)

// checkMigratedLists checks a development ledger whose migration has finished. The inventories must be proven, and
// together have every item. The history of payer must have counted events above older ones.
func checkMigratedLists(t *testing.T, ctx context.Context, ledger *client.Client, accountCount, payer uint64) {
	var mintedCount, ownedCount uint64
	drops, err := ledger.ListDrops(ctx, client.PageRequest{Limit: 256})
	require.NoError(t, err)
	for _, id := range drops.Rows {
		answer, err := ledger.Read(ctx, client.QueryDrop(id))
		require.NoError(t, err)
		mintedCount += answer.Drop.Minted
	}
	for account := range accountCount {
		page, err := ledger.ListItems(ctx, account, client.PageRequest{})
		for err == nil && page.NextCursor != "" {
			page, err = ledger.ListItems(ctx, account, client.PageRequest{Cursor: page.NextCursor})
		}
		require.NoError(t, err)
		require.True(t, page.IsComplete, "account %d", account)
		ownedCount += *page.TotalCount
	}
	require.Equal(t, mintedCount, ownedCount)

	committee, err := ledger.GetCommittee(ctx)
	require.NoError(t, err)
	page, err := ledger.ListFullHistory(ctx, payer, client.PageRequest{})
	require.NoError(t, err)
	require.True(t, page.IsComplete)
	require.Len(t, page.Rows, 1)
	page, err = ledger.ListFullHistory(ctx, payer, client.PageRequest{Cursor: page.NextCursor})
	require.NoError(t, err)
	require.False(t, page.IsComplete)
	for _, event := range page.Rows {
		require.Less(t, committee.FindByHeight(event.Receipt.Height).Parameters.RulesVersion, protocol.Rules6)
	}
}
