package statesync

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/runtime/node"
)

func registerStateMetrics(env node.Env, database *state.Database) {
	factory, get := promauto.With(env.Metrics()), database.GetStatistics
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addCounter := func(name, help string, getValue func() int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("remint_state_entries", "Entries of the state, on disk or in memory.", func() int64 { return get().EntryCount })
	addGauge("remint_state_cache_bytes", "Memory of the cached state pages.", func() int64 { return get().CachedBytes })
	addGauge("remint_state_allocated_bytes", "Memory of the cached state pages and of the free slots among them.", func() int64 { return get().AllocatedBytes })
	addGauge("remint_state_cache_limit_bytes", "Memory above which state pages are evicted.", func() int64 { return get().CacheLimitBytes })
	addCounter("remint_state_prefetched_keys_total", "Keys whose pages were requested ahead of their use.", func() int64 { return get().PrefetchedKeys })
	addCounter("remint_state_missed_keys_total", "Prefetched keys that needed a read.", func() int64 { return get().MissedKeys })
	addCounter("remint_state_page_reads_total", "State pages read from the store.", func() int64 { return get().PageReads })
	addCounter("remint_state_blocking_reads_total", "State pages read under the state's lock, because no prefetch had loaded them.",
		func() int64 { return get().BlockingReads })
	addCounter("remint_state_read_bytes_total", "Bytes of the state pages read.", func() int64 { return get().ReadBytes })
	addCounter("remint_state_written_bytes_total", "Bytes of state pages and their changes written to the store.", func() int64 { return get().WrittenBytes })
	addCounter("remint_state_evicted_pages_total", "State pages evicted from the cache.", func() int64 { return get().EvictedPages })
}
