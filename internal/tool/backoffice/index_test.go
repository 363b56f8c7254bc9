//go:build linux

package backoffice

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/postgrestest"
)

// logBuffer collects the log of an index.
type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func captureLog(index *Index) *logBuffer {
	buffer := new(logBuffer)
	index.Logger = slog.New(slog.NewTextHandler(buffer, nil))
	return buffer
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

func (b *logBuffer) waitForText(t *testing.T, text string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(b.String(), text) }, waitTimeout, pollInterval, text)
}

func TestSnapshotOfAChangingLedgerResumes(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 3), postgrestest.Start(t)
	load.sealRandomBlocks(50)
	// Each run of the index ends after one page.
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		pageCount, previous := 0, server.Query("SELECT count(*) FROM pg_tables WHERE schemaname = 'remint'")[0]
		load.beforeRange.Store(new(func() {
			if load.sealRandomBlocks(10); pageCount == 1 {
				server.WaitUntil("count(*) > CASE WHEN $1 = 0 THEN 0 ELSE 1 END FROM snapshot_results", previous)
				cancel()
			}
			pageCount++
		}))
		require.ErrorIs(t, load.newIndex(server).Run(ctx), context.Canceled)
		require.Equal(t, []string{"f|f"}, server.Query("SELECT is_ready, snapshot_key IS NULL FROM progress"))
	}
	load.beforeRange.Store(new(func() { load.sealRandomBlocks(10) }))
	stop := load.startIndex(load.newIndex(server))
	load.waitUntilIndexed(server)
	load.requireEqualState(server)
	load.requireExplainedBalances(server)
	// The proofs of the reconciliation are several windows above the index.
	stop()
	load.sealRandomBlocks(reversalHeightCount)
	load.requireReconciled(server)
}

func TestPrunedHeights(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 4), postgrestest.Start(t)
	load.sealRandomBlocks(40)
	load.firstHeight.Store(30)
	stop := load.startIndex(load.newIndex(server))
	load.requireEqualState(server)
	require.Equal(t, []string{"1|29|30"}, server.Query("SELECT *, (SELECT min(height) FROM events) FROM gaps"))
	stop()

	indexedHeight := load.height
	load.sealRandomBlocks(40)
	load.firstHeight.Store(indexedHeight + 20)
	index := load.newIndex(server)
	log := captureLog(index)
	stop = load.startIndex(index)
	log.waitForText(t, "--skip-pruned")
	stop()
	require.Equal(t, []string{fmt.Sprint(indexedHeight, "|t")}, server.Query("SELECT height, is_ready FROM progress"))

	index.SkipsPrunedHeights = true
	load.startIndex(index)
	load.requireEqualState(server)
	require.Equal(t, []string{"1|29", fmt.Sprint(indexedHeight+1, "|", indexedHeight+19)}, server.Query("SELECT * FROM gaps ORDER BY 1"))
	load.firstHeight.Add(5)
	output, err := load.reconcile(server)
	require.NoError(t, err, output)
	require.Contains(t, output, "last 16 heights")
}

func TestDatabaseOfAnotherLedgerIsRefused(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	n.sealOperations(1, client.Transfer(2, 1))
	n.sealOperations(1, client.Transfer(2, 1))
	stop := n.startIndex(n.newIndex(server))
	n.waitUntilIndexed(server)
	stop()
	requireRefusal := func(other *network, message string) {
		t.Helper()
		require.ErrorContains(t, other.newIndex(server).Run(t.Context()), message)
		_, err := other.reconcile(server)
		require.ErrorContains(t, err, message)
	}
	requireRefusal(newNetwork(t, withRules(protocol.Rules5)), "indexes another network")

	clone := newNetwork(t, withRules(protocol.LatestRules))
	clone.blockTime = n.blockTime
	for range 3 { // The clone has fewer, as many and then more heights.
		clone.sealOperations(1, client.Transfer(3, 1))
		requireRefusal(clone, "another ledger with this genesis")
	}
	n.requireReconciled(server)

	server.Query("UPDATE progress SET schema_version = 3")
	requireRefusal(n, "schema_version=3")
}

func TestSnapshotOfAnotherLedgerIsRefused(t *testing.T) {
	t.Parallel()
	n, clone, server := newNetwork(t, withRules(protocol.LatestRules)), newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	ctx, cancel := context.WithCancel(t.Context())
	clone.sealOperations(1, client.Transfer(3, 1))
	var pageCount int
	clone.beforeRange.Store(new(func() {
		if pageCount++; pageCount == 2 {
			server.WaitUntil("count(*) = 1 FROM snapshot_results")
			cancel()
		}
	}))
	require.ErrorIs(t, clone.newIndex(server).Run(ctx), context.Canceled)
	n.sealOperations(1, client.Transfer(2, 1))
	require.ErrorContains(t, n.newIndex(server).Run(t.Context()), "another ledger with this genesis")
	require.Equal(t, []string{"f"}, server.Query("SELECT is_ready FROM progress"))
}

func TestRestoredDatabaseCatchesUp(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 5), postgrestest.Start(t)
	index := load.newIndex(server)
	log := captureLog(index)
	load.startIndex(index)
	load.sealRandomBlocks(20)
	load.waitUntilIndexed(server)
	server.RunProgram("pg_dump", "--format=custom", "--file=backup", "--schema=remint", server.URL)
	load.sealRandomBlocks(20)
	load.waitUntilIndexed(server)
	server.RunProgram("pg_restore", "--clean", "--single-transaction", "--dbname="+server.URL, "backup")
	log.waitForText(t, "restored to an earlier height")
	load.requireEqualState(server)
	load.requireExplainedBalances(server)
}

func TestIndexerWaitsForARestoreWithoutATransaction(t *testing.T) {
	t.Parallel()
	load, server, endpoint := newMarketTraffic(t, 8), postgrestest.Start(t), startReceiver(t, acceptAll)
	index, startHeight := load.newIndex(server), load.height
	index.Endpoints = []Endpoint{makeEndpoint(t, "shop", endpoint.URL, "")}
	log := captureLog(index)
	load.startIndex(index)
	server.WaitUntil("count(*) = 1 FROM webhooks")
	load.sealRandomBlocks(10)
	load.waitUntilIndexed(server)
	endpoint.requireEvents(t, server, "shop", fmt.Sprint("height > ", startHeight))
	server.RunProgram("pg_dump", "--format=custom", "--file=backup", "--schema=remint", server.URL)
	restoreBackup := func(options ...string) {
		server.RunProgram("pg_restore", append(options, "--dbname="+server.URL, "backup")...)
	}
	backupHeight := load.height
	server.Query("ALTER SCHEMA remint RENAME TO replaced")
	restoreBackup("--section=pre-data")
	restoreBackup("--section=data", "--table=progress")
	load.sealRandomBlocks(10)
	require.Eventually(t, func() bool {
		return strings.Contains(log.String(), "restore is incomplete") || server.Query("SELECT count(*) FROM stored_events")[0] != "0"
	}, waitTimeout, pollInterval)
	require.Equal(t, []string{fmt.Sprint(backupHeight, "|0")}, server.Query("SELECT height, (SELECT count(*) FROM webhooks) FROM progress"))

	server.Query("DELETE FROM progress")
	restoreBackup("--section=data", "--section=post-data")
	load.requireEqualState(server)
	load.requireExplainedBalances(server)
	endpoint.requireEvents(t, server, "shop", fmt.Sprint("height > ", startHeight))
}

func TestFailedTransactionLeavesNoHistory(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	stop := n.startIndex(n.newIndex(server))
	n.waitUntilIndexed(server)
	stop()
	server.Query("ALTER TABLE accounts ADD CONSTRAINT injected CHECK (height < 2)")
	n.sealOperations(1, client.Transfer(2, 1))
	n.startIndex(n.newIndex(server))
	server.WaitUntil("(SELECT count(*) FROM stored_events) = 1 AND NOT EXISTS (SELECT FROM events)")
	server.Query("ALTER TABLE accounts DROP CONSTRAINT injected")
	n.requireEqualState(server)
	n.requireExplainedBalances(server)
}

func TestStandbyReplacesAFrozenIndexer(t *testing.T) {
	t.Parallel()
	for name, freezesInCopy := range map[string]bool{"idle": false, "copy": true, "copy of another role": true} {
		t.Run(name, func(t *testing.T) {
			n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
			index := n.newIndex(server)
			index.Database = index.Database.withSettings(map[string]string{"idle_session_timeout": "1s"})
			if name == "copy of another role" {
				server.Query("CREATE ROLE former LOGIN")
				server.Query("CREATE ROLE successor LOGIN IN ROLE former")
				server.Query("CREATE SCHEMA remint AUTHORIZATION former")
				index.Database.config.User = "former"
			}
			frozen, err := index.Database.connect(t.Context())
			require.NoError(t, err)
			require.NoError(t, errors.Join(createSchema(t.Context(), frozen, n.signer.Genesis()), waitForLock(t.Context(), frozen, index.Logger, "index")))
			if freezesInCopy {
				input, writer := io.Pipe()
				defer writer.Close()
				go func() { _, _ = frozen.raw.PgConn().CopyFrom(t.Context(), input, "COPY accounts FROM STDIN") }()
				server.WaitUntil("count(*) = 1 FROM pg_stat_progress_copy")
			}
			index.Database.config.User = strings.Replace(index.Database.config.User, "former", "successor", 1)
			n.startIndex(index)
			n.requireEqualState(server)
		})
	}
}

func TestReconcileFindsADifferenceInEachTable(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	n.sealOperations(1, client.ListItem(0, 1, 5), client.CreateDrop(7, client.DropTerms{Supply: 5, Price: 10}))
	n.sealOperations(2, client.BuyDrop(7, 10))
	stop := n.startIndex(n.newIndex(server))
	n.waitUntilIndexed(server)
	stop()
	n.requireReconciled(server)
	for _, damage := range []struct{ statement, report string }{
		{"UPDATE accounts SET balance = 7 WHERE account = 999", `accounts: unexpected row {"account":999,"balance":7,`},
		{"DELETE FROM items WHERE (drop_id, serial) = (0, 500)", `items: missing row {"drop_id":0,"serial":500,`},
		{"INSERT INTO stored_offers VALUES (1, 2, 3, NULL, 4, 5, false)", `stored_offers: unexpected row {"buyer":1,`},
		{"UPDATE stored_listings SET price = 6", "stored_listings: unexpected row"},
		{"UPDATE stored_sales SET price = 6", "stored_sales: missing row"},
		{"DELETE FROM stored_events WHERE op = 'list_item'", "stored_events: missing row"},
	} {
		server.Query(damage.statement)
		output, err := n.reconcile(server)
		require.ErrorIs(t, err, ErrDifference)
		require.Contains(t, output, damage.report)
	}
}

func TestErrorsOmitThePassword(t *testing.T) {
	directory := t.TempDir()
	for _, url := range []string{
		"postgres://user:hunter2@/shop?host=" + directory, "postgres://user@/shop?password=hunter2&host=" + directory,
		"postgres://user:hunter2@/shop?connect_timeout=hunter2&host=" + directory, "postgres://user:1/hunter2@/shop?host=" + directory,
		"postgres://user:a@hunter2@/shop?host=" + directory, "postgres://user:%hunter2@/shop", "mysql://user:hunter2@/shop",
		"password=a hunter2", "user:hunter2@/shop",
	} {
		database, err := ParseDatabaseURL(url)
		if err == nil {
			require.Equal(t, directory, database.config.Host)
			err = (&Index{Database: database}).Run(t.Context())
		}
		require.Error(t, err, url)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

// A publication of all tables, as for change data capture, refuses updates of a table without a primary key.
func TestIndexRunsUnderAPublication(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	server.Query("CREATE PUBLICATION warehouse FOR ALL TABLES")
	n.startIndex(n.newIndex(server))
	server.WaitUntil("count(*) = 1 FROM progress")
	require.Empty(t, server.Query(`SELECT relname FROM pg_class WHERE relnamespace = 'remint'::regnamespace AND relkind = 'r'
		AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = pg_class.oid AND indisprimary)`))
	n.sealOperations(1, client.Transfer(2, 1))
	n.requireEqualState(server)
}

func TestRoleNeedsOnlyItsOwnSchema(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	server.Query("CREATE ROLE shop LOGIN")
	index := n.newIndex(server)
	index.Database.config.User = "shop"
	require.ErrorContains(t, index.Run(t.Context()), "permission denied")

	server.Query("CREATE SCHEMA remint AUTHORIZATION shop")
	n.startIndex(index)
	n.sealOperations(1, client.Transfer(2, 1))
	n.requireEqualState(server)
}

func TestReconcileChecksTheProgressAndTheGaps(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	_, err := n.reconcile(server)
	require.ErrorContains(t, err, "has no index")

	n.sealOperations(1, client.Transfer(2, 1))
	stop := n.startIndex(n.newIndex(server))
	n.waitUntilIndexed(server)
	stop()
	requireDifference := func(report string) {
		t.Helper()
		output, err := n.reconcile(server)
		require.ErrorIs(t, err, ErrDifference)
		require.Contains(t, output, report)
	}
	// The views end orders by time_ms.
	server.Query("UPDATE progress SET time_ms = time_ms + 1")
	requireDifference("progress: time_ms=")
	n.sealOperations(1, client.Transfer(2, 1))
	requireDifference("progress: time_ms=")
	server.Query("UPDATE progress SET time_ms = time_ms - 1")
	n.requireReconciled(server)

	server.Query("INSERT INTO gaps VALUES (1, 5000)")
	requireDifference(`gaps: unexpected row {"from_height":1,"to_height":5000}`)
}

// The statement is that of docs/back-office.md.
func TestReloadRepairsTheStateAndKeepsTheHistory(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 7), postgrestest.Start(t)
	load.startIndex(load.newIndex(server))
	load.sealRandomBlocks(10)
	load.waitUntilIndexed(server)
	load.firstHeight.Store(load.height)
	server.Query("UPDATE accounts SET balance = 7")
	server.Query("UPDATE remint.progress SET snapshot_key = ''")
	load.sealRandomBlocks(10)
	load.requireEqualState(server)
	load.requireExplainedBalances(server)
	require.Empty(t, server.Query("SELECT * FROM gaps"))
}
