//go:build linux

package backoffice

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/postgrestest"
)

// setMissing makes the gateway give up the heights of missing, and name the next one that it has.
func (n *network) setMissing(missing ...heights.Range) {
	n.checkBlock.Store(new(func(height uint64) error {
		index := slices.IndexFunc(missing, func(span heights.Range) bool { return span.First <= height && height <= span.Last })
		if index < 0 {
			return nil
		}
		rejection := connect.NewError(connect.CodeFailedPrecondition, errors.New("the height is pruned"))
		rejection.Meta().Set(remintv1.NextHeightHeader, strconv.FormatUint(missing[index].Last+1, 10))
		return rejection
	}))
}

// requireEventSet is requireEvents for events in any order.
func (r *receiver) requireEventSet(t *testing.T, server *postgrestest.Server, name, condition string) {
	t.Helper()
	received := r.waitForEvents(server, name)
	require.ElementsMatch(t, server.Query("SELECT height, position FROM events WHERE "+condition), received)
}

func TestBackfillLeavesNoGap(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 12), postgrestest.Start(t)
	load.sealRandomBlocks(20)
	load.checkBlock.Store(new(func(uint64) error {
		outage := connect.NewError(connect.CodeUnavailable, errors.New("the gateway is backfilling"))
		outage.Meta().Set(remintv1.OutageHeader, "backfill")
		return outage
	}))
	index := load.newIndex(server)
	log := captureLog(index)
	load.startIndex(index)
	log.waitForText(t, "backfilling")
	require.Equal(t, []string{"f|0"}, server.Query("SELECT is_ready, (SELECT count(*) FROM gaps) FROM progress"))
	load.setMissing()
	load.requireEqualState(server)
	load.requireExplainedBalances(server)
	require.NotContains(t, log.String(), "has a gap")
}

// The balancer sends nine requests for height 1 to gateways that have pruned it.
func TestNoGapBehindABalancerWithOneFullGateway(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 18), postgrestest.Start(t)
	load.sealRandomBlocks(10)
	var requestCount atomic.Int64
	load.checkBlock.Store(new(func(height uint64) error {
		if height == 1 && requestCount.Add(1) < 10 {
			return connect.NewError(connect.CodeFailedPrecondition, errors.New("the height is pruned"))
		}
		return nil
	}))
	index := load.newIndex(server)
	index.confirmationTimeout = waitTimeout
	log := captureLog(index)
	stop := load.startIndex(index)
	load.requireEqualState(server)
	stop()
	require.NotContains(t, log.String(), "has a gap")

	server.Query("INSERT INTO gaps VALUES (1, 1)")
	requestCount.Store(0)
	require.ErrorIs(t, index.Reconcile(t.Context(), 0, t.Output()), ErrDifference)
}

func TestGapsHaveExactlyTheMissingHeights(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 13), postgrestest.Start(t)
	load.sealRandomBlocks(60)
	load.setMissing(heights.Range{First: 1, Last: 9}, heights.Range{First: 13, Last: 50})
	stop := load.startIndex(load.newIndex(server))
	load.requireEqualState(server)
	stop()
	require.Equal(t, []string{"1|9", "13|50"}, server.Query("SELECT * FROM gaps ORDER BY 1"))
	output, err := load.reconcile(server)
	require.NoError(t, err, output)
	require.Contains(t, output, "lacks the heights "+heights.Set{{First: 1, Last: 9}, {First: 13, Last: 50}}.String())

	// The history between the gaps is compared too.
	server.Query("UPDATE stored_events SET nonce = 0 WHERE height = 11")
	load.setMissing(heights.Range{First: 1, Last: 9}, heights.Range{First: 13, Last: 19}, heights.Range{First: 30, Last: 50})
	output, err = load.reconcile(server)
	require.ErrorIs(t, err, ErrDifference)
	require.Contains(t, output, `stored_events: missing row {"height":11,`)
	require.Contains(t, output, "gaps: the gateways have the heights 20-29")

	// No block chains the heights 20 to 29 to a result of the index.
	load.setMissing(heights.Range{First: 1, Last: 9}, heights.Range{First: 13, Last: 19}, heights.Range{First: 30, Last: 40})
	load.startIndex(load.newIndex(server))
	server.WaitUntil("string_agg(from_height || '-' || to_height, ' ' ORDER BY from_height) = '1-9 13-40' FROM gaps")
	load.setMissing(heights.Range{First: 1, Last: 9}, heights.Range{First: 13, Last: 19})
	server.WaitUntil("string_agg(from_height || '-' || to_height, ' ' ORDER BY from_height) = '1-9 13-19' FROM gaps")
	load.setMissing()
	server.Query(markUnchecked)
	server.WaitUntil("isempty(unchecked_heights) AND NOT EXISTS (SELECT FROM gaps) FROM progress")
	load.requireExplainedBalances(server)
	load.requireReconciled(server)
}

// The gateway answers as those do that cannot tell a backfill from pruning.
func TestFilledGapReachesOnlyTheEndpointsThatPrecedeIt(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 14), postgrestest.Start(t)
	early, late := startReceiver(t, func(attemptCount int) int { return []int{204, 204, 204, 204, 500}[attemptCount%5] }), startReceiver(t, acceptAll)
	index, startHeight := load.newIndex(server), load.height
	index.SkipsPrunedHeights, index.Endpoints = true, []Endpoint{makeEndpoint(t, "early", early.URL, `, "max_events": 7`)}
	stop := load.startIndex(index)
	load.waitUntilIndexed(server)
	stop()
	load.sealRandomBlocks(12)
	load.firstHeight.Store(load.height - 1)
	stop = load.startIndex(index)
	load.waitUntilIndexed(server)
	early.requireEvents(t, server, "early", fmt.Sprint("height > ", startHeight))
	require.Len(t, server.Query("SELECT * FROM gaps"), 1)
	stop()

	index.Endpoints = append(index.Endpoints, makeEndpoint(t, "late", late.URL, ""))
	lateHeight := load.height
	load.startIndex(index)
	server.WaitUntil("count(*) = 2 FROM webhooks")
	load.firstHeight.Store(0)
	load.sealRandomBlocks(3)
	load.waitUntilIndexed(server)
	server.WaitUntil("NOT EXISTS (SELECT FROM gaps)")
	load.requireExplainedBalances(server)
	early.requireEventSet(t, server, "early", fmt.Sprint("height > ", startHeight))
	late.requireEvents(t, server, "late", fmt.Sprint("height > ", lateHeight))
}

func TestGapIsNotFilledFromAClone(t *testing.T) {
	t.Parallel()
	n, clone, server := newNetwork(t, withRules(protocol.LatestRules)), newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	for range 3 {
		n.sealOperations(1, client.Transfer(2, 1))
		clone.sealOperations(1, client.Transfer(3, 1))
	}
	n.firstHeight.Store(3)
	stop := n.startIndex(n.newIndex(server))
	n.waitUntilIndexed(server)
	stop()
	index := clone.newIndex(server)
	require.ErrorContains(t, (&repairer{Index: index, database: index.Database, source: source{ledger: index.Ledger}}).run(t.Context()), "another ledger")
	require.Equal(t, []string{"1|2"}, server.Query("SELECT * FROM gaps"))
}

// The second page comes only after the gateway has pruned the heights of the first, which it does once the index has them.
func TestIndexFollowsHeightsDuringASnapshot(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 15), postgrestest.Start(t)
	load.sealRandomBlocks(30)
	load.beforeRange.Store(new(func() {
		load.sealRandomBlocks(maxSnapshotLag + 1)
		pageHeight := load.height
		load.beforeRange.Store(new(sync.OnceFunc(func() {
			server.WaitUntil("height >= $1 FROM progress", pageHeight)
			load.firstHeight.Store(pageHeight)
			load.sealRandomBlocks(maxSnapshotLag + 1)
		})))
	}))
	index := load.newIndex(server)
	log := captureLog(index)
	load.startIndex(index)
	server.WaitUntil("is_ready FROM progress")
	load.requireEqualState(server)
	load.requireExplainedBalances(server)
	load.requireReconciled(server)
	require.NotContains(t, log.String(), "level=WARN")
}
