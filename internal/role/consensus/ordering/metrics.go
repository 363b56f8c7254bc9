package ordering

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

// chainStateGauges export the ChainState of the latest finalized block.
type chainStateGauges struct {
	convictedExecutors, convictedVerifiers, demotedVerifiers, spentDraws prometheus.Gauge
}

func newChainStateGauges(env node.Env) chainStateGauges {
	return chainStateGauges{
		convictedExecutors: node.NewGauge(env, "remint_consensus_convicted_executors", "Executors convicted in the finalized chain."),
		convictedVerifiers: node.NewGauge(env, "remint_consensus_convicted_verifiers", "Verifiers convicted in the finalized chain."),
		demotedVerifiers:   node.NewGauge(env, "remint_consensus_demoted_verifiers", "Verifiers demoted in the latest finalized block."),
		spentDraws:         node.NewGauge(env, "remint_consensus_spent_draws", "Draws of the budget that the finalized chain has charged to voids."),
	}
}

func (g chainStateGauges) update(committee *protocol.Committee, chainState *protocol.ChainState) {
	g.spentDraws.Set(float64(chainState.Draws.SpentCount))
	g.convictedExecutors.Set(float64(chainState.ConvictedExecutors.Count()))
	g.convictedVerifiers.Set(float64(chainState.ConvictedVerifiers.Count()))
	g.demotedVerifiers.Set(float64(committee.Sampling().DecodePopulation(chainState.Demoted).Demoted.Count()))
}
