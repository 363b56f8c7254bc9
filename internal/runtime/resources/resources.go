// Package resources divides the memory and the file descriptors of a process, so that anonymous
// clients cannot take those of its stores and peers (I14).
package resources

import (
	"fmt"
	"math"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
	// The fallbacks apply if the operating system does not report a limit.
	fallbackMemoryBytes     = 1024 * mebibyte
	fallbackDescriptorCount = 1024
	// storeShareCount is the number of times that the stores of one node may use CountStoreFiles.
	storeShareCount = 10
	// minConnectionCount is the least number of client connections with which a gateway starts.
	minConnectionCount = 64
)

// GetMemoryBytes returns the memory of this machine or, if that is less, of this container.
func GetMemoryBytes() int64 {
	memoryBytes, err := memlimit.FromSystem()
	if err != nil {
		memoryBytes = fallbackMemoryBytes
	}
	if containerBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, containerBytes)
	}
	return int64(memoryBytes)
}

// DescriptorLimit is the number of file descriptors that a process may open.
type DescriptorLimit int

// GetDescriptorLimit returns the soft RLIMIT_NOFILE, which the Go runtime has raised to the hard one.
func GetDescriptorLimit() DescriptorLimit {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return fallbackDescriptorCount
	}
	return DescriptorLimit(min(limit.Cur, math.MaxInt32))
}

// CountStoreFiles returns the number of tables that one store may keep open.
func (l DescriptorLimit) CountStoreFiles() int { return min(max(int(l)/32, 64), 1024) }

// CountMonitorConnections returns the limit of the monitor listener.
func (l DescriptorLimit) CountMonitorConnections() int { return min(max(int(l)/32, 8), 256) }

// CountPeerHandshakes returns the size of each pool of inbound handshakes on a peer port.
func (l DescriptorLimit) CountPeerHandshakes() int { return min(max(int(l)/16, 16), 1024) }

// CountAnonymousPeers returns the limit on connections from gateways to a peer port.
func (l DescriptorLimit) CountAnonymousPeers() int { return min(l.CountPeerHandshakes(), 512) }

// countClientConnections returns what the stores, the monitor and peerCount peers leave to a gateway's clients.
func (l DescriptorLimit) countClientConnections(peerCount int) (int, error) {
	// A peer has two connections, and two more while those drain. The rest is for logs, locks and transient files.
	const descriptorsPerPeer, otherCount = 4, 128
	reservedCount := storeShareCount*l.CountStoreFiles() + l.CountMonitorConnections() + descriptorsPerPeer*peerCount + otherCount
	if int(l) < reservedCount+minConnectionCount {
		return 0, fmt.Errorf("RLIMIT_NOFILE=%d, but the stores and %d peers need %d descriptors and the clients %d: raise the hard limit",
			l, peerCount, reservedCount, minConnectionCount)
	}
	return int(l) - reservedCount, nil
}
