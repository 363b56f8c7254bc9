package resources

const (
	// MinStateCacheBytes holds the pages of the unsealed blocks of a network under light load.
	MinStateCacheBytes = 16 << 20
	// MaxStateCacheBytes is the most that the 32-bit node IDs of the trie address.
	MaxStateCacheBytes = 16 << 30
	// With maxDefaultCacheBytes, an executor or a gateway needs about 6 GiB (journal/aged-hosts.md).
	minDefaultCacheBytes, maxDefaultCacheBytes = 128 << 20, 3 << 30
	// reservedBytes is for the stores and queues of a node. The cache gets half of the rest, and garbage the other.
	reservedBytes = 1536 << 20
	// fullMemoryBytes is the memory from which every default has its full size.
	fullMemoryBytes = reservedBytes + 2*maxDefaultCacheBytes
	// A gateway's cache and connections share cacheAndConnectionBytes, of which the cache keeps minGatewayCacheBytes.
	cacheAndConnectionBytes, minGatewayCacheBytes = 4 << 30, 1 << 30
)

// GetStateCacheBytes returns the cache size of each of processCount processes that share the memory of this
// machine or, if that is less, of this container.
func GetStateCacheBytes(processCount int) int64 {
	return computeStateCacheBytes(GetMemoryBytes() / int64(processCount))
}

func computeStateCacheBytes(memoryBytes int64) int64 {
	return min(max((memoryBytes-reservedBytes)/2, minDefaultCacheBytes), maxDefaultCacheBytes)
}

// LimitCacheForConnections lowers cacheBytes so that a gateway with connectionCount idle connections stays within 6 GiB.
func LimitCacheForConnections(cacheBytes int64, connectionCount int) int64 {
	return min(cacheBytes, max(cacheAndConnectionBytes-int64(connectionCount)*IdleConnectionBytes, minGatewayCacheBytes))
}

// ScaleToMemory returns the size of a further cache or buffer of an executor or a gateway: fullBytes with
// fullMemoryBytes in this machine or container, and proportionally less below, down to a quarter.
func ScaleToMemory(fullBytes int64) int64 { return scaleBytes(fullBytes, GetMemoryBytes()) }

func scaleBytes(fullBytes, memoryBytes int64) int64 {
	return max(fullBytes*(min(memoryBytes, fullMemoryBytes)/mebibyte)/(fullMemoryBytes/mebibyte), fullBytes/4)
}
