//go:build linux

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/postgrestest"
)

// eventLog is an endpoint of webhooks that drops repeated messages by their ID.
type eventLog struct {
	mutex      sync.Mutex
	messageIDs map[string]bool
	events     []string
}

func (l *eventLog) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var payload struct {
		Data struct {
			Events []struct{ Height, Position string }
		}
	}
	if err := json.NewDecoder(request.Body).Decode(&payload); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if id := request.Header.Get("webhook-id"); !l.messageIDs[id] {
		l.messageIDs[id] = true
		for _, event := range payload.Data.Events {
			l.events = append(l.events, event.Height+"|"+event.Position)
		}
	}
}

func TestIndexSurvivesKillsUnderLoad(t *testing.T) {
	postgrestest.SkipWithoutServer(t)
	n := startNetwork(t, small, nil, "--block-interval-ms=50")
	server, received := postgrestest.Start(t), &eventLog{messageIDs: map[string]bool{}}
	endpoint := httptest.NewServer(received)
	defer endpoint.Close()
	require.NoError(t, os.WriteFile(n.getPath("webhooks.json"),
		fmt.Appendf(nil, `[{"name": "shop", "url": %q, "secrets": ["whsec_%s"]}]`, endpoint.URL, strings.Repeat("A", 32)), 0o600))
	arguments := []string{"index", "--dir", n.directory, "--postgres", server.URL + "&password=hunter2"}
	startIndexer := func() *process {
		return startProcess(t, newCommand(context.Background(), append(arguments, "--webhooks", n.getPath("webhooks.json"))...), n.getPath("index.log"))
	}
	waitForProgress := func() {
		server.WaitUntil("is_ready AND height >= $1 FROM progress", n.getStatus().SealedHeight+5)
	}
	traffic := n.startLoad(500)
	indexers := []*process{startIndexer(), startIndexer()}
	server.WaitUntil("count(*) = 1 FROM webhooks")
	for round := range 12 {
		waitForProgress()
		switch round % 4 {
		case 0, 1:
			indexers[round%2].kill()
			waitForProgress()
			indexers[round%2] = startIndexer()
		case 2:
			server.WaitUntil("count(DISTINCT pid) >= 6 FROM pg_stat_activity WHERE application_name = 'remint index'")
			server.Kill()
			server.Restart()
		case 3:
			n.killNodes("gateway-0")
			runCommand(t, append(arguments, "--reconcile")...)
			n.startNodes("gateway-0")
		}
	}
	traffic.stop()
	waitForProgress()
	height := n.getStatus().SealedHeight
	server.WaitUntil("height > $1 FROM webhooks", height)
	for _, indexer := range indexers {
		require.False(t, indexer.hasExited())
		indexer.sendSignal(syscall.SIGTERM)
		require.Zero(t, indexer.waitForExit(t))
	}
	require.NotContains(t, string(readFile(t, n.getPath("index.log"))), "hunter2")

	var exportedIDs []string
	for line := range strings.Lines(string(runCommand(t, "export", "--dir", n.directory, "--to", fmt.Sprint(height)))) {
		if transaction := decodeJSON[struct{ ID, Status string }](t, []byte(line)); transaction.Status != "skipped" {
			exportedIDs = append(exportedIDs, transaction.ID)
		}
	}
	require.Greater(t, len(exportedIDs), 1000)
	require.True(t, slices.Equal(exportedIDs, server.Query("SELECT encode(transaction_id, 'hex') FROM events ORDER BY height, position")))
	require.Equal(t, server.Query("SELECT height, position FROM events WHERE height > (SELECT base_height FROM progress) ORDER BY 1, 2"),
		received.events)
	require.Contains(t, string(runCommand(t, append(arguments, "--reconcile")...)), "equals the proven state")
	server.Query("UPDATE accounts SET balance = balance + 1 WHERE account = 7")
	_, err := tryCommand(t.Context(), append(arguments, "--reconcile")...)
	require.ErrorContains(t, err, "differs from the ledger in 2 rows")
}

func TestIndexFollowsAnUpgradeAndPrunedGateways(t *testing.T) {
	postgrestest.SkipWithoutServer(t)
	c := &changingNetwork{network: reserveStoredNetwork(t), epoch: 1}
	c.extractFixture(filepath.Join("testdata", "format-1"))
	c.startNodes(c.listNodes()...)
	c.waitUntilReady(c.listNodes()...)
	// startIndexer returns a function that waits for the latest height, and reconciles.
	startIndexer := func(server *postgrestest.Server) func() {
		arguments := []string{"index", "--dir", c.directory, "--postgres", server.URL}
		startProcess(t, newCommand(context.Background(), arguments...), c.getPath("index.log"))
		return func() {
			server.WaitUntil("is_ready AND height >= $1 FROM progress", c.getStatus().SealedHeight)
			runCommand(t, append(arguments, "--reconcile")...)
		}
	}
	complete, late := postgrestest.Start(t), postgrestest.Start(t)
	reconcileComplete := startIndexer(complete)
	c.runWalletLine("transfer --dev-account 46 --to 47 --amount 1")
	reconcileComplete()
	c.beginChange()
	c.proposeChange(strings.Fields("--rules-version 6 --fee 3")...)
	c.runOperatorStep("approve", c.listNodes("consensus")...)
	c.waitForEpoch(c.listNodes("collector", "consensus", "executor", "verifier", "gateway")...)
	c.runWalletLine("transfer --dev-account 46 --to 47 --amount 2")
	reconcileComplete()
	require.Equal(t, []string{"2|3", "1|1"},
		complete.Query("SELECT fields->'amount', fee FROM events WHERE account = 46 ORDER BY height DESC LIMIT 2"))
	require.Empty(t, complete.Query("SELECT * FROM gaps"))

	c.waitForStatus("a snapshot is due", func(status networkStatus) bool { return status.SealedHeight > snapshotHeight+retainedHeights })
	c.updateConfigs(map[string]any{"retained_heights": retainedHeights, "prefer_snapshot": true}, c.listNodes("gateway")...)
	c.rebuildNodes(c.listNodes("gateway")...)
	startIndexer(late)()
	require.Equal(t, []string{"1"}, late.Query("SELECT min(from_height) FROM gaps"))
	const balances = "SELECT account, balance FROM accounts ORDER BY 1"
	require.Equal(t, complete.Query(balances), late.Query(balances))
}

// Under rules version 6, a record that equals the one 128 records before it leaves no write in its block.
func TestIndexHasTheAmountsOfARepeatedRecord(t *testing.T) {
	postgrestest.SkipWithoutServer(t)
	const drop, price, buyer, seller, filler = 5, 1000, 20, 21, 22
	n, server := startNetwork(t, small, nil, "--rules-version=6"), postgrestest.Start(t)
	ctx, ledger := n.openClient(n.Gateways...)
	submit := func(account uint64, options client.SignOptions, operations ...client.Operation) {
		t.Helper()
		key, err := ledger.DeriveDevelopmentKey(account)
		require.NoError(t, err)
		var group errgroup.Group
		for _, operation := range operations {
			group.Go(func() error {
				_, receipt, err := ledger.SubmitWithOptions(ctx, account, key, operation, options)
				if err == nil && receipt.Status != client.StatusOK {
					return fmt.Errorf("%s has failed: %+v", operation.Kind, receipt)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
	}
	var plain client.SignOptions
	endTime := time.Now().Add(20 * time.Minute)
	endTimeMs, shared := uint64(endTime.UnixMilli()), client.SignOptions{Nonce: new(uint64(1)), Expiry: endTime}
	var offers, cancellations []client.Operation
	for offer := range uint64(protocol.MaxChunkLogRecords - 1) {
		offers, cancellations = append(offers, client.MakeOffer(offer, 0, 0, endTimeMs, nil, false)), append(cancellations, client.CancelOffer(filler, offer))
	}
	submit(7, plain, client.CreateDrop(drop, client.DropTerms{Supply: 2, Price: 1}))
	submit(seller, plain, client.BuyDrop(drop, 1), client.BuyDrop(drop, 1))
	submit(seller, plain, client.ListItem(drop, 0, price))
	submit(buyer, plain, client.MakeOffer(1, drop, price, endTimeMs, nil, false))
	submit(filler, plain, offers...)
	submit(buyer, shared, client.BuyItem(drop, 0, price))
	submit(filler, plain, cancellations...)
	submit(seller, shared, client.AcceptOffer(buyer, 1, drop, 1, price))
	require.NoError(t, ledger.StreamBlocks(ctx, client.BlockRange{FromHeight: 1, ToHeight: ledger.SealedHeight()}, func(block *client.SealedBlock) error {
		for index := range block.Effects {
			for _, event := range market.AppendEvents(nil, &block.Effects[index]) {
				require.Equal(t, event.Operation.Kind == market.AcceptOffer, event.HasRepeatedRecord)
			}
		}
		return nil
	}))

	arguments := []string{"index", "--dir", n.directory, "--postgres", server.URL}
	const isRight = "(buyer, seller, price, creator) = (20, 21, 1000, 7) FROM sales WHERE op = 'accept_offer'"
	indexer := startProcess(t, newCommand(context.Background(), arguments...), n.getPath("index.log"))
	server.WaitUntil(isRight)
	server.WaitUntil("is_ready FROM progress")
	indexer.kill()

	// Schema version 1 had that row without its amounts.
	server.RevertIndexSchema()
	server.Query("UPDATE stored_sales SET (buyer, seller, price, proceeds, creator) = (0, 0, 0, 0, 0) WHERE op = 'accept_offer'")
	_, err := tryCommand(t.Context(), append(arguments, "--reconcile")...)
	require.ErrorContains(t, err, "differs from the ledger in 2 rows")
	startProcess(t, newCommand(context.Background(), arguments...), n.getPath("index.log"))
	server.WaitUntil(isRight)
	runCommand(t, append(arguments, "--reconcile")...)
}
