// Package roles constructs any role from one configuration, for production and simulation alike.
package roles

import (
	"fmt"
	"net/http"
	"time"

	"github.com/remint/remint/internal/assembly/storefront"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/availability"
	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/collector"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/executor"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/role/verifier"
	"github.com/remint/remint/internal/role/worker"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/outage"
	"github.com/remint/remint/internal/runtime/resources"
)

// application is the one that every role runs.
var application execution.Application = market.Application{}

// Config is the union of the roles' configurations.
type Config struct {
	Committee  *protocol.Committee
	Identity   protocol.Identity
	State      replica.StateConfig
	History    replica.HistoryConfig
	Workers    []peer.ID
	WorkerKeys []eddsa.PublicKey
	// Upstreams is that of gateway.Config.
	Upstreams []peer.ID
	// ListChanges is that of consensus.Config, and requires Supervise.
	ListChanges func() [][]byte
	// OnUnsupportedEpoch is the OnUnsupported of epoch.Config.
	OnUnsupportedEpoch func(epoch uint64, required protocol.Versions, transition *protocol.Transition)
	// ClientBudget and Diagnosis are those of gateway.Config.
	Diagnosis    http.Handler
	ClientBudget resources.ClientBudget
	// Origin is that of executor.Config.
	Origin *chaincopy.Origin
	// LoadRejection and EarlierUptime are those of outsideseal.InboxConfig, and require Supervise.
	LoadRejection func() (*outsideseal.Rejection, error)
	EarlierUptime time.Duration
	// IntactNodeCount and the following fields are those of consensus.Config.
	IntactNodeCount   *int
	LatestEpoch       *uint64
	IsLaunchForbidden bool
	LaunchEpoch       uint64
	IsFirstStart      bool
	OnRejoined        func()

	// Supervise sets these.
	processEnv      node.Env
	memory          *replica.Memory
	holderMemory    *availability.Memory
	collectorMemory *collector.Memory
	consensusMemory *consensus.Memory
	outsideSeals    *outsideseal.Inbox
	onTransition    func(*protocol.Transition)
}

// Running is what a started role offers to the process around it.
type Running struct {
	// Role is the state machine, for a simulation. It is nil for some Byzantine behaviours.
	Role any
	// CheckReady, if not nil, runs on the event loop. It returns nil if the role is ready (I15), or a reason with a health.Level.
	CheckReady func() error
	// Handler is a gateway's client API.
	Handler http.Handler

	// Supervise sets the functions below, except for a worker. They run on the event loop.

	// GetProgress returns that of a running consensus role, and otherwise nil.
	GetProgress func() *outage.Progress
	// GetDecidedChangeID returns that of a running consensus role, and otherwise zero.
	GetDecidedChangeID func() protocol.Hash
	// RenewDraws calls that of a running consensus role.
	RenewDraws func(number int)
	// SubmitTransition is that of epoch.Supervisor.
	SubmitTransition func(source peer.ID, epoch uint64, transition *protocol.Transition)
}

// GetChainState returns that of the tip of GetProgress, or nil.
func (r Running) GetChainState() *protocol.ChainState {
	if progress := r.GetProgress(); progress != nil {
		return &progress.Tip.ChainState
	}
	return nil
}

func (c Config) forCollector() collector.Config {
	return collector.Config{Application: application, Committee: c.Committee, Identity: c.Identity, Memory: c.collectorMemory}
}

func (c Config) forConsensus() consensus.Config {
	return consensus.Config{
		Application: application, Committee: c.Committee, Identity: c.Identity, ListChanges: c.ListChanges, OnTransition: c.onTransition, IntactNodeCount: c.IntactNodeCount,
		RetainedHeights: c.History.RetainedHeights, Memory: c.consensusMemory, LatestEpoch: c.LatestEpoch, OutsideSeals: c.outsideSeals,
		IsLaunchForbidden: c.IsLaunchForbidden, LaunchEpoch: c.LaunchEpoch, IsFirstStart: c.IsFirstStart, OnRejoined: c.OnRejoined,
	}
}

func (c Config) forExecutor() executor.Config {
	return executor.Config{
		Application: application, Committee: c.Committee, Identity: c.Identity, State: c.State, Workers: c.Workers, WorkerKeys: c.WorkerKeys,
		Memory: c.memory, HolderMemory: c.holderMemory, History: c.History, Origin: c.Origin,
	}
}

func (c Config) forVerifier() verifier.Config {
	return verifier.Config{Application: application, Committee: c.Committee, Identity: c.Identity}
}

func (c Config) forGateway() gateway.Config {
	return gateway.Config{
		Application: application, Storefront: storefront.Storefront{}, Committee: c.Committee, State: c.State,
		ClientBudget: c.ClientBudget, Diagnosis: c.Diagnosis, ProcessEnv: c.processEnv, History: c.History, Upstreams: c.Upstreams,
	}
}

// Start constructs the role of env.Self().
func Start(env node.Env, config Config) (Running, error) {
	switch role := env.Self().Role; role {
	case peer.Collector:
		return describeRole(collector.Start(env, config.forCollector()))
	case peer.Consensus:
		return describeRole(consensus.Start(env, config.forConsensus()))
	case peer.Executor:
		return describeRole(executor.Start(env, config.forExecutor()))
	case peer.Verifier:
		return describeRole(verifier.Start(env, config.forVerifier()))
	case peer.Gateway:
		return describeRole(gateway.Start(env, config.forGateway()))
	case peer.Worker:
		return describeRole(worker.Start(env, worker.Config{Application: application, Committee: config.Committee}))
	default:
		return Running{}, fmt.Errorf("unknown role %s", role)
	}
}

func describeRole(role any, err error) (Running, error) {
	if err != nil {
		return Running{}, err
	}
	running := Running{Role: role}
	if reporter, ok := role.(interface{ CheckReady() error }); ok {
		running.CheckReady = reporter.CheckReady
	}
	if server, ok := role.(interface{ Handler() http.Handler }); ok {
		running.Handler = server.Handler()
	}
	return running, nil
}
