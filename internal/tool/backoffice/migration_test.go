//go:build linux

package backoffice

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/testing/postgrestest"
)

func TestMigrationRepairsADamagedIndex(t *testing.T) {
	t.Parallel()
	load, server, endpoint := newMarketTraffic(t, 16), postgrestest.Start(t), startReceiver(t, acceptAll)
	stop := load.startIndex(load.newIndex(server))
	load.sealRandomBlocks(80)
	load.waitUntilIndexed(server)
	stop()
	server.RevertIndexSchema()
	load.requireReconciled(server)

	// The endpoint has passed a gap from the genesis, a later gap, and heights whose events were deleted.
	first := load.height - 70
	gap, deleted := heights.Range{First: first + 10, Last: first + 19}, heights.Range{First: first + 40, Last: first + 42}
	server.Query("INSERT INTO gaps VALUES (1, $1), ($2, $3)", first, gap.First, gap.Last)
	server.Query("INSERT INTO webhooks VALUES ('shop', $1, 2147483647)", load.height)
	owedCondition := makeHeightCondition(gap) + " OR " + makeHeightCondition(deleted)
	for _, table := range historyTables {
		server.Query(fmt.Sprintf("DELETE FROM %s WHERE height <= %d OR %s", table.name, first, owedCondition))
	}
	for _, damage := range []string{
		"DELETE FROM drops WHERE drop_id > 0 RETURNING 1", "UPDATE stored_sales SET (buyer, seller, price, creator) = (0, 0, 0, 0) RETURNING 1",
		"UPDATE stored_events SET fee = 9 WHERE height % 7 = 0 RETURNING 1", "INSERT INTO stored_listings VALUES (999, 1, 1, 1) RETURNING 1",
	} {
		require.NotEmpty(t, server.Query(damage), damage)
	}
	_, err := load.reconcile(server)
	require.ErrorIs(t, err, ErrDifference)
	const intactRows = "SELECT xmin, height, position FROM stored_events WHERE height = $1 ORDER BY 3"
	intactHeight := load.height - (load.height-1)%7
	expectedRows := server.Query(intactRows, intactHeight)

	// The migration waits for the former indexer, and then for a reader.
	former, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	_, err = former.Exec(t.Context(), "SELECT pg_advisory_lock(hashtextextended('remint index', 0)); BEGIN; SELECT FROM remint.progress")
	require.NoError(t, err)
	index := load.newIndex(server)
	index.Endpoints = []Endpoint{makeEndpoint(t, "shop", endpoint.URL, "")}
	log := captureLog(index)
	load.startIndex(index)
	log.waitForText(t, "standing by")
	_, err = former.Exec(t.Context(), "SELECT pg_advisory_unlock_all()")
	require.NoError(t, err)
	log.waitForText(t, "the migration waits")
	require.NoError(t, former.Close(t.Context()))

	server.WaitUntil("schema_version = 2 AND isempty(unchecked_heights) AND NOT EXISTS (SELECT FROM gaps) FROM progress")
	load.requireEqualState(server)
	load.requireExplainedBalances(server)
	load.requireReconciled(server)
	endpoint.requireEventSet(t, server, "shop", owedCondition)
	require.Equal(t, expectedRows, server.Query(intactRows, intactHeight))
}

func TestPrunedHistoryStaysUncheckedAndItsDamageIsReported(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 17), postgrestest.Start(t)
	stop := load.startIndex(load.newIndex(server))
	load.sealRandomBlocks(40)
	load.waitUntilIndexed(server)
	stop()
	server.RevertIndexSchema()
	load.setMissing(heights.Range{First: 1, Last: load.height - 1})
	load.startIndex(load.newIndex(server))
	server.WaitUntil("unchecked_heights = int8multirange(int8range(1, height)) FROM progress")
	load.requireReconciled(server)

	server.Query("UPDATE stored_events SET fee = 9 WHERE height = 2")
	server.Query("INSERT INTO stored_sales VALUES (2, 0, 0, 'accept_offer', 0, 0, 0, 0, 0, 0, 0, 0, NULL, NULL, 0)")
	output, err := load.reconcile(server)
	require.ErrorIs(t, err, ErrDifference)
	require.Contains(t, output, `stored_events: unexpected row {"height":2,`)
	require.Contains(t, output, `stored_sales: unproven row {"height":2,`)
}
