package launch

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/resources"
)

// runtimeBudget is the Go runtime configuration of a role. A zero field keeps the default.
type runtimeBudget struct {
	maxProcs, gcPercent int
	// extraProcs is added to the threads that compute, so that the event loop and a sync need not preempt one of those.
	extraProcs  int
	memoryLimit int64
	// maxGarbageBytes lowers gcPercent as the live heap grows, to bound the garbage between collections.
	maxGarbageBytes uint64
	// reservedGarbageBytes raises gcPercent while the live heap is small, so that the heap goal of an idle
	// node, which keepHeapResident backs with memory, already covers the full load.
	reservedGarbageBytes uint64
}

// minGCPercent keeps collections rare however large the state cache is, which a memory limit would not.
const minGCPercent = 10

// minLiveBytes is the heap size by which the runtime multiplies GOGC if the live heap is smaller.
const minLiveBytes = 4 << 20

// Light roles have small heaps, so they trade memory for fewer collections, up to a soft limit.
// They also use few threads, because hundreds of them may share a machine. Executors and gateways
// hold the state cache, which the garbage collector need not scan, so their garbage need not grow with it.
var runtimeBudgets = [peer.RoleCount]runtimeBudget{
	peer.Collector: {maxProcs: 2, gcPercent: 200, memoryLimit: 90 << 20},
	peer.Consensus: {maxProcs: 4, gcPercent: 100, memoryLimit: 200 << 20, reservedGarbageBytes: 32 << 20},
	peer.Verifier:  {maxProcs: 8, extraProcs: 1, gcPercent: 100, memoryLimit: 90 << 20, reservedGarbageBytes: 32 << 20},
	peer.Executor:  {gcPercent: 100, maxGarbageBytes: 1 << 30},
	peer.Gateway:   {gcPercent: 100, maxGarbageBytes: 1 << 30},
	peer.Worker:    {gcPercent: 200, memoryLimit: 512 << 20, reservedGarbageBytes: 96 << 20},
}

// configureRuntime applies the budget of role, except where the environment sets a value.
func configureRuntime(role peer.Role) {
	budget := runtimeBudgets[role]
	budget.maxGarbageBytes = uint64(resources.ScaleToMemory(int64(budget.maxGarbageBytes)))
	if budget.maxProcs != 0 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(budget.maxProcs, runtime.GOMAXPROCS(0)) + budget.extraProcs)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(budget.gcPercent)
		budget.adjustGCPercent(budget.gcPercent)
	}
	if budget.memoryLimit != 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget.memoryLimit)
	}
}

// selectCacheBytes returns the size of the state cache, or 0 for a role without one. connectionCount is the
// limit on a gateway's client connections.
func selectCacheBytes(config *nodedir.Config, options *Options, connectionCount int) (int64, error) {
	switch byteCount := int64(cmp.Or(config.StateCacheMebibytes, options.StateCacheMebibytes)) << 20; {
	case !config.Role.HasState():
		return 0, nil
	case byteCount == 0:
		return resources.LimitCacheForConnections(resources.GetStateCacheBytes(1), connectionCount), nil
	case byteCount < resources.MinStateCacheBytes || byteCount > resources.MaxStateCacheBytes:
		return 0, fmt.Errorf("state_cache_mib=%d, expected %d to %d", byteCount>>20, resources.MinStateCacheBytes>>20, resources.MaxStateCacheBytes>>20)
	default:
		return byteCount, nil
	}
}

// computeGCPercent returns the GOGC value for a live heap of liveBytes. stackBytes count against maxGarbageBytes,
// so that a gateway with many connections keeps less garbage.
func (b runtimeBudget) computeGCPercent(liveBytes, stackBytes uint64) int {
	liveBytes, percent := max(liveBytes, minLiveBytes), uint64(b.gcPercent)
	if b.maxGarbageBytes != 0 {
		percent = min(percent, 100*(b.maxGarbageBytes-min(stackBytes, b.maxGarbageBytes))/liveBytes)
	}
	return int(max(percent, 100*b.reservedGarbageBytes/liveBytes, minGCPercent))
}

// adjustGCPercent replaces currentPercent, now and after every collection.
func (b runtimeBudget) adjustGCPercent(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	percent := b.computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != currentPercent { // SetGCPercent stops the world.
		debug.SetGCPercent(percent)
	}
	// samples is unreachable after this call, so the next collection runs the cleanup.
	runtime.AddCleanup(&samples[0], b.adjustGCPercent, percent)
}
