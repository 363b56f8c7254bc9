package devnet

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/httpguard"
	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/runtime/topology"
	"github.com/remint/remint/internal/runtime/transport"
)

const (
	logName = "node.log"
	// stopTimeout is how long a node has to exit after SIGTERM. A kill loses nothing but start-up time.
	stopTimeout = 10 * time.Second
)

// MonitorClient requests the monitor addresses of nodes. It keeps no idle connection, and its local
// ports remain available to starting nodes.
var MonitorClient = &http.Client{Transport: httpguard.RejectUpgrades(&http.Transport{
	DisableKeepAlives: true, DialContext: (&net.Dialer{Control: transport.AllowAddressReuse}).DialContext,
})}

// StartOptions selects the nodes to start and their flags.
type StartOptions struct {
	// Executable is the remint binary.
	Executable string
	// Host, if set, limits the nodes to those on that host.
	Host string
	// GetFlags, if set, returns additional flags of `remint node`.
	GetFlags func(id peer.ID) []string
	// MinNodeCounts is the number of nodes of each role that those flags need in the whole network.
	MinNodeCounts [peer.RoleCount]int
	// EmulatedSites, if set, spreads each role over those sites, and delays the messages between them.
	EmulatedSites *topology.Topology
}

// Network is the running nodes of a network on this machine.
type Network struct {
	Manifest  *Manifest
	processes []*process
}

type process struct {
	entry   *NodeEntry
	command *exec.Cmd
	exited  chan struct{}
}

// Start starts the nodes of the network in directory and records their PIDs in the manifest.
// The process then ignores the loss of its terminal or of its output's reader, as the nodes do, so that it remains to stop them.
func Start(ctx context.Context, directory string, options StartOptions) (*Network, error) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	manifest, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	if err := manifest.checkNodeCounts(options.MinNodeCounts); err != nil {
		return nil, err
	}
	network := &Network{Manifest: manifest}
	if err = network.startNodes(ctx, directory, options); err == nil {
		err = manifest.write(directory)
	}
	if err != nil {
		network.Stop()
		return nil, err
	}
	return network, nil
}

// CountNodes returns the number of nodes that Start started, which excludes those of other hosts.
func (n *Network) CountNodes() int { return len(n.processes) }

// ListStartedNodes returns the nodes that CountNodes counts.
func (n *Network) ListStartedNodes() (nodes []NodeEntry) {
	for _, started := range n.processes {
		nodes = append(nodes, *started.entry)
	}
	return nodes
}

func (n *Network) startNodes(ctx context.Context, directory string, options StartOptions) error {
	stateFlags, err := n.prepareStateNodes(ctx, directory, options.Host)
	if err != nil {
		return err
	}
	var commonFlags []string
	if options.EmulatedSites != nil {
		path, err := n.Manifest.writeEmulatedSites(directory, *options.EmulatedSites)
		if err != nil {
			return err
		}
		commonFlags = []string{"--emulate-sites=" + path}
	}
	environments := selectEnvironments(n.Manifest.countNodes(options.Host), runtime.GOMAXPROCS(0))
	if environments != nil {
		defer raiseTimerSlack()()
	}
	for index, id := range n.Manifest.ListIDs() {
		entry := &n.Manifest.Nodes[index]
		if options.Host != "" && entry.Host != options.Host || n.Manifest.hasLeft(directory, index) {
			continue
		}
		if isAnswering(ctx, entry.Monitor+"/healthz") {
			return fmt.Errorf("a node already answers at %s, the address of %s: stop it, or generate a network in a new directory with another --base-port",
				entry.Monitor, entry.Name)
		}
		entry.Dir = GetNodePath(directory, entry.Name)
		arguments := append([]string{"node", "--dir", entry.Dir}, commonFlags...)
		if entry.Role.HasState() {
			arguments = append(arguments, stateFlags...)
		}
		if options.GetFlags != nil {
			arguments = append(arguments, options.GetFlags(id)...)
		}
		command := exec.Command(options.Executable, arguments...)
		if environments != nil {
			// Of duplicate variables the last applies, so the user's setting takes precedence.
			command.Env = slices.Concat(environments[entry.Role], os.Environ())
		}
		started, err := startProcess(entry, command)
		if err != nil {
			return fmt.Errorf("start %s: %w", entry.Name, err)
		}
		n.processes = append(n.processes, started)
	}
	if len(n.processes) == 0 {
		return fmt.Errorf("%s has no node on host %q", filepath.Join(directory, manifestName), options.Host)
	}
	return nil
}

// prepareStateNodes runs prepareGenesisState for the nodes of host, unless ctx ends first. It returns their
// flags, which divide the memory among them.
func (n *Network) prepareStateNodes(ctx context.Context, directory, host string) (flags []string, err error) {
	paths := n.Manifest.listStatePaths(directory, host)
	if len(paths) > 1 {
		flags = []string{fmt.Sprint("--state-cache-mib=", resources.GetStateCacheBytes(len(paths))>>20)}
	}
	result := make(chan error, 1)
	go func() { result <- prepareGenesisState(directory, paths) }()
	select {
	case err := <-result:
		return flags, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func startProcess(entry *NodeEntry, command *exec.Cmd) (*process, error) {
	logFile, err := os.OpenFile(filepath.Join(entry.Dir, logName), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return nil, err
	}
	entry.PID = command.Process.Pid
	started := &process{entry: entry, command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // waitForNodes reports an early exit, and a later one is the user's doing.
		close(started.exited)
	}()
	return started, nil
}

func isAnswering(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := MonitorClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// WaitUntilServing returns when every node has started and every gateway has caught up, or with the
// last log line of a node that exited. Other nodes need not catch up, which depends on other hosts.
func (n *Network) WaitUntilServing(ctx context.Context) error {
	return n.waitForNodes(ctx, "/servingz")
}

// WaitUntilReady is WaitUntilServing, but also waits for the background work of the gateways, which would distort a
// measurement. That work may not end during an outage of an archive.
func (n *Network) WaitUntilReady(ctx context.Context) error { return n.waitForNodes(ctx, "/readyz") }

func (n *Network) waitForNodes(ctx context.Context, gatewayPath string) error {
	ticker := time.NewTicker(50 * time.Millisecond)
	defer ticker.Stop()
	for _, waiting := range n.processes {
		path := "/startupz"
		if waiting.entry.Role == peer.Gateway {
			path = gatewayPath
		}
		for !isAnswering(ctx, waiting.entry.Monitor+path) {
			select {
			case <-ctx.Done():
				return fmt.Errorf("wait for %s: %w", waiting.entry.Name, context.Cause(ctx))
			case <-ticker.C:
			}
			if err := n.findExit(); err != nil {
				return err
			}
		}
	}
	return n.findExit()
}

func (n *Network) findExit() error {
	for _, started := range n.processes {
		select {
		case <-started.exited:
			logPath := filepath.Join(started.entry.Dir, logName)
			text, _ := os.ReadFile(logPath) // Without the log, the exit status still names the node.
			lines := strings.Split(strings.TrimSpace(string(text)), "\n")
			return fmt.Errorf("%s stopped (%s); %s ends with: %s", started.entry.Name, started.command.ProcessState, logPath, lines[len(lines)-1])
		default:
		}
	}
	return nil
}

// Stop ends all started nodes, paused ones included, and waits for them.
func (n *Network) Stop() {
	signalAll := func(signal syscall.Signal) {
		for _, started := range n.processes {
			_ = started.command.Process.Signal(signal) // It fails only for a process that has exited.
		}
	}
	signalAll(syscall.SIGTERM)
	signalAll(syscall.SIGCONT)
	defer time.AfterFunc(stopTimeout, func() { signalAll(syscall.SIGKILL) }).Stop()
	for _, started := range n.processes {
		<-started.exited
	}
}
