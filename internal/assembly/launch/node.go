package launch

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/outage"
	"github.com/remint/remint/internal/runtime/upgrade"
)

// runningNode is a role with the parts of its process that outlive epochs.
type runningNode struct {
	env      node.Env
	role     roles.Running
	isWorker bool
	switcher *upgrade.Switcher
	// isSuspended is true once the node has a transition that it cannot enter.
	isSuspended atomic.Bool
	// agent is nil except on a consensus node, and apiListener and drainAPI except on a gateway.
	agent       *membership.Agent
	apiListener net.Listener
	// drainAPI sets isStopping, and stops the API after it has answered its open requests.
	drainAPI   func()
	isStopping atomic.Bool
	// outages is nil on a worker.
	outages *outage.Monitor
}

// loadSupportedCommittee returns the latest saved epoch. If that needs a later binary, a crash has interrupted the
// switch or the active binary does not work, and the process waits for one that does.
func loadSupportedCommittee(
	ctx context.Context, directory *nodedir.Directory, options Options,
) (*protocol.Committee, error) {
	committee, err := directory.LoadCommittee()
	var required protocol.Versions
	unsupported, isUnsupported := errors.AsType[*protocol.UnsupportedEpochError](err)
	switch {
	case isUnsupported:
		required = unsupported.Required
	case err == nil && !protocol.Implemented.Covers(committee.GetVersions()):
		required = committee.GetVersions()
	default:
		return committee, err
	}
	log := &processLog{options: options, name: directory.Config.Role.String()}
	logger := log.newLogger(log)
	group, ctx := errgroup.WithContext(ctx)
	if address := directory.Config.MonitorListen; address != "" {
		group.Go(func() error {
			return serveMonitor(ctx, address, newWaitingHandler(required.CheckImplemented()), logger)
		})
	}
	group.Go(func() error { return upgrade.WaitForBinary(ctx, directory.Path, required, logger) })
	return nil, group.Wait()
}

// startNode runs on the loop of epochs.env.
func startNode(
	ctx context.Context, epochs *epochHost, outages *outage.Monitor, config roles.Config,
	startRole func(node.Env, roles.Config) (roles.Running, error),
) (_ *runningNode, err error) {
	env, directory := epochs.env, epochs.Directory
	n, announce := &runningNode{env: env, outages: outages, isWorker: directory.Config.Role == peer.Worker}, func(protocol.Versions) {}
	if directory.Config.Role < peer.Gateway {
		announcer := membership.NewAnnouncer(env)
		epochs.observers, announce = append(epochs.observers, announcer.EnterEpoch), announcer.Announce
	}
	if directory.Config.Role == peer.Consensus {
		n.agent = membership.StartAgent(env, directory, membership.RoleState{
			GetChainState:      func() *protocol.ChainState { return n.role.GetChainState() },
			GetDecidedChangeID: func() protocol.Hash { return n.role.GetDecidedChangeID() },
			RenewDraws:         func(number int) { n.role.RenewDraws(number) },
			SetEnding:          outages.SetEnding,
			CheckChange:        func(pending *outage.PendingChange) error { return outages.CheckChange(ctx, pending) },
		})
		epochs.observers = append(epochs.observers, n.agent.EnterEpoch)
		if config.EarlierUptime, err = upgrade.MeasureUptime(directory.Path); err != nil {
			env.Logger().Warn("treating the switch of binaries as a restart", "error", err)
		}
		config.OnRejoined = func() {
			env.Go(func() {
				if err := directory.RemoveLaunchFile(); err != nil {
					env.Logger().Warn("delete the launch file, with which an emptied node could begin a second chain", "error", err)
				}
			}, func() {})
		}
	}
	if directory.Config.Role == peer.Executor {
		epochs.observers = append(epochs.observers, membership.StartCopyServer(env, directory).EnterEpoch)
		config.Origin = &chaincopy.Origin{MayBeRestored: directory.MayBeRestored(), OnCurrent: func() {
			env.Go(func() {
				if err := directory.WriteOriginFile(); err != nil {
					env.Logger().Warn("write the origin file, without which a recovery may need --latest-epoch", "error", err)
				}
			}, nil)
		}}
	}
	n.switcher = upgrade.StartSwitcher(ctx, env, directory.Path, func(staged protocol.Versions) {
		// A hung node cannot switch, so its offer must expire.
		if n.checkDisk() == nil {
			announce(staged)
		}
		if n.agent != nil {
			n.agent.SetStagedVersions(staged)
		}
	})
	var committee *protocol.Committee
	epochs.observers = append(epochs.observers, func(entered *protocol.Committee, _ membership.ProcessIDs) { committee = entered })
	config.OnUnsupportedEpoch = func(epoch uint64, required protocol.Versions, transition *protocol.Transition) {
		n.isSuspended.Store(true)
		// The transition is saved only with a binary that can load it, and which then erases the obsolete keys.
		prepare := func() error {
			if err := genesisfile.SaveTransition(directory.Path, epoch, transition); err != nil || n.apiListener == nil {
				return err
			}
			return n.exportListener(ctx)
		}
		n.switcher.RequireVersions(required, prepare)
		go watchPeerProtocol(ctx, committee, required, func(later protocol.Versions) {
			env.Post(func() { n.switcher.RequireVersions(later, prepare) })
		})
	}
	n.role, err = roles.Supervise(env, config, epochs, startRole)
	return n, err
}

// upgradeWorker saves nothing, because a worker learns the epochs from its executor after each start.
func (n *runningNode) upgradeWorker(required protocol.Versions) {
	n.role.CheckReady = required.CheckImplemented
	n.switcher.RequireVersions(required, func() error { return nil })
}
