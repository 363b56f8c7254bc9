//go:build linux

package backoffice

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/postgrestest"
)

// startPausedStandby returns a standby that has the schema, and applies nothing more.
func (n *network) startPausedStandby(primary *postgrestest.Server) *postgrestest.Server {
	stop := n.startIndex(n.newIndex(primary))
	n.waitUntilIndexed(primary)
	stop()
	standby := primary.StartStandby()
	standby.Query("SELECT pg_wal_replay_pause()")
	return standby
}

func makeURL(servers ...*postgrestest.Server) string {
	var hosts []string
	for _, server := range servers {
		hosts = append(hosts, server.GetDirectory())
	}
	return "postgres://postgres@/postgres?host=" + strings.Join(hosts, ",")
}

func TestIndexRestartsBehindPgpoolWithALaggingStandby(t *testing.T) {
	t.Parallel()
	load, server, endpoint := newMarketTraffic(t, 9), postgrestest.Start(t), startReceiver(t, acceptAll)
	pooler := server.StartPgpool(load.startPausedStandby(server))
	require.Equal(t, []string{"t"}, pooler.Query("SELECT current_setting('in_hot_standby') = 'on'"))
	index, startHeight := load.newIndex(pooler), load.height
	index.Endpoints = []Endpoint{makeEndpoint(t, "shop", endpoint.URL, "")}
	log := captureLog(index)
	for range 3 {
		stop := load.startIndex(index)
		server.WaitUntil("count(*) = 1 FROM webhooks")
		for range 3 {
			load.sealRandomBlocks(4)
			load.requireEqualState(server)
		}
		endpoint.requireEvents(t, server, "shop", fmt.Sprint("height > ", startHeight))
		stop()
	}
	load.requireExplainedBalances(server)
	load.requireReconciled(pooler)
	require.NotContains(t, log.String(), "level=WARN")
}

func TestIndexPassesOverAStandbyInItsURL(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 10), postgrestest.Start(t)
	load.startIndex(load.newIndexAt(makeURL(load.startPausedStandby(server), server)))
	load.sealRandomBlocks(10)
	load.requireEqualState(server)
}

// Any pooler may choose a standby for one query of a session.
func TestQueryFailsOnAStandby(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	standby := n.startPausedStandby(server)
	raw, err := pgx.Connect(t.Context(), standby.URL+"&search_path=remint")
	require.NoError(t, err)
	defer raw.Close(t.Context())
	_, err = readProgress(t.Context(), &session{raw: raw}, n.signer.Genesis())
	require.ErrorContains(t, err, "has reached a standby")
	_, err = newRecordReader(&session{raw: raw}, nil).loadRecords(t.Context(), "key = ANY ($1)", [][]byte{{1}})
	require.ErrorContains(t, err, "has reached a standby")
}

func TestFurtherSessionsReachOnlyTheSamePrimary(t *testing.T) {
	t.Parallel()
	former := postgrestest.Start(t)
	promoted := former.StartStandby()
	promoted.Query("SELECT pg_promote()")
	database, err := ParseDatabaseURL(makeURL(former, promoted))
	require.NoError(t, err)
	require.NoError(t, database.withConnection(t.Context(), func(connection *session) error {
		former.Kill()
		_, err := connection.database.connect(t.Context())
		require.ErrorContains(t, err, "not the one on which this process holds its lock")
		return nil
	}))
}

func TestIndexBehindPgBouncer(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 11), postgrestest.Start(t)
	require.ErrorContains(t, load.newIndex(server.StartPgBouncer("transaction")).Run(t.Context()), "transaction pooler")

	pooler := server.StartPgBouncer("session")
	// The server process then refuses another temp_buffers.
	pooler.Query("CREATE TEMPORARY TABLE report AS SELECT 1")
	for range 2 {
		stop := load.startIndex(load.newIndex(pooler))
		load.sealRandomBlocks(10)
		load.requireEqualState(server)
		load.requireReconciled(pooler)
		stop()
	}
}

// silentConnection discards what is written to it once currentGeneration has changed.
type silentConnection struct {
	net.Conn
	generation        int64
	currentGeneration *atomic.Int64
}

func (c silentConnection) Write(data []byte) (int, error) {
	if c.currentGeneration.Load() == c.generation {
		return c.Conn.Write(data)
	}
	return len(data), nil
}

func TestIndexLeavesASilentPrimary(t *testing.T) {
	t.Parallel()
	n, server, endpoint := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t), startReceiver(t, acceptAll)
	index := n.newIndex(server)
	index.Endpoints = []Endpoint{makeEndpoint(t, "shop", endpoint.URL, "")}
	var generation atomic.Int64
	index.Database.config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return silentConnection{connection, generation.Load(), &generation}, err
	}
	// The server must not end the silent sessions itself.
	index.Database = index.Database.withSettings(map[string]string{"idle_session_timeout": "1h", "idle_in_transaction_session_timeout": "1h"})
	n.startIndex(index)
	n.waitUntilIndexed(server)
	generation.Add(1)
	n.sealOperations(1, client.Transfer(2, 1))
	n.requireEqualState(server)
	endpoint.requireEvents(t, server, "shop", "true")
}

func TestBatchesShrinkForASlowDatabase(t *testing.T) {
	var limit batchLimit
	slow, small := &batch{operationCount: 1000}, &batch{operationCount: 100}
	require.False(t, limit.isReached(slow))
	limit.recordAttempt(slow, defaultStatementTimeout, defaultStatementTimeout)
	require.True(t, limit.isReached(&batch{operationCount: slow.operationCount / 2}))
	// Only a full batch shows that a larger one is safe.
	limit.recordAttempt(small, time.Millisecond, defaultStatementTimeout)
	require.True(t, limit.isReached(&batch{operationCount: slow.operationCount / 2}))
	for range 20 {
		limit.recordAttempt(&batch{operationCount: maxBatchRows}, time.Millisecond, defaultStatementTimeout)
	}
	require.False(t, limit.isReached(&batch{operationCount: maxBatchRows - 1}))
	require.True(t, limit.isReached(&batch{operationCount: maxBatchRows}))
}

func TestRunningIndexLetsVacuumFreezeTheDatabase(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	n.startIndex(n.newIndex(server))
	n.waitUntilIndexed(server)
	laterID := server.Query("SELECT pg_current_xact_id()")[0]
	server.WaitUntil("min(relfrozenxid::text::bigint) > $1::bigint FROM pg_class WHERE relpersistence = 't' AND relkind IN ('r', 't')", laterID)
	server.Query("VACUUM FREEZE")
	server.WaitUntil("datfrozenxid::text::bigint > $1::bigint FROM pg_database WHERE datname = current_database()", laterID)
}

func TestReadyTransactionKeepsItsTablesDuringAReload(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	n.startIndex(n.newIndex(server))
	n.waitUntilIndexed(server)
	reader, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer reader.Close(t.Context())
	_, err = reader.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT is_ready FROM remint.progress")
	require.NoError(t, err)
	server.Query("UPDATE remint.progress SET snapshot_key = ''")
	n.waitUntilIndexed(server)
	var accountCount string
	require.NoError(t, reader.QueryRow(t.Context(), "SELECT count(*)::text FROM remint.accounts").Scan(&accountCount))
	require.Equal(t, server.Query("SELECT count(*) FROM accounts"), []string{accountCount})
}
