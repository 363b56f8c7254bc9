package gateway_test

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/fetchtest"
)

// rebuildAfterMarket returns the transactions of runMarket, and a gateway that has never had their blocks
// on its present disk.
func (n *network) rebuildAfterMarket(archive *segments.Archive) (*testGateway, []protocol.RawTransaction) {
	g := n.addGateway(withHistory(replica.HistoryConfig{PrefersSnapshot: true, RetainedHeights: 8, Archive: archive}))
	transactions := n.runMarket(g)
	n.runToHeight(g, snapshotAge)
	g.node.RestartWithEmptyDisk()
	n.waitUntil("the gateway is ready", func() bool { return g.CheckReady() == nil })
	return g, transactions
}

func TestGatewayWithoutHistoryServesTheStorefront(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	g, _ := n.rebuildAfterMarket(nil)
	n.submitAndWait(g, n.signTransaction(3, 99, client.BuyItem(7, 1, 99)))
	n.submitAndWait(g, n.signTransaction(4, 98, client.CreateDrop(8, client.DropTerms{Supply: 1})))
	n.submitAndWait(g, n.signTransaction(4, 99, client.BuyDrop(8, 0)))
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	requireItems(t, collectPages(t, ctx, ledger.ListItems, 2), "7/0", "7/4")
	requireItems(t, collectPages(t, ctx, ledger.ListItems, 3), "0/2", "0/3", "7/1", "7/2", "7/3")
	requireItems(t, collectPages(t, ctx, ledger.ListListings, 7), "7/0")
	if drops, err := ledger.ListDrops(ctx, client.PageRequest{}); err != nil || !slices.Equal(drops.Rows, []uint64{0, 7, 8}) {
		t.Errorf("drops %v, expected 0, 7 and 8; error: %v", drops.Rows, err)
	}
	page, err := ledger.ListItemHistory(ctx, 8, 0, client.PageRequest{})
	if err != nil || len(page.Rows) != 1 || page.NextCursor != "" {
		t.Fatalf("page %+v and error %v, expected a history that ends with its mint", page, err)
	}
	page, err = ledger.ListTransactions(ctx, 3, client.PageRequest{})
	if err != nil || len(page.Rows) != 1 || page.NextCursor == "" {
		t.Fatalf("page %+v and error %v, expected the recent purchase and a cursor", page, err)
	}
	_, err = ledger.ListTransactions(ctx, 3, client.PageRequest{Cursor: page.NextCursor})
	require.ErrorContains(t, err, "first_height=")
}

func TestGatewayWithoutHistoryFetchesAnOldSealFromAnHonestExecutor(t *testing.T) {
	t.Parallel()
	const height = 2
	n := newNetwork(t, keyedAccountCount)
	g, _ := n.rebuildAfterMarket(nil)
	// Executor 0 is honest until isLost, executor 1 is silent, and the others forge the signature.
	var isLost atomic.Bool
	var forged *fetch.Fragment
	transfers := fetchtest.NewTracker(n.world)
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		reply, _ := message.(*fetch.Fragment)
		if !transfers.IsData(to, message, fetch.Seal) || reply == forged || from.Index == 0 && !isLost.Load() {
			return true
		}
		if from.Index != 1 {
			forged = &fetch.Fragment{ID: reply.ID, Size: reply.Size, Data: slices.Clone(reply.Data)}
			forged.Data[len(forged.Data)-1] ^= 1
			n.members[from].Env().Send(forged, to)
		}
		return false
	})
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	explorer := remintv1connect.NewExplorerServiceClient(server.Client(), server.URL)
	_, err := explorer.GetHeight(ctx, connect.NewRequest(&remintv1.GetHeightRequest{Height: height}))
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	for range 3 {
		seal, err := ledger.GetSeal(ctx, height)
		require.NoError(t, err)
		require.EqualValues(t, height, seal.Header.Height)
	}
	isLost.Store(true)
	_, err = ledger.GetSeal(ctx, height)
	require.ErrorContains(t, err, "no executor served the seal of height 2")
}

func TestOldSealIsUnavailableWhileExecutorsLimitTheGateway(t *testing.T) {
	t.Parallel()
	const fetchCount = 32
	n := newNetwork(t, keyedAccountCount)
	g, _ := n.rebuildAfterMarket(nil)
	counts := map[string]int{}
	for height := range uint64(fetchCount) {
		g.FetchSeal(height+1, func(_ []byte, err error) {
			if err == nil {
				counts["ok"]++
			} else {
				counts[connect.CodeOf(gateway.ConvertError(err)).String()]++
			}
		})
	}
	n.world.RunFor(time.Second)
	require.Equal(t, fetchCount, counts["ok"]+counts["unavailable"], "results: %v", counts)
	require.Positive(t, counts["unavailable"], "the executors limited no request")
}

func TestGatewayAnswersFromTheArchive(t *testing.T) {
	t.Parallel()
	n, directory := newNetwork(t, keyedAccountCount), t.TempDir()
	g, transactions := n.rebuildAfterMarket(segments.New(objectstore.Directory(directory), n.committee.GenesisHash, 4))
	n.waitUntil("the archive is verified", func() bool { return errors.Is(getError(g.FindReceipt(protocol.Hash{1})), gateway.ErrNotFound) })
	receipt, err := g.FindReceipt(transactions[1].ComputeID())
	require.NoError(t, err)
	n.requireReceipt(receipt, transactions[1], protocol.CodeNone)

	key := market.MakeItemKey(0, 2)
	_, values, err := g.ReadValues([]state.Key{key}, &receipt.Height)
	require.NoError(t, err)
	if value, err := n.verifyValue(values[0].Proof, key, receipt.Height); err != nil || !bytes.Equal(value, market.Item{Owner: 2}.Encode()) {
		t.Errorf("the past value is %x with error %v, expected an item of account 2", value, err)
	}

	resubmitted := []protocol.RawTransaction{transactions[1], n.signTransfer(2, 1, 5)}
	for _, update := range n.submitAndWait(g, resubmitted...) {
		if update.Refusal != gateway.RefusalUnavailable {
			t.Errorf("the first attempt has refusal %q, expected a retryable one", update.Refusal)
		}
	}
	n.world.RunFor(time.Second)
	if updates := n.submitAndWait(g, resubmitted...); !bytes.Equal(updates[0].Receipt, receipt.Receipt) || updates[1].Refusal != "nonce_used" {
		t.Errorf("the second attempt has updates %+v, expected the first receipt and nonce_used", updates)
	}

	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	if history := collectPages(t, ctx, ledger.ListTransactions, 2); len(history) != len(transactions)-2 {
		t.Errorf("account 2 has %d transactions, expected %d", len(history), len(transactions)-2)
	}
	if all := collectEvents(t, ctx, ledger, "0", client.EventFilter{}, len(transactions)); all[0].Operation.Kind != market.CreateDrop {
		t.Errorf("the first event is %s, expected create_drop", all[0].Operation.Kind)
	}
}
