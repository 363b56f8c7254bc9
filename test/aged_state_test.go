//go:build linux

package test

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/market"
)

// The state is 17 times the cache, so pages are evicted and written back throughout.
func TestAgedLedgerSurvivesCrashesWithSmallCache(t *testing.T) {
	const entryCount, cacheMebibytes = 2_000_000, 16
	n := startNetwork(t, small, nil, "--entries", "2000000")
	replicas := n.listNodes("executor", "gateway")
	n.killNodes(replicas...)
	for _, name := range replicas {
		directory, err := nodedir.Load(n.getPath("nodes", name))
		require.NoError(t, err)
		directory.Config.StateCacheMebibytes = cacheMebibytes
		require.NoError(t, directory.Write())
	}
	n.startNodes(replicas...)
	n.waitUntilReady(replicas...)
	aging, err := market.PlanAging(accountCount, entryCount)
	require.NoError(t, err)
	n.startTrace(func(ctx context.Context, trace io.Writer) {
		writeTimedTrace(ctx, trace, 300, func(index int) []traceLine {
			drop, serial, owner := aging.GetItem(uint64(index) * 7919 % aging.ItemCount)
			return []traceLine{
				{"op": "transfer_item", "account": owner, "drop": drop, "serial": serial, "to": index % accountCount},
				{"op": "get_item", "drop": drop, "serial": serial ^ 1024},
			}
		})
	})
	n.waitForMetric("remint_state_checkpoint_height", 0, "executor-1")
	n.killNodes(replicas...)
	require.NoError(t, os.RemoveAll(n.getDataPath("executor-0")))
	n.startNodes(replicas...)
	n.waitUntilReady(replicas...)
	n.requireSealing()
	n.waitForMetric("remint_state_evicted_pages_total", 0, "executor-1")
	for _, name := range replicas {
		if entries, cached := n.sumMetric("remint_state_entries", name), n.sumMetric("remint_state_cache_bytes", name); entries < entryCount || cached > cacheMebibytes<<21 {
			t.Errorf("%s has %.0f entries and caches %.0f bytes, expected at least %d and about %d MiB", name, entries, cached, entryCount, cacheMebibytes)
		}
	}
	n.checkPromisesAllowingRefusals()
}
