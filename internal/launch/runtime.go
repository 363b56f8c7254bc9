package launch

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/remint/remint/internal/nodedir"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/statecache"
)

// runtimeBudget is the Go runtime configuration of a role. A zero field keeps the default.
type runtimeBudget struct {
	maxProcs, gcPercent int
	memoryLimit         int64
	// maxGarbageBytes lowers gcPercent as the live heap grows, to bound the garbage between collections.
	maxGarbageBytes uint64
}

// minGCPercent keeps collections rare however large the state cache is, which a memory limit would not.
const minGCPercent = 10

// Light roles have small heaps, so they trade memory for fewer collections, up to a soft limit.
// They also use few threads, because hundreds of them may share a machine. Executors and gateways
// hold the state cache, which the garbage collector need not scan, so their garbage need not grow with it.
var runtimeBudgets = [peer.RoleCount]runtimeBudget{
	peer.Collector: {maxProcs: 2, gcPercent: 200, memoryLimit: 90 << 20},
	peer.Consensus: {maxProcs: 4, gcPercent: 200, memoryLimit: 200 << 20},
	peer.Verifier:  {maxProcs: 8, gcPercent: 300, memoryLimit: 90 << 20},
	peer.Executor:  {gcPercent: 100, maxGarbageBytes: 1 << 30},
	peer.Gateway:   {gcPercent: 100, maxGarbageBytes: 1 << 30},
	peer.Worker:    {gcPercent: 800, memoryLimit: 512 << 20},
}

// configureRuntime applies the budget of role, except where the environment sets a value.
func configureRuntime(role peer.Role) {
	budget := runtimeBudgets[role]
	if budget.maxProcs != 0 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(budget.maxProcs, runtime.GOMAXPROCS(0)))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(budget.gcPercent)
		if budget.maxGarbageBytes != 0 {
			budget.adjustGCPercent(budget.gcPercent)
		}
	}
	if budget.memoryLimit != 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget.memoryLimit)
	}
}

// selectCacheBytes returns the size of the state cache, or 0 for a role without one.
func selectCacheBytes(config *nodedir.Config, options *Options) (int64, error) {
	switch byteCount := int64(cmp.Or(config.StateCacheMebibytes, options.StateCacheMebibytes)) << 20; {
	case !config.Role.HasState():
		return 0, nil
	case byteCount == 0:
		return statecache.GetDefaultBytes(1), nil
	case byteCount < statecache.MinBytes || byteCount > statecache.MaxBytes:
		return 0, fmt.Errorf("state_cache_mib=%d, expected %d to %d", byteCount>>20, statecache.MinBytes>>20, statecache.MaxBytes>>20)
	default:
		return byteCount, nil
	}
}

// computeGCPercent returns the GOGC value for a live heap of liveBytes.
func (b runtimeBudget) computeGCPercent(liveBytes uint64) int {
	return max(minGCPercent, int(min(100*b.maxGarbageBytes/max(liveBytes, 1), uint64(b.gcPercent))))
}

// adjustGCPercent replaces currentPercent, now and after every collection.
func (b runtimeBudget) adjustGCPercent(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := b.computeGCPercent(samples[0].Value.Uint64())
	if percent != currentPercent { // SetGCPercent stops the world.
		debug.SetGCPercent(percent)
	}
	// samples is unreachable after this call, so the next collection runs the cleanup.
	runtime.AddCleanup(&samples[0], b.adjustGCPercent, percent)
}
