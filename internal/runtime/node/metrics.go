package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// StageTimer records how long one pipeline stage takes. It is safe for concurrent use.
type StageTimer struct{ histogram prometheus.Histogram }

// NewStageTimer registers the series of remint_stage_seconds for stage, once per node.
func NewStageTimer(env Env, stage string) StageTimer {
	return StageTimer{promauto.With(env.Metrics()).NewHistogram(prometheus.HistogramOpts{
		Name:        "remint_stage_seconds",
		Help:        "Duration of a pipeline stage.",
		ConstLabels: prometheus.Labels{"stage": stage},
		Buckets:     prometheus.ExponentialBuckets(0.001, 1.3, 40),
	})}
}

// Observe records one duration.
func (t StageTimer) Observe(duration time.Duration) { t.histogram.Observe(duration.Seconds()) }

// NewCounter registers a counter in the node's registry.
func NewCounter(env Env, name, help string) prometheus.Counter {
	return promauto.With(env.Metrics()).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

// NewGauge registers a gauge in the node's registry.
func NewGauge(env Env, name, help string) prometheus.Gauge {
	return promauto.With(env.Metrics()).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}
