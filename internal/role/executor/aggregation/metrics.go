package aggregation

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/remint/remint/internal/runtime/node"
)

type metrics struct {
	drawToApproved                 node.StageTimer
	hedges, ejections              prometheus.Counter
	flagged, resting, spares, load prometheus.Gauge
}

func newMetrics(env node.Env) *metrics {
	return &metrics{
		drawToApproved: node.NewStageTimer(env, "draw_to_approved"),
		hedges: node.NewCounter(env, "remint_executor_hedged_checks_total",
			"Checks requested in place of failed or slow verifiers."),
		ejections: node.NewCounter(env, "remint_executor_verifier_ejections_total",
			"Verifiers ejected after a missed chunk."),
		flagged: node.NewGauge(env, "remint_executor_flagged_verifiers",
			"Verifiers that this executor finds silent or ejected."),
		resting: node.NewGauge(env, "remint_executor_resting_verifiers",
			"Mean number of slower verifiers that this executor's weights leave out of a block."),
		spares: node.NewGauge(env, "remint_executor_spare_verifiers",
			"Spare verifiers per chunk. It is 0 near the verifiers' capacity."),
		load: node.NewGauge(env, "remint_executor_verifier_load",
			"Load of the typical verifier, from 0 to 1. Spare checks and hedges end as it grows."),
	}
}

func (m *metrics) recordAssessment(a assessment) {
	m.flagged.Set(float64(a.failed.Union(a.ejected).Without(a.convicted).Count()))
	m.resting.Set(float64(a.restingCount))
	m.load.Set(a.reference.load)
}
