// Package statecache chooses the size of the cache of state pages from the available memory.
package statecache

import "github.com/remint/remint/internal/resources"

const (
	// MinBytes holds the pages of the unsealed blocks of a network under light load.
	MinBytes = 16 << 20
	// MaxBytes is the most that the 32-bit node IDs of the trie address.
	MaxBytes = 16 << 30
	// With maxDefaultBytes, an executor or a gateway stays within 6 GiB.
	minDefaultBytes, maxDefaultBytes = 128 << 20, 3 << 30
	// reservedBytes is for the stores and queues of a node. The cache gets half of the rest, and garbage the other.
	reservedBytes = 1536 << 20
)

// GetDefaultBytes returns the cache size of each of processCount processes that share the memory of this
// machine or, if that is less, of this container.
func GetDefaultBytes(processCount int) int64 {
	return computeDefaultBytes(resources.GetMemoryBytes() / int64(processCount))
}

func computeDefaultBytes(memoryBytes int64) int64 {
	return min(max((memoryBytes-reservedBytes)/2, minDefaultBytes), maxDefaultBytes)
}
