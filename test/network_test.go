//go:build linux

package test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// accountCount is small, so that random transactions conflict.
const accountCount = 200

// genesisFlags keep a small network within 2 cores. Later flags override them.
var genesisFlags = []string{"--accounts", strconv.Itoa(accountCount), "--work", "100", "--block-interval-ms", "200"}

// topology is the size of a network.
type topology struct {
	// roleCounts holds the ROLE=COUNT fields of a hosts file, except that of the executors.
	roleCounts                 string
	executorCount, clusterSize int
	slotCount                  int64
}

// small tolerates 2 collectors, 1 consensus node, 1 executor and 2 verifiers.
var small = topology{"collector=8 consensus=4 verifier=7 gateway=2", 4, 4, 1}

// fault gives a Byzantine behaviour to the count nodes of role with the lowest indexes. A later
// fault replaces an earlier one.
type fault struct {
	role, behavior string
	count          int
}

func (f fault) listNames() []string { return listNames(f.role, f.count) }

func listNames(role string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%s-%d", role, index))
	}
	return names
}

// manifest is the content of cluster.json.
type manifest struct {
	Gateways, Followers []string
	Nodes               []nodeEntry
}

type nodeEntry struct{ Name, Role, Monitor string }

// network is a generated network whose nodes the test starts and stops. Its methods must be called
// from the test's goroutine.
type network struct {
	*testing.T
	manifest
	directory string
	// running holds the nodes that must not exit.
	running map[string]*process
	// behaviors holds the behaviour of each Byzantine node.
	behaviors map[string]string
	// loads holds every load that has started, for the history check.
	loads []*load
	// adaptCommand may change the command of the node with name, or of a client if name is empty.
	adaptCommand func(name string, command *exec.Cmd)
}

func newNetwork(t *testing.T, directory string) *network {
	return &network{T: t, directory: directory, running: map[string]*process{}, behaviors: map[string]string{}, adaptCommand: func(string, *exec.Cmd) {}}
}

// startNetwork returns a new network when all of its nodes are ready.
func startNetwork(t *testing.T, size topology, faults []fault, flags ...string) *network {
	t.Helper()
	directory, basePort := reserveResources(t, size.slotCount)
	n := newNetwork(t, directory)
	n.generateAndStart(size, basePort, faults, flags...)
	return n
}

func (n *network) generateAndStart(size topology, basePort int, faults []fault, flags ...string) {
	n.Helper()
	t, directory, hostsPath := n.T, n.directory, n.getPath("hosts")
	require.NoError(t, os.WriteFile(hostsPath, fmt.Appendf(nil, "127.0.0.1 executor=%d %s", size.executorCount, size.roleCounts), 0o600))
	runCommand(t, slices.Concat([]string{
		"network", "generate", "--dir", directory, "--hosts", hostsPath,
		"--base-port", strconv.Itoa(basePort), "--cluster-size", strconv.Itoa(size.clusterSize),
	}, genesisFlags, flags)...)
	n.readManifest()
	n.assignBehaviors(faults)
	n.startNodes(n.listNodes()...)
	n.waitUntilReady(n.listNodes()...)
}

func (n *network) assignBehaviors(faults []fault) {
	for _, f := range faults {
		for _, name := range f.listNames() {
			n.behaviors[name] = f.behavior
		}
	}
}

func (n *network) readManifest() {
	n.manifest = decodeJSON[manifest](n.T, readFile(n.T, n.getPath("cluster.json")))
}

func (n *network) getPath(elements ...string) string {
	return filepath.Join(n.directory, filepath.Join(elements...))
}

func (n *network) getDataPath(name string) string { return n.getPath("nodes", name, "data") }

func (n *network) getLogPath(name string) string { return n.getPath("nodes", name, "node.log") }

// listNodes returns the names of the nodes that have one of roles, or of all nodes.
func (n *network) listNodes(roles ...string) (names []string) {
	for _, entry := range n.Nodes {
		if len(roles) == 0 || slices.Contains(roles, entry.Role) {
			names = append(names, entry.Name)
		}
	}
	return names
}

func (n *network) startNodes(names ...string) {
	n.Helper()
	for _, name := range names {
		arguments := []string{"node", "--dir", n.getPath("nodes", name)}
		if behavior := n.behaviors[name]; behavior != "" {
			arguments = append(arguments, "--byzantine", behavior)
		}
		command := newCommand(context.Background(), arguments...)
		n.adaptCommand(name, command)
		n.running[name] = startProcess(n.T, command, n.getLogPath(name))
	}
}

// runClientCommand is runCommand with n.adaptCommand.
func (n *network) runClientCommand(arguments ...string) []byte {
	n.Helper()
	output, err := tryAdaptedCommand(n.Context(), func(command *exec.Cmd) { n.adaptCommand("", command) }, arguments)
	require.NoError(n.T, err)
	return output
}

func (n *network) signalNodes(signal syscall.Signal, names ...string) {
	for _, name := range names {
		n.running[name].sendSignal(signal)
	}
}

// killNodes sends SIGKILL to all of names before it waits for any.
func (n *network) killNodes(names ...string) {
	n.Helper()
	n.requireNoExit()
	n.signalNodes(syscall.SIGKILL, names...)
	for _, name := range names {
		<-n.running[name].exited
		delete(n.running, name)
	}
}

func (n *network) requireNoExit() {
	n.Helper()
	for _, name := range slices.Sorted(maps.Keys(n.running)) {
		if p := n.running[name]; p.hasExited() {
			log := readFile(n.T, n.getLogPath(name))
			n.Fatalf("%s exited (%s); its log ends with:\n%s", name, p.command.ProcessState, log[max(len(log)-12000, 0):])
		}
	}
}

// waitUntil fails the test if a node exits, or if isDone is still false after waitTimeout.
func (n *network) waitUntil(description string, isDone func() bool) {
	n.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(pollInterval) {
		if n.requireNoExit(); time.Now().After(deadline) {
			status, err := n.tryStatus()
			n.Fatalf("timeout after %s, waiting until %s; status=%+v, error=%v", waitTimeout, description, status, err)
		}
	}
}

// waitUntilReady waits as `remint devnet` does: for gateways to catch up, and for others to start.
func (n *network) waitUntilReady(names ...string) {
	n.Helper()
	for _, name := range names {
		path := "/startupz"
		if strings.HasPrefix(name, "gateway") {
			path = "/readyz"
		}
		n.waitUntil(name+" is ready", func() bool {
			_, isOK := n.fetchMonitorPage(name, path)
			return isOK
		})
	}
}

// countLogLines returns the number of occurrences of text in the logs of names.
func (n *network) countLogLines(text string, names ...string) (count int) {
	for _, name := range names {
		count += strings.Count(string(readFile(n.T, n.getLogPath(name))), text)
	}
	return count
}
