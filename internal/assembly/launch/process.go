package launch

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/buildinfo"
	"github.com/remint/remint/internal/runtime/host"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/outage"
	"github.com/remint/remint/internal/runtime/transport"
)

// process connects the parts of one node's process. Its methods are the steps of runNode, in their order.
type process struct {
	nodePlan
	directory *nodedir.Directory
	options   Options
	// committee is that of the epoch in which the process starts.
	committee  *protocol.Committee
	running    *atomic.Pointer[runningNode]
	epochs     *epochHost
	queries    *queryService
	stateStore stateDirectory
	// outages is nil on a worker.
	outages *outage.Monitor
}

// runNode sets running once the role has started.
func runNode(ctx context.Context, directory *nodedir.Directory, options Options, running *atomic.Pointer[runningNode]) (err error) {
	configureRuntime(directory.Config.Role)
	p := &process{directory: directory, options: options, running: running}
	if p.committee, err = loadSupportedCommittee(ctx, directory, options); err != nil {
		return err
	}
	if p.nodePlan, err = planNode(ctx, directory, p.committee, &options); err != nil {
		return err
	}
	p.configurePeers()
	p.configureLog()
	if err := p.checkDirectory(); err != nil {
		return err
	}
	p.registerMetrics()
	group, ctx := errgroup.WithContext(ctx)
	if err := p.startBackgroundTasks(ctx, group); err != nil {
		return err
	}
	group.Go(func() error {
		return host.Run(ctx, p.host, func(env node.Env) error {
			if err := p.prepareData(); err != nil {
				return err
			}
			return p.startRole(ctx, group, env)
		})
	})
	return p.stateStore.markIfCorrupt(group.Wait())
}

func (p *process) configurePeers() {
	role, nodeKey := p.directory.Config.Role, p.directory.Identity.NodeKey.Public()
	p.epochs = &epochHost{Directory: p.directory, registry: newRegistry(p.committee)}
	p.queries = &queryService{key: p.host.Key, running: p.running, hasRetainedEpochs: p.directory.HasRetainedEpochs}
	p.epochs.observers = append(p.epochs.observers, p.queries.enterEpoch)
	p.host.AnswerQuery, p.host.OnProtocolMismatch = p.queries.answerQuery, p.queries.handleMismatch
	if role < peer.Gateway {
		p.host.Self = p.epochs.registry.getID(role, nodeKey)
	}
	p.host.GetDelay = makeDelayFunc(p.options.EmulatedSites, transport.Peer{ID: p.host.Self, Key: nodeKey})
}

// configureLog also makes a storage failure exit the process, once it is in the log.
func (p *process) configureLog() {
	log := &processLog{options: p.options, name: makeLogName(p.host.Self, p.directory.Identity.NodeKey.Public())}
	p.stateStore = stateDirectory(filepath.Join(p.host.DataDirectory, replica.StateStoreName))
	p.host.Logger, p.host.OnStorageFailure = log.newLogger(log), func(err error) { log.exitProcess(p.stateStore.markIfCorrupt(err)) }
	p.role.State.OnCorruptPage = p.host.OnStorageFailure
	slog.SetDefault(p.host.Logger) // Libraries log through the default logger.
}

// checkDirectory makes the keys private, and warns of a setting without effect.
func (p *process) checkDirectory() error {
	wereKeysExposed, err := p.directory.RestrictKeys()
	if err != nil {
		return err
	}
	if wereKeysExposed {
		p.host.Logger.Warn("other users could read keys.json, which is now private: replace the keys if any is untrusted")
	}
	if config := &p.directory.Config; isRetentionIgnored(config) {
		p.host.Logger.Warn("keeping every block: an executor applies retained_heights only with an archive", "retained_heights", config.RetainedHeights)
	}
	return nil
}

// registerMetrics also creates the outage monitor, which is a collector.
func (p *process) registerMetrics() {
	p.host.Registry = prometheus.NewRegistry()
	p.host.Registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(), diskCollector(p.host.DataDirectory), buildinfo.NewCollector(), newDroppedLinesCounter())
	p.host.Registry.MustRegister(listReadinessCollectors(p.running)...)
	if role := p.directory.Config.Role; role != peer.Worker {
		p.outages = newOutageMonitor(role, p.committee, p.queries, p.host.Logger)
		p.host.Registry.MustRegister(p.outages)
		p.role.Diagnosis = p.outages
	}
}

// startBackgroundTasks starts what must not wait for the role: the resident heap, the trace and the operator's endpoints.
func (p *process) startBackgroundTasks(ctx context.Context, group *errgroup.Group) (err error) {
	config := &p.directory.Config
	if config.Role.HasState() {
		// The state cache would take the pages of an earlier fill. An executor reports its preload in each epoch.
		p.role.State.OnPreloaded = sync.OnceFunc(func() { go keepHeapResident(ctx, config.Role) })
	} else {
		go keepHeapResident(ctx, config.Role)
	}
	if p.options.TraceDirectory != "" {
		if p.host.Logger, err = startTrace(ctx, group, p.host.Logger, p.options.TraceDirectory, p.directory.Path); err != nil {
			return err
		}
	}
	if config.MonitorListen != "" {
		handler := newMonitorHandler(p.host.Registry, p.running, p.options.Profiling)
		group.Go(func() error { return serveMonitor(ctx, config.MonitorListen, handler, p.host.Logger) })
	}
	return nil
}

// prepareData makes the data directory usable for the role. It runs on the loop.
func (p *process) prepareData() (err error) {
	if p.epochs.retainedEpoch, err = p.directory.MarkRetainedEpoch(p.committee.Epoch); err != nil {
		return err
	}
	if err := p.directory.ClaimData(p.committee.GenesisHash); err != nil {
		return err
	}
	if err := p.directory.RemoveJoinedFile(); err != nil {
		p.host.Logger.Warn("delete the file joined, with which an emptied node skips the confirmation of its epochs", "error", err)
	}
	if err := p.stateStore.clearIfMarked(p.host.Logger); err != nil || p.committee.Epoch == 0 {
		return err
	}
	// A crash may have interrupted the deletion of the previous share.
	return p.directory.SaveCommittee(p.committee)
}

// startRole starts the role and what depends on it. It runs on the loop of env.
func (p *process) startRole(ctx context.Context, group *errgroup.Group, env node.Env) error {
	p.epochs.env = env
	p.epochs.queryTransition = func(entry transport.Peer, epoch uint64) *protocol.Transition {
		return p.queries.queryTransition(ctx, entry, epoch)
	}
	started, err := startNode(ctx, p.epochs, p.outages, p.role, p.options.Start)
	if err != nil {
		return err
	}
	address := p.directory.Config.Listen
	if started.role.Handler != nil {
		p.api.Handler, p.api.Logger, p.api.Metrics = started.role.Handler, p.host.Logger, p.host.Registry
		if err := started.startAPI(ctx, group, address, p.api); err != nil {
			return err
		}
	}
	for _, partner := range p.host.Peers {
		if partner.ID.Role == peer.Worker {
			go p.queries.informWorker(ctx, partner)
		}
	}
	p.running.Store(started)
	if p.outages != nil {
		go p.outages.Run(ctx)
	}
	env.Logger().Info("started", "listen", address, "genesis", p.committee.GenesisHash.String(), "peer_protocol", protocol.Implemented.PeerProtocol)
	return nil
}
