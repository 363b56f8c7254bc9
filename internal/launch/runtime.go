package launch

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/remint/remint/internal/peer"
)

// runtimeBudget is the Go runtime configuration of a role. A zero field keeps the default.
type runtimeBudget struct {
	maxProcs, gcPercent int
	memoryLimit         int64
}

// Light roles have small heaps, so they trade memory for fewer collections, up to a soft limit.
// They also use few threads, because hundreds of them may share a machine. Executors and gateways
// hold the state, which the collector need not scan, so they collect early at little cost.
var runtimeBudgets = [peer.RoleCount]runtimeBudget{
	peer.Collector: {maxProcs: 2, gcPercent: 200, memoryLimit: 90 << 20},
	peer.Consensus: {maxProcs: 4, gcPercent: 200, memoryLimit: 200 << 20},
	peer.Verifier:  {maxProcs: 4, gcPercent: 300, memoryLimit: 90 << 20},
	peer.Executor:  {gcPercent: 50},
	peer.Gateway:   {gcPercent: 50},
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
	}
	if budget.memoryLimit != 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget.memoryLimit)
	}
}
