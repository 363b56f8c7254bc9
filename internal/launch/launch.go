// Package launch runs one node from its directory: it connects a role to the production host.
package launch

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/genesisfile"
	"github.com/remint/remint/internal/host"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/nodedir"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/roles"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/transport"
)

// minRetainedHeights covers the heights that are sealed while a peer fetches a snapshot, which it
// must then replay: about 8 minutes at the default block interval.
const minRetainedHeights = 10_000

// Options are the choices of one run that are not in the node's configuration.
type Options struct {
	// Profiling serves /debug/pprof/ on the monitor address, to loopback clients only.
	Profiling bool
	LogLevel  slog.Level
	LogJSON   bool
	Emulation Emulation
	// Start constructs the role. It is roles.Start, except in Byzantine test builds.
	Start func(env node.Env, config roles.Config) (roles.Running, error)
}

func (o Options) newLogger() *slog.Logger {
	handlerOptions := &slog.HandlerOptions{Level: o.LogLevel}
	if o.LogJSON {
		return slog.New(slog.NewJSONHandler(os.Stderr, handlerOptions))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, handlerOptions))
}

// runningNode is the role after its constructor has returned.
type runningNode struct {
	env  node.Env
	role roles.Running
}

// Run runs the node in directory until ctx ends or the node fails.
func Run(ctx context.Context, directory *nodedir.Directory, options Options) error {
	config := &directory.Config
	configureRuntime(config.Role)
	committee, err := directory.LoadCommittee()
	if err != nil {
		return err
	}
	hostConfig, roleConfig, err := makeConfigs(directory, committee)
	if err != nil {
		return err
	}
	epochs := &epochHost{Directory: directory, registry: newRegistry(committee)}
	if config.Role < peer.Gateway {
		hostConfig.Self = epochs.registry.getID(config.Role, directory.Identity.NodeKey.Public())
	}
	hostConfig.Logger = options.newLogger().With("node", hostConfig.Self.String())
	hostConfig.Registry = prometheus.NewRegistry()
	hostConfig.Registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	hostConfig.GetDelay = options.Emulation.makeDelayFunc(hostConfig.Self)

	group, ctx := errgroup.WithContext(ctx)
	var running atomic.Pointer[runningNode]
	if config.MonitorListen != "" {
		handler := newMonitorHandler(hostConfig.Registry, &running, options.Profiling)
		group.Go(func() error { return serveHTTP(ctx, config.MonitorListen, handler, maxMonitorConnections, "", "") })
	}
	group.Go(func() error {
		return host.Run(ctx, hostConfig, func(env node.Env) error {
			if err := directory.ClaimData(committee.GenesisHash); err != nil {
				return err
			}
			if committee.Epoch > 0 {
				// A crash may have interrupted the deletion of the previous share.
				if err := directory.SaveCommittee(committee); err != nil {
					return err
				}
			}
			epochs.env = env
			role, err := roles.Supervise(env, roleConfig, epochs, options.Start)
			if err != nil {
				return err
			}
			if role.Handler != nil {
				group.Go(func() error {
					return serveHTTP(ctx, config.Listen, role.Handler, maxAPIConnections,
						directory.ResolvePath(config.TLSCertificateFile), directory.ResolvePath(config.TLSKeyFile))
				})
			}
			running.Store(&runningNode{env: env, role: role})
			env.Logger().Info("started", "listen", config.Listen, "genesis", committee.GenesisHash.String())
			return nil
		})
	})
	return group.Wait()
}

// makeConfigs lists the partners of the node. The members of the network are added with each epoch.
func makeConfigs(directory *nodedir.Directory, committee *protocol.Committee) (host.Config, roles.Config, error) {
	config, nodeKey := &directory.Config, directory.Identity.NodeKey
	hostConfig := host.Config{
		Self: peer.ID{Role: config.Role}, Key: nodeKey.Standard(), ChainID: committee.GenesisHash, DataDirectory: directory.GetDataPath(),
		AllowAnonymous: config.Role == peer.Collector || config.Role == peer.Consensus || config.Role == peer.Executor,
	}
	roleConfig := roles.Config{Committee: committee, Identity: directory.Identity, LoadGenesis: func() (*state.Trie, error) {
		return genesisfile.LoadState(directory.ResolvePath(config.AccountsFile), committee.FindByEpoch(0))
	}}
	roleConfig.RetainedHeights = config.RetainedHeights
	if err := checkRetention(config); err != nil {
		return hostConfig, roleConfig, err
	}
	if config.Role != peer.Gateway {
		hostConfig.ListenAddress = config.Listen
	}
	if config.Role < peer.Gateway {
		if !directory.IsExpectedIn(committee) {
			return hostConfig, roleConfig, fmt.Errorf("node key %s is not registered as a %s in %s, and has not run `remint membership join`",
				nodeKey.Public(), config.Role, config.GenesisFile)
		}
		roleConfig.ListChanges = directory.ListChanges
	}
	partnerRole := peer.Executor
	if config.Role != peer.Worker {
		partnerRole, roleConfig.Workers = peer.Worker, peer.ListIDs(peer.Worker, len(config.Partners))
	}
	for index, partner := range config.Partners {
		hostConfig.Peers = append(hostConfig.Peers, transport.Peer{ID: peer.ID{Role: partnerRole, Index: index}, Address: partner.Address, Key: partner.NodeKey})
		if partnerRole == peer.Worker {
			roleConfig.WorkerKeys = append(roleConfig.WorkerKeys, partner.NodeKey)
		}
	}
	return hostConfig, roleConfig, nil
}

func checkRetention(config *nodedir.Config) error {
	switch {
	case config.RetainedHeights == 0:
		return nil
	case config.Role != peer.Executor && config.Role != peer.Gateway:
		return fmt.Errorf("retained_heights=%d on a %s, but only executors and gateways prune", config.RetainedHeights, config.Role)
	case config.RetainedHeights < minRetainedHeights:
		return fmt.Errorf("retained_heights=%d, expected 0 or at least %d", config.RetainedHeights, minRetainedHeights)
	}
	return nil
}
