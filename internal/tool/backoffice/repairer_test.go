//go:build linux

package backoffice

import (
	"fmt"
	"math"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/testing/postgrestest"
)

// markUnchecked is the statement of docs/back-office.md.
const markUnchecked = "UPDATE remint.progress SET unchecked_heights = int8multirange(int8range(1, height + 1))"

// The network's gateway has only the latest heights, and the clone's only the others.
func TestRepairerUsesNoBlockOfACloneBesideAnHonestGateway(t *testing.T) {
	for _, hasGap := range []bool{false, true} {
		t.Run(fmt.Sprint("hasGap=", hasGap), func(t *testing.T) {
			t.Parallel()
			n, clone, server := newNetwork(t, withRules(protocol.LatestRules)), newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
			for range 8 {
				n.sealOperations(1, client.Transfer(2, 1))
				clone.sealOperations(1, client.Transfer(3, 1))
			}
			pruned := heights.Range{First: 1, Last: 5}
			if hasGap {
				n.setMissing(pruned)
			}
			index := n.newIndex(server)
			stop := n.startIndex(index)
			n.waitUntilIndexed(server)
			stop()
			n.setMissing(pruned)
			clone.setMissing(heights.Range{First: pruned.Last + 1, Last: clone.height})
			server.Query(markUnchecked)
			const history = "SELECT height, fields::text FROM events UNION ALL SELECT from_height, to_height::text FROM gaps ORDER BY 1"
			expected := server.Query(history)

			r := &repairer{Index: index, source: source{ledger: n.openClient(n.gatewayURL, clone.gatewayURL)}}
			err := index.Database.withConnection(t.Context(), func(connection *session) error { return r.repairHistory(t.Context(), connection) })
			require.Equal(t, expected, server.Query(history))
			require.Error(t, err)
			require.Equal(t, []string{"t"}, server.Query("SELECT unchecked_heights @> int8range(1, 6) FROM progress"))
		})
	}
}

func TestRepairCoversSeveralSegmentsWhileOneGatewayIsDown(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	for range maxSegmentHeights + 10 {
		n.sealOperations(1, client.Transfer(2, 1))
	}
	index := n.newIndex(server)
	stop := n.startIndex(index)
	n.waitUntilIndexed(server)
	stop()
	failing := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) }))
	failing.Start()
	t.Cleanup(failing.Close)
	index.Ledger = n.openClient(n.gatewayURL, failing.URL)
	n.setMissing(heights.Range{First: 1, Last: 3})
	server.Query("DELETE FROM stored_events WHERE height IN (4, $1)", n.height)
	require.ErrorIs(t, index.Reconcile(t.Context(), math.MaxUint64, t.Output()), ErrDifference)

	server.Query(markUnchecked)
	n.startIndex(index)
	server.WaitUntil("unchecked_heights = '{[1,4)}' FROM progress")
	n.requireReconciled(server)
}

// sealRepeatedRecord seals a resale of drop 5 for 1,000, whose record equals the one that it replaces. n needs protocol.Rules6.
func (n *network) sealRepeatedRecord() {
	const drop, price, buyer, seller, filler = 5, 1000, 20, 21, 22
	sealResale := func(account uint64, operation client.Operation) {
		key, err := n.signer.DeriveDevelopmentKey(account)
		require.NoError(n, err)
		transaction := protocol.Transaction{
			ChainID: n.signer.Genesis().ChainID, Account: account, PublicKey: key.Public(), ExpiryMs: math.MaxUint64, Payload: operation.Encode(),
		}
		outcomes := n.sealBlock(func(uint64) []protocol.RawTransaction { return []protocol.RawTransaction{transaction.Sign(key)} })
		require.Equal(n, protocol.CodeNone, outcomes[0].Reason)
	}
	endTimeMs := uint64(n.blockTime.UnixMilli()) + 3_600_000
	var offers, cancellations []client.Operation
	for offer := range uint64(protocol.MaxChunkLogRecords - 1) {
		offers, cancellations = append(offers, client.MakeOffer(offer, 0, 0, endTimeMs, nil, false)), append(cancellations, client.CancelOffer(filler, offer))
	}
	n.sealOperations(7, client.CreateDrop(drop, client.DropTerms{Supply: 2, Price: 1}))
	n.sealOperations(seller, client.BuyDrop(drop, 1), client.BuyDrop(drop, 1), client.ListItem(drop, 0, price))
	n.sealOperations(buyer, client.MakeOffer(1, drop, price, endTimeMs, nil, false))
	n.sealOperations(filler, offers...)
	sealResale(buyer, client.BuyItem(drop, 0, price))
	n.sealOperations(filler, cancellations...)
	sealResale(seller, client.AcceptOffer(buyer, 1, drop, 1, price))
}

func TestHeightWithoutAProofOfItsAmountsIsAGap(t *testing.T) {
	t.Parallel()
	n, server, following := newNetwork(t, withRules(protocol.Rules6)), postgrestest.Start(t), postgrestest.Start(t)
	n.lacksTransactions.Store(true)
	stop := n.startIndex(n.newIndex(following))
	n.waitUntilIndexed(following)
	stop()
	n.sealRepeatedRecord()
	gap := []string{fmt.Sprintf("%[1]d|%[1]d", n.height)}
	n.sealOperations(1, client.Transfer(2, 1))

	// An index that has been ready needs the operator's consent to a gap.
	index := n.newIndex(following)
	log := captureLog(index)
	stop = n.startIndex(index)
	log.waitForText(t, "--skip-pruned")
	stop()
	require.Empty(t, following.Query("SELECT * FROM gaps"))
	index.SkipsPrunedHeights = true
	n.startIndex(index)
	n.startIndex(n.newIndex(server))
	for _, database := range []*postgrestest.Server{server, following} {
		n.requireEqualState(database)
		require.Equal(t, gap, database.Query("SELECT * FROM gaps"))
		require.Equal(t, []string{"buy_item|1000"}, database.Query("SELECT op, price FROM sales WHERE op <> 'buy_drop'"))
		n.requireReconciled(database)
	}
}

// buildIndexWithGap gives an index a gap from height 2 on, and then the endpoint shop. It returns the index, stopped.
func (l *traffic) buildIndexWithGap(server *postgrestest.Server, endpoint Endpoint) *Index {
	l.sealRandomBlocks(10)
	l.setMissing(heights.Range{First: 2, Last: l.height - 2})
	index := l.newIndex(server)
	index.Endpoints = []Endpoint{endpoint}
	stop := l.startIndex(index)
	l.waitUntilIndexed(server)
	stop()
	return index
}

func TestReplayGetsTheEventsOfAGapThatIsFilledLater(t *testing.T) {
	t.Parallel()
	load, server, endpoint := newMarketTraffic(t, 19), postgrestest.Start(t), startReceiver(t, acceptAll)
	load.startIndex(load.buildIndexWithGap(server, makeEndpoint(t, "shop", endpoint.URL, "")))
	// The statement is that of docs/back-office.md.
	server.Query("UPDATE remint.webhooks SET height = 3, position = 2147483647, pending_height = NULL WHERE name = 'shop'")
	server.WaitUntil("height = $1 FROM webhooks", load.height)
	load.setMissing()
	server.WaitUntil("NOT EXISTS (SELECT FROM gaps)")
	endpoint.requireEventSet(t, server, "shop", "height > 3")
}

// countMigratedDeliveries returns the number of events that an endpoint of schema version 1 gets of a gap before its start.
// statements run before the migration.
func countMigratedDeliveries(t *testing.T, statements ...string) int {
	load, server, endpoint := newMarketTraffic(t, 20), postgrestest.Start(t), startReceiver(t, acceptAll)
	index := load.buildIndexWithGap(server, makeEndpoint(t, "shop", endpoint.URL, ""))
	server.RevertIndexSchema()
	for _, statement := range statements {
		server.Query(statement)
	}
	load.setMissing()
	load.startIndex(index)
	server.WaitUntil("NOT EXISTS (SELECT FROM gaps)")
	return len(endpoint.waitForEvents(server, "shop"))
}

func TestMigratedEndpointGetsNoEventOfAdjacentGapsFromTheGenesis(t *testing.T) {
	t.Parallel()
	require.Zero(t, countMigratedDeliveries(t, "INSERT INTO gaps VALUES (1, 1)"))
}

// The gateway has the gap's heights during the migration, so no later statement could precede the delivery.
func TestMigrationKeepsAStatedStartHeight(t *testing.T) {
	t.Parallel()
	const addColumn = "ALTER TABLE remint.webhooks ADD start_height bigint"
	require.Zero(t, countMigratedDeliveries(t, addColumn, "UPDATE remint.webhooks SET start_height = height WHERE name = 'shop'"))
	require.Positive(t, countMigratedDeliveries(t, addColumn))
}

// The database is the same if the endpoint began at height 1, and then those events are due.
func TestMigratedEndpointGetsNoEventOfAnEarlierGap(t *testing.T) {
	t.Parallel()
	var err error
	if eventCount := countMigratedDeliveries(t); eventCount > 0 {
		err = fmt.Errorf("the endpoint got %d events from before its start, expected 0", eventCount)
	}
	knownissue.ExpectFailure(t, err)
}
