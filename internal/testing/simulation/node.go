package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// ErrDiskFull is the error of every write while SetDiskFull is in effect.
var ErrDiskFull = errors.New("no space left on simulated disk")

// Node is a disk and a clock, which outlive the processes that run on them.
type Node struct {
	world     *World
	id        peer.ID
	start     func(env node.Env) error
	process   *process
	disk      Disk
	writeErr  error
	clockSkew atomicDuration
	// linksDownAt is the time from which the links to a crashed node are down.
	linksDownAt time.Time
	// machine is nil if the node has unlimited resources.
	machine *Machine
	cpuTime time.Duration
}

// Disk is the content of a node's stores, by name.
type Disk map[string]*storage.Memory

func (d Disk) clone() Disk {
	cloned := make(Disk, len(d))
	for name, store := range d {
		cloned[name] = store.Clone()
	}
	return cloned
}

// AddNode adds a node and calls start, the role's constructor, at once and on every restart. start
// may be nil for a node that a test drives through Env. Nodes with the same id are twins: each
// receives the messages to that id.
func (w *World) AddNode(id peer.ID, start func(env node.Env) error) *Node {
	return w.addNode(id, nil, start)
}

func (w *World) addNode(id peer.ID, machine *Machine, start func(env node.Env) error) *Node {
	n := &Node{world: w, id: id, start: start, disk: Disk{}, machine: machine}
	w.nodes = append(w.nodes, n)
	w.nodesByID[id] = append(w.nodesByID[id], n)
	n.startProcess()
	return n
}

func (n *Node) startProcess() {
	started := newProcess(n)
	n.process = started
	if n.start == nil {
		return
	}
	if err := n.start(started); err != nil {
		started.Fail(err)
	}
}

// ID returns the node's ID.
func (n *Node) ID() peer.ID { return n.id }

// Env returns the environment of the current process. A restart replaces it.
func (n *Node) Env() node.Env { return n.process }

// Metrics returns the registry of the current process.
func (n *Node) Metrics() *prometheus.Registry { return n.process.registry }

// IsRunning reports whether the node has neither crashed nor failed since it last started.
func (n *Node) IsRunning() bool { return !n.process.stopped }

// Crash cuts the power: the process stops and each store loses a suffix of its unsynced batches.
func (n *Node) Crash() {
	n.process.stopped = true
	for _, name := range slices.Sorted(maps.Keys(n.disk)) {
		n.disk[name].Crash(n.world.random)
	}
}

// CrashSilently is Crash, but the links to n stay up for detectionDelay, as until a ping times out.
func (n *Node) CrashSilently(detectionDelay time.Duration) {
	n.Crash()
	n.linksDownAt = n.world.Now().Add(detectionDelay)
}

// Restart crashes the node, unless it has crashed already, and starts a new process.
func (n *Node) Restart() {
	n.Crash()
	n.startProcess()
}

// RestartWithEmptyDisk is Restart with all stores erased.
func (n *Node) RestartWithEmptyDisk() {
	n.RestoreDisk(nil)
	n.Restart()
}

// SaveDisk returns a copy of the node's stores.
func (n *Node) SaveDisk() Disk { return n.disk.clone() }

// RestoreDisk crashes the node and replaces its stores with a copy of saved. Restart starts it.
func (n *Node) RestoreDisk(saved Disk) {
	n.Crash()
	n.disk = saved.clone()
}

// SetDiskFull sets whether writes fail with ErrDiskFull. It outlasts restarts.
func (n *Node) SetDiskFull(full bool) {
	n.writeErr = nil
	if full {
		n.writeErr = ErrDiskFull
	}
	for _, store := range n.disk {
		store.SetWriteError(n.writeErr)
	}
}

// SetClockSkew sets the offset of the node's clock from the world's. Timers are not affected.
func (n *Node) SetClockSkew(skew time.Duration) { n.clockSkew.store(skew) }

// Pause suspends the process. Its messages, timers and completions wait for Resume.
func (n *Node) Pause() { n.process.paused = true }

// Resume continues a paused process.
func (n *Node) Resume() {
	p := n.process
	p.paused = false
	for _, callback := range p.backlog {
		p.scheduleCallback(0, callback)
	}
	p.backlog = nil
}
