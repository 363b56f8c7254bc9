package sealing

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/runtime/node"
)

type metrics struct {
	resultQuorum, approvedToSealed, finalizedToSealed node.StageTimer

	sealedHeight                     prometheus.Gauge
	fetchedSeals, executedChallenges prometheus.Counter
}

func newMetrics(env node.Env) metrics {
	return metrics{
		resultQuorum:       node.NewStageTimer(env, "finalized_to_result_quorum"),
		approvedToSealed:   node.NewStageTimer(env, "approved_to_sealed"),
		finalizedToSealed:  node.NewStageTimer(env, "finalized_to_sealed"),
		sealedHeight:       node.NewGauge(env, "remint_sealing_height", "Height of the latest seal."),
		fetchedSeals:       node.NewCounter(env, "remint_sealing_fetched_seals_total", "Seal records fetched from peers."),
		executedChallenges: node.NewCounter(env, "remint_sealing_executed_challenges_total", "Challenged chunks re-executed."),
	}
}

// observeSince records the time from start to end, unless start is unknown.
func observeSince(timer node.StageTimer, start, end time.Time) {
	if !start.IsZero() {
		timer.Observe(end.Sub(start))
	}
}
