//go:build byzantine

package roles

import (
	"fmt"
	"maps"
	"slices"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/collector"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/executor"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/role/verifier"
	"github.com/remint/remint/internal/runtime/node"
)

// ListBehaviors returns the Byzantine behaviours of role.
func ListBehaviors(role peer.Role) []string {
	if role == peer.Worker {
		return nil
	}
	return slices.Concat(map[peer.Role][]string{
		peer.Collector: collector.Behaviors, peer.Consensus: slices.Concat(consensus.Behaviors, []string{consensus.CorruptBundles, consensus.RandomMessages}),
		peer.Executor: executor.Behaviors,
		peer.Verifier: verifier.Behaviors, peer.Gateway: gateway.Behaviors,
	}[role], slices.Sorted(maps.Keys(replayRates)), []string{fieldMutation})
}

// ListDelayableBehaviors returns those of ListBehaviors that may begin at a given time. See node.ParseBehavior.
func ListDelayableBehaviors(role peer.Role) []string {
	return map[peer.Role][]string{
		peer.Collector: collector.Behaviors, peer.Consensus: slices.Concat(consensus.Behaviors, []string{consensus.CorruptBundles, consensus.RandomMessages}),
		peer.Executor: executor.Behaviors, peer.Verifier: verifier.Behaviors,
	}[role]
}

// StartByzantine constructs the role of env.Self() with one of its Byzantine behaviours.
func StartByzantine(env node.Env, config Config, behavior string) (Running, error) {
	if replayRates[behavior] > 0 {
		return Start(startReplay(env, config.Committee, behavior), config)
	}
	if behavior == fieldMutation {
		return Start(startFieldMutation(env), config)
	}
	switch role := env.Self().Role; role {
	case peer.Collector:
		floodPayload := market.Operation{Kind: market.Transfer}.Encode()
		return Running{}, collector.StartByzantine(env, config.forCollector(), behavior, floodPayload)
	case peer.Consensus:
		return Running{}, consensus.StartByzantine(env, config.forConsensus(), behavior)
	case peer.Executor:
		return Running{}, executor.StartByzantine(env, config.forExecutor(), behavior)
	case peer.Verifier:
		return Running{}, verifier.StartByzantine(env, config.forVerifier(), behavior)
	case peer.Gateway:
		return describeRole(gateway.StartByzantine(env, config.forGateway(), behavior))
	default:
		return Running{}, fmt.Errorf("role %s has no Byzantine behaviours", role)
	}
}
