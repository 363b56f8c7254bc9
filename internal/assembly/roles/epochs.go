package roles

import (
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/availability"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/collector"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/outage"
)

// epochRole is a role that outlives epochs, because it has clients.
type epochRole interface {
	EnterEpoch(env node.Env, committee *protocol.Committee)
}

// Supervise calls start for config.Committee and for each later epoch that includes the node.
// Its result has no Role, which would keep the first epoch's caches in memory for the life of the process.
func Supervise(env node.Env, config Config, host epoch.Host, start func(node.Env, Config) (Running, error)) (Running, error) {
	if env.Self().Role == peer.Worker {
		return start(env, config)
	}
	var nodeKey eddsa.PublicKey
	if config.Identity.NodeKey != nil {
		nodeKey = config.Identity.NodeKey.Public()
	}
	var current Running
	var deferred *deferredHandler
	members := &memberRecorder{Host: host}
	reporter := startOutsideSeals(env, &config, members, func() any { return current.Role })
	supervisor := epoch.NewSupervisor(env, epoch.Config{
		Committee: config.Committee, NodeKey: nodeKey, Host: members, OnUnsupported: config.OnUnsupportedEpoch,
		IsCurrent: func() bool {
			role, isGateway := current.Role.(*gateway.Gateway)
			return isGateway && role.GetLedger().Follower().IsCurrent()
		},
		GetOpenTimeMs: func() uint64 { return getOpenTimeMs(current.Role) },
		HasResult:     func(header *protocol.ResultHeader) bool { return hasResult(current.Role, header) },
		OnUnconfirmed: func(sender peer.ID, seal protocol.Seal) {
			if config.outsideSeals != nil {
				config.outsideSeals.AddSeal(sender, seal)
			}
		},
		StartRole: func(epochEnv node.Env, committee *protocol.Committee, identity protocol.Identity) (err error) {
			if role, isContinuing := current.Role.(epochRole); isContinuing {
				role.EnterEpoch(epochEnv, committee)
				return nil
			}
			config.Committee, config.Identity = committee, identity
			if current, err = start(epochEnv, config); err == nil && env.Self().Role == peer.Executor {
				reporter.AnswerRequests(epochEnv)
			}
			if deferred != nil && current.Handler != nil {
				deferred.setTarget(current.Handler)
			}
			return err
		},
	})
	config.processEnv, config.memory, config.consensusMemory = env, &replica.Memory{}, &consensus.Memory{}
	config.holderMemory, config.collectorMemory = &availability.Memory{}, &collector.Memory{}
	config.onTransition = func(transition *protocol.Transition) {
		supervisor.SubmitTransition(env.Self(), supervisor.Committee.Epoch, transition)
	}
	config.History.WorkEnv = env
	if err := supervisor.Start(); err != nil {
		return Running{}, err
	}
	handler := current.Handler
	if env.Self().Role == peer.Gateway && supervisor.CheckRunning() != nil {
		deferred = newDeferredHandler(config.Diagnosis)
		handler = deferred
	}
	checkReady := func() error {
		if err := supervisor.CheckRunning(); err != nil || current.CheckReady == nil {
			return err
		}
		return current.CheckReady()
	}
	getProgress := func() *outage.Progress {
		if role, isConsensus := current.Role.(*consensus.Node); isConsensus && supervisor.CheckRunning() == nil {
			return role.GetProgress()
		}
		return nil
	}
	getDecidedChangeID := func() protocol.Hash {
		if role, isConsensus := current.Role.(*consensus.Node); isConsensus && supervisor.CheckRunning() == nil {
			return role.GetDecidedChangeID()
		}
		return protocol.Hash{}
	}
	renewDraws := func(number int) {
		if role, isConsensus := current.Role.(*consensus.Node); isConsensus && supervisor.CheckRunning() == nil {
			role.RenewDraws(number)
		}
	}
	return Running{
		CheckReady: checkReady, Handler: handler, GetProgress: getProgress, GetDecidedChangeID: getDecidedChangeID,
		SubmitTransition: supervisor.SubmitTransition, RenewDraws: renewDraws,
	}, nil
}
