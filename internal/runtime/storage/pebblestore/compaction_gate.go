package pebblestore

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionGate lets no compaction start before enableCompactions. pebble.Open waits for the compactions
// that the flush of its log starts, so a restart would otherwise take longer as the store grows.
type compactionGate struct {
	pebble.CompactionScheduler
	pebble.DBForCompaction
	isEnabled atomic.Bool
}

// newCompactionGate wraps Pebble's default scheduler, from its only exported constructor. That omits a timer
// which only starts further concurrent compactions sooner than the next flush would.
func newCompactionGate() *compactionGate {
	return &compactionGate{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// Register implements pebble.CompactionScheduler.
func (g *compactionGate) Register(goroutinesPerCompaction int, db pebble.DBForCompaction) {
	g.DBForCompaction = db
	g.CompactionScheduler.Register(goroutinesPerCompaction, g)
}

// GetAllowedWithoutPermission implements pebble.DBForCompaction.
func (g *compactionGate) GetAllowedWithoutPermission() int {
	if !g.isEnabled.Load() {
		return 0
	}
	return g.DBForCompaction.GetAllowedWithoutPermission()
}

func (g *compactionGate) enableCompactions() {
	g.isEnabled.Store(true)
	// The end of a grant starts the compaction that is waiting.
	if isGranted, grant := g.TrySchedule(); isGranted {
		grant.Done()
	}
}
