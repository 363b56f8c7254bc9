package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
)

// The index has the latest items, so a later page must skip those that the account has gained since the first.
func TestInventoryContinuesAfterTheAccountHasGainedManyItems(t *testing.T) {
	t.Parallel()
	const owner, gainCount = 2, 300
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	for _, drop := range []uint64{7, 8} {
		n.submitAndWait(g, n.signTransaction(1, drop, client.CreateDrop(drop, client.DropTerms{Supply: gainCount})))
	}
	n.submitAndWait(g, n.signTransaction(owner, 0, client.BuyDrop(8, 0)), n.signTransaction(owner, 1, client.BuyDrop(8, 0)))
	var purchases []protocol.RawTransaction
	for nonce := range uint64(gainCount) {
		purchases = append(purchases, n.signTransaction(owner, 2+nonce, client.BuyDrop(7, 0)))
	}
	firstHeight, _, err := g.ReadValues([]state.Key{market.MakeAccountCountersKey(owner)}, nil)
	require.NoError(t, err)
	for group := range slices.Chunk(purchases, 30) {
		n.submitAndWait(g, group...)
	}
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	// This is the cursor after a first page with the genesis item.
	page, err := ledger.ListItems(ctx, owner, client.PageRequest{Limit: 1, Cursor: fmt.Sprintf("0.%d.%d.1", owner+1, firstHeight)})
	require.NoError(t, err)
	requireItems(t, page.Rows, "8/0")
	page, err = ledger.ListItems(ctx, owner, client.PageRequest{Limit: 1, Cursor: page.NextCursor})
	require.NoError(t, err)
	requireItems(t, page.Rows, "8/1")
	require.True(t, page.IsComplete)
}
