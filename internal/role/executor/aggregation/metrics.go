package aggregation

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

type metrics struct {
	drawToApproved    node.StageTimer
	hedges, ejections prometheus.Counter
	flagged, spares   prometheus.Gauge
}

func newMetrics(env node.Env) *metrics {
	return &metrics{
		drawToApproved: node.NewStageTimer(env, "draw_to_approved"),
		hedges: node.NewCounter(env, "remint_executor_hedged_checks_total",
			"Checks requested in place of failed verifiers."),
		ejections: node.NewCounter(env, "remint_executor_verifier_ejections_total",
			"Verifiers ejected after a missed chunk."),
		flagged: node.NewGauge(env, "remint_executor_flagged_verifiers",
			"Verifiers that this executor finds silent, ejected or late."),
		spares: node.NewGauge(env, "remint_executor_spare_verifiers",
			"Spare verifiers per chunk. It is 0 near the verifiers' capacity."),
	}
}

func (m *metrics) recordAssessment(hasIdleCores bool, flagged bitmap.Bitmap) {
	const spareCount = 2
	m.flagged.Set(float64(flagged.Count()))
	if hasIdleCores {
		m.spares.Set(spareCount)
	} else {
		m.spares.Set(0)
	}
}
