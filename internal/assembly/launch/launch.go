// Package launch runs one node from its directory: it connects a role to the production host.
package launch

import (
	"context"
	"log/slog"
	"os/signal"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/buildinfo"
	"github.com/remint/remint/internal/runtime/host"
	"github.com/remint/remint/internal/runtime/logqueue"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/outage"
	"github.com/remint/remint/internal/runtime/topology"
	"github.com/remint/remint/internal/runtime/transport"
)

// Options are the choices of one run that are not in the node's configuration.
type Options struct {
	// Profiling serves /debug/pprof/ on the monitor address, to loopback clients only.
	Profiling bool
	LogLevel  slog.Level
	LogJSON   bool
	// EmulatedSites, if not nil, delays messages as if the nodes of one machine were in those sites. It is off by
	// default, because it only adds delay; set it to study latency without separate machines (journal/transport.md).
	EmulatedSites *topology.Topology
	// TraceDirectory, if not empty, gets a trace file, which explains late heights. It is off by default because
	// the file grows without bound. Set it for benchmarks; see journal/height-trace.md.
	TraceDirectory string
	// IntactNodeCount and LatestEpoch are those of consensus.Config.
	IntactNodeCount *int
	LatestEpoch     *uint64
	// StateCacheMebibytes applies if the configuration has no state_cache_mib. 0 selects the default.
	StateCacheMebibytes uint32
	// Start constructs the role. It is roles.Start, except in Byzantine test builds.
	Start func(env node.Env, config roles.Config) (roles.Running, error)
}

// Run runs the node in directory until ctx ends or the node fails. The process must then exit,
// because Run does not wait for an unfinished start, which may take minutes and is safe to abandon as
// in a crash. A storage failure exits the process directly.
func Run(ctx context.Context, directory *nodedir.Directory, options Options) error {
	// Certificate renewal hooks and log rotation send SIGHUP. Neither needs an action. A write to the log raises SIGPIPE
	// if its reader is gone, and SIGTTOU in the background of a terminal.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGTTOU)
	defer logqueue.Stderr.Flush()
	err := directory.Validate()
	if err != nil {
		return err
	}
	var running atomic.Pointer[runningNode]
	result := make(chan error, 1)
	go func() { result <- runNode(ctx, directory, options, &running) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		if running.Load() == nil {
			return nil
		}
		return <-result
	}
}

// runNode sets running once the role has started.
func runNode(ctx context.Context, directory *nodedir.Directory, options Options, running *atomic.Pointer[runningNode]) error {
	config := &directory.Config
	configureRuntime(config.Role)
	committee, err := loadSupportedCommittee(ctx, directory, options)
	if err != nil {
		return err
	}
	plan, err := planNode(ctx, directory, committee, &options)
	if err != nil {
		return err
	}
	hostConfig, roleConfig, api := plan.host, plan.role, plan.api
	epochs, queries := &epochHost{Directory: directory, registry: newRegistry(committee)}, &queryService{key: hostConfig.Key, running: running}
	epochs.observers = append(epochs.observers, queries.enterEpoch)
	hostConfig.AnswerQuery, hostConfig.OnProtocolMismatch = queries.answerQuery, queries.handleMismatch
	if config.Role < peer.Gateway {
		hostConfig.Self = epochs.registry.getID(config.Role, directory.Identity.NodeKey.Public())
	}
	log := &processLog{options: options, name: makeLogName(hostConfig.Self, directory.Identity.NodeKey.Public())}
	stateStore := stateDirectory(filepath.Join(hostConfig.DataDirectory, replica.StateStoreName))
	hostConfig.Logger, hostConfig.OnStorageFailure = log.newLogger(log), func(err error) { log.exitProcess(stateStore.markIfCorrupt(err)) }
	roleConfig.State.OnCorruptPage = hostConfig.OnStorageFailure
	slog.SetDefault(hostConfig.Logger) // Libraries log through the default logger.
	wereKeysExposed, err := directory.RestrictKeys()
	if err != nil {
		return err
	}
	if wereKeysExposed {
		hostConfig.Logger.Warn(
			"other users could read keys.json, which is now private: replace the keys if any is untrusted",
		)
	}
	if isRetentionIgnored(config) {
		hostConfig.Logger.Warn("keeping every block: an executor applies retained_heights only with an archive", "retained_heights", config.RetainedHeights)
	}
	hostConfig.Registry = prometheus.NewRegistry()
	hostConfig.Registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(), diskCollector(hostConfig.DataDirectory), buildinfo.NewCollector(), newDroppedLinesCounter())
	hostConfig.Registry.MustRegister(listReadinessCollectors(running)...)
	var outages *outage.Monitor
	if config.Role != peer.Worker {
		outages = newOutageMonitor(config.Role, committee, queries, hostConfig.Logger)
		hostConfig.Registry.MustRegister(outages)
		roleConfig.Diagnosis = outages
	}
	self := transport.Peer{ID: hostConfig.Self, Key: directory.Identity.NodeKey.Public()}
	hostConfig.GetDelay = makeDelayFunc(options.EmulatedSites, self)

	group, ctx := errgroup.WithContext(ctx)
	if config.Role.HasState() {
		// The state cache would take the pages of an earlier fill. An executor reports its preload in each epoch.
		roleConfig.State.OnPreloaded = sync.OnceFunc(func() { go keepHeapResident(ctx, config.Role) })
	} else {
		go keepHeapResident(ctx, config.Role)
	}
	if options.TraceDirectory != "" {
		if hostConfig.Logger, err = startTrace(ctx, group, hostConfig.Logger, options.TraceDirectory, directory.Path); err != nil {
			return err
		}
	}
	if config.MonitorListen != "" {
		handler := newMonitorHandler(hostConfig.Registry, running, options.Profiling)
		group.Go(func() error { return serveMonitor(ctx, config.MonitorListen, handler, hostConfig.Logger) })
	}
	group.Go(func() error {
		return host.Run(ctx, hostConfig, func(env node.Env) error {
			if err := directory.ClaimData(committee.GenesisHash); err != nil {
				return err
			}
			if err := stateStore.clearIfMarked(hostConfig.Logger); err != nil {
				return err
			}
			if committee.Epoch > 0 {
				// A crash may have interrupted the deletion of the previous share.
				if err := directory.SaveCommittee(committee); err != nil {
					return err
				}
			}
			epochs.env = env
			started, err := startNode(ctx, epochs, outages, roleConfig, options.Start)
			if err != nil {
				return err
			}
			if started.role.Handler != nil {
				api.Handler, api.Logger, api.Metrics = started.role.Handler, hostConfig.Logger, hostConfig.Registry
				if err := started.startAPI(ctx, group, config.Listen, api); err != nil {
					return err
				}
			}
			for _, partner := range hostConfig.Peers {
				if partner.ID.Role == peer.Worker {
					go queries.informWorker(ctx, partner)
				}
			}
			running.Store(started)
			if outages != nil {
				go outages.Run(ctx)
			}
			env.Logger().Info("started", "listen", config.Listen, "genesis", committee.GenesisHash.String(), "peer_protocol", protocol.Implemented.PeerProtocol)
			return nil
		})
	})
	return stateStore.markIfCorrupt(group.Wait())
}
