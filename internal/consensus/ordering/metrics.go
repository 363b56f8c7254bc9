package ordering

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/protocol"
)

// standingGauges export the Standing of the latest finalized block.
type standingGauges struct{ convictedExecutors, convictedVerifiers, demotedVerifiers prometheus.Gauge }

func newStandingGauges(env node.Env) standingGauges {
	return standingGauges{
		convictedExecutors: node.NewGauge(env, "remint_consensus_convicted_executors", "Executors convicted in the finalized chain."),
		convictedVerifiers: node.NewGauge(env, "remint_consensus_convicted_verifiers", "Verifiers convicted in the finalized chain."),
		demotedVerifiers:   node.NewGauge(env, "remint_consensus_demoted_verifiers", "Verifiers demoted in the latest finalized block."),
	}
}

func (g standingGauges) update(standing *protocol.Standing) {
	g.convictedExecutors.Set(float64(standing.ConvictedExecutors.Count()))
	g.convictedVerifiers.Set(float64(standing.ConvictedVerifiers.Count()))
	g.demotedVerifiers.Set(float64(standing.Demoted.Count()))
}
