package executor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/runtime/node"
)

// metrics holds the pipeline's metrics. The timers ignore empty blocks, and count a result that
// precedes its finalization as made at that finalization, except for a draw that precedes it too.
type metrics struct {
	resultTimer, drawTimer, sealTimer node.StageTimer
	executedHeight                    prometheus.Gauge
	transactions, missingBatches      prometheus.Counter
	earlyBlocks, abandonedBlocks      prometheus.Counter
}

func newMetrics(env node.Env) *metrics {
	return &metrics{
		resultTimer:     node.NewStageTimer(env, "finalization_to_result"),
		drawTimer:       node.NewStageTimer(env, "result_to_draw"),
		sealTimer:       node.NewStageTimer(env, "finalization_to_seal"),
		executedHeight:  node.NewGauge(env, "remint_executor_executed_height", "Height of the latest own result."),
		transactions:    node.NewCounter(env, "remint_executor_transactions_total", "Transactions in executed blocks."),
		missingBatches:  node.NewCounter(env, "remint_executor_missing_batches_total", "Missing-batch challenges sent."),
		earlyBlocks:     node.NewCounter(env, "remint_executor_early_blocks_total", "Executions that started before finalization."),
		abandonedBlocks: node.NewCounter(env, "remint_executor_abandoned_blocks_total", "Voted blocks at whose height another was finalized."),
	}
}
