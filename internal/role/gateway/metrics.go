package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/remint/remint/internal/runtime/node"
)

// The metrics that GetPipeline reports.
const (
	submittedMetric     = "remint_gateway_submitted_total"
	refusedMetric       = "remint_gateway_refused_total"
	inFlightMetric      = "remint_gateway_in_flight"
	inFlightLimitMetric = "remint_gateway_in_flight_limit"
	stageMetric         = "remint_stage_seconds"
)

type metrics struct {
	gatherer                            prometheus.Gatherer
	submitted, sealed, congested, reads prometheus.Counter
	refused                             *prometheus.CounterVec
	inFlight, inFlightLimit, queueTime  prometheus.Gauge
	screenTimer, receiptTimer           node.StageTimer
	// readTimer spans a ProveLatest request, of which readLockTimer is the wait for the state.
	readTimer, readLockTimer node.StageTimer
	// commitWaitTimer counts only the requests that waitForAnswered delayed.
	commitWaitTimer node.StageTimer
}

func newMetrics(env node.Env) metrics {
	gatherer, isGatherer := env.Metrics().(prometheus.Gatherer)
	if !isGatherer {
		gatherer = prometheus.Gatherers{}
	}
	return metrics{
		gatherer:  gatherer,
		submitted: node.NewCounter(env, submittedMetric, "Transactions received from clients."),
		sealed:    node.NewCounter(env, "remint_gateway_sealed_total", "Submitted transactions answered with a receipt."),
		congested: node.NewCounter(env, "remint_gateway_congested_total", "Transactions resubmitted after a congested skip."),
		reads:     node.NewCounter(env, "remint_gateway_reads_total", "State keys read with a proof."),
		refused: promauto.With(env.Metrics()).NewCounterVec(prometheus.CounterOpts{
			Name: refusedMetric, Help: "Submitted transactions answered with a refusal."}, []string{"code"}),
		inFlight:      node.NewGauge(env, inFlightMetric, "Admitted transactions without an answer."),
		inFlightLimit: node.NewGauge(env, inFlightLimitMetric, "Current limit on admitted transactions."),
		queueTime: node.NewGauge(env, "remint_gateway_queue_seconds",
			"Time that the backlog adds to the wait of a new transaction."),
		screenTimer:     node.NewStageTimer(env, "gateway_arrival_to_screened"),
		receiptTimer:    node.NewStageTimer(env, "gateway_arrival_to_receipt"),
		readTimer:       node.NewStageTimer(env, "gateway_read"),
		readLockTimer:   node.NewStageTimer(env, "gateway_read_state_lock"),
		commitWaitTimer: node.NewStageTimer(env, "gateway_read_commit_wait"),
	}
}
