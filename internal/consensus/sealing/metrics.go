package sealing

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/remint/remint/internal/node"
)

type metrics struct {
	resultQuorum, drawToApproved, approvedToSealed, finalizedToSealed node.StageTimer

	sealedHeight, silentVerifiers                                 prometheus.Gauge
	fetchedSeals, laterRounds, verifyRequests, executedChallenges prometheus.Counter
	widenedChunks                                                 *prometheus.CounterVec
}

func newMetrics(env node.Env) metrics {
	return metrics{
		resultQuorum:       node.NewStageTimer(env, "finalized_to_result_quorum"),
		drawToApproved:     node.NewStageTimer(env, "draw_to_approved"),
		approvedToSealed:   node.NewStageTimer(env, "approved_to_sealed"),
		finalizedToSealed:  node.NewStageTimer(env, "finalized_to_sealed"),
		sealedHeight:       node.NewGauge(env, "remint_sealing_height", "Height of the latest seal."),
		silentVerifiers:    node.NewGauge(env, "remint_sealing_silent_verifiers", "Verifiers that this node finds silent."),
		fetchedSeals:       node.NewCounter(env, "remint_sealing_fetched_seals_total", "Seal records fetched from peers."),
		laterRounds:        node.NewCounter(env, "remint_sealing_later_rounds_total", "Aggregations joined after round 0."),
		verifyRequests:     node.NewCounter(env, "remint_sealing_verify_requests_total", "Reminders, widening requests and probes sent."),
		executedChallenges: node.NewCounter(env, "remint_sealing_executed_challenges_total", "Challenged chunks re-executed."),
		widenedChunks: promauto.With(env.Metrics()).NewCounterVec(prometheus.CounterOpts{
			Name: "remint_sealing_widened_chunks_total", Help: "Chunks widened to a stage, numbered from 0.",
		}, []string{"stage"}),
	}
}

// observeSince records the time from start to end, unless start is unknown.
func observeSince(timer node.StageTimer, start, end time.Time) {
	if !start.IsZero() {
		timer.Observe(end.Sub(start))
	}
}
