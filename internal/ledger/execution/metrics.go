package execution

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/runtime/node"
)

type metrics struct {
	runs, speculativeRuns, reruns, rounds prometheus.Counter
	shedTransactions, retriedJobs         prometheus.Counter
	delegatedEvidence, revertedBlocks     prometheus.Counter
	overlappedBlocks, planSteps           prometheus.Counter
	activeWorkers, speculationBytes       prometheus.Gauge
	// validation lasts from Execute until the last chunk is committed, reruns included. merkleUpdate lasts
	// from then until the block is applied.
	validation, merkleUpdate node.StageTimer
}

func newMetrics(env node.Env) *metrics {
	return &metrics{
		runs:              node.NewCounter(env, "remint_execution_runs_total", "Contract runs of any kind."),
		speculativeRuns:   node.NewCounter(env, "remint_execution_speculative_runs_total", "Contract runs before ordering."),
		reruns:            node.NewCounter(env, "remint_execution_reruns_total", "Runs of ordered transactions beyond the first."),
		rounds:            node.NewCounter(env, "remint_execution_rounds_total", "Validation passes that requested runs or signature checks."),
		planSteps:         node.NewCounter(env, "remint_execution_plan_steps_total", "Operations that validation passes admitted tentatively, and runs that they tested."),
		shedTransactions:  node.NewCounter(env, "remint_execution_shed_transactions_total", "Transactions not speculated on because of a backlog."),
		retriedJobs:       node.NewCounter(env, "remint_execution_retried_jobs_total", "Jobs started again because a worker was late or lost them."),
		delegatedEvidence: node.NewCounter(env, "remint_execution_delegated_evidence_total", "Seal records whose approvals a worker found valid."),
		revertedBlocks:    node.NewCounter(env, "remint_execution_reverted_blocks_total", "Blocks whose first chunks were applied and reverted, because a later one needed a rerun."),
		overlappedBlocks:  node.NewCounter(env, "remint_execution_overlapped_blocks_total", "Blocks whose commit began before their parent was applied."),
		activeWorkers:     node.NewGauge(env, "remint_execution_active_workers", "Workers that answer."),
		speculationBytes:  node.NewGauge(env, "remint_execution_speculation_bytes", "Estimated memory of the remembered runs."),
		validation:        node.NewStageTimer(env, "execution_validation"),
		merkleUpdate:      node.NewStageTimer(env, "execution_merkle_update"),
	}
}
