package roles

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/collector"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/executor"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/role/verifier"
)

// getOpenTimeMs implements epoch.Config.GetOpenTimeMs for role, which may be nil.
func getOpenTimeMs(role any) uint64 {
	switch role := role.(type) {
	case *collector.Collector:
		return role.GetOpenTimeMs()
	case *consensus.Node:
		return role.GetStatus().Tip.GetOpenTimeMs()
	case *executor.Executor:
		return role.GetLedger().Follower().GetTip().GetOpenTimeMs()
	case *verifier.Verifier:
		return role.GetOpenTimeMs()
	case *gateway.Gateway:
		return role.GetLedger().Follower().GetTip().GetOpenTimeMs()
	}
	return 0
}

// hasResult implements epoch.Config.HasResult for role, which may be nil. Collectors and verifiers follow no seals.
func hasResult(role any, header *protocol.ResultHeader) bool {
	switch role := role.(type) {
	case *consensus.Node:
		return role.HasResult(header)
	case *executor.Executor:
		return role.GetLedger().Follower().HasResult(header)
	case *gateway.Gateway:
		return role.GetLedger().Follower().HasResult(header)
	}
	return false
}
