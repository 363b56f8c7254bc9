// Package launch runs one node from its directory: it connects a role to the production host.
package launch

import (
	"context"
	"log/slog"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/runtime/logqueue"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/topology"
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

// Run runs the node in directory until the node fails, or ctx ends and a gateway has answered its open requests.
// The process must then exit, because Run does not wait for an unfinished start, which may take minutes and is safe to
// abandon as in a crash. A storage failure exits the process directly.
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
	nodeContext, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	defer stopNode()
	go func() { result <- runNode(nodeContext, directory, options, &running) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	started := running.Load()
	if started == nil {
		return nil
	}
	if started.drainAPI != nil {
		started.drainAPI()
	}
	stopNode()
	return <-result
}
