package roles

import (
	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/executor"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/node"
)

// memberRecorder remembers the IDs that the consensus nodes of the latest epoch have in the process.
type memberRecorder struct {
	epoch.Host
	consensusIDs []peer.ID
}

// AddMembers implements epoch.Host.
func (r *memberRecorder) AddMembers(committee *protocol.Committee) [peer.Gateway][]peer.ID {
	ids := r.Host.AddMembers(committee)
	r.consensusIDs = ids[peer.Consensus]
	return ids
}

// startOutsideSeals gives config the inbox of a consensus process, or returns the reporter of an executor or a gateway.
func startOutsideSeals(env node.Env, config *Config, members *memberRecorder, getRole func() any) *outsideseal.Reporter {
	role := env.Self().Role
	if role == peer.Consensus {
		config.outsideSeals = outsideseal.StartInbox(env, outsideseal.InboxConfig{
			Committee: config.Committee, NodeKey: config.Identity.NodeKey.Public(), LoadRejection: config.LoadRejection,
			EarlierUptime: config.EarlierUptime,
		})
	}
	if !role.HasState() {
		return nil
	}
	reporter := outsideseal.StartReporter(env, outsideseal.ReporterConfig{
		Committee: config.Committee, Archive: config.History.Archive, GetLedger: func() outsideseal.Ledger { return findLedger(getRole()) },
	})
	if role == peer.Gateway {
		reporter.ReportStalls(func() []peer.ID { return members.consensusIDs })
	}
	return reporter
}

// findLedger returns that of role, or nil if no role has started.
func findLedger(role any) outsideseal.Ledger {
	switch role := role.(type) {
	case *executor.Executor:
		return role.GetLedger()
	case *gateway.Gateway:
		return role.GetLedger()
	}
	return nil
}
