package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/remint/remint/internal/node"
)

type metrics struct {
	submitted, sealed, congested, reads prometheus.Counter
	refused                             *prometheus.CounterVec
	inFlight, inFlightLimit             prometheus.Gauge
	screenTimer, receiptTimer           node.StageTimer
}

func newMetrics(env node.Env) metrics {
	return metrics{
		submitted: node.NewCounter(env, "remint_gateway_submitted_total", "Transactions received from clients."),
		sealed:    node.NewCounter(env, "remint_gateway_sealed_total", "Submitted transactions answered with a receipt."),
		congested: node.NewCounter(env, "remint_gateway_congested_total", "Transactions resubmitted after a congested skip."),
		reads:     node.NewCounter(env, "remint_gateway_reads_total", "State keys read with a proof."),
		refused: promauto.With(env.Metrics()).NewCounterVec(prometheus.CounterOpts{
			Name: "remint_gateway_refused_total", Help: "Submitted transactions answered with a refusal."}, []string{"code"}),
		inFlight:      node.NewGauge(env, "remint_gateway_in_flight", "Admitted transactions without an answer."),
		inFlightLimit: node.NewGauge(env, "remint_gateway_in_flight_limit", "Current limit on admitted transactions."),
		screenTimer:   node.NewStageTimer(env, "gateway_arrival_to_screened"),
		receiptTimer:  node.NewStageTimer(env, "gateway_arrival_to_receipt"),
	}
}
