package resources

const (
	// MinClientBytes is the least memory of a ClientBudget, and MaxDefaultClientBytes the most by default.
	MinClientBytes        = 128 * mebibyte
	MaxDefaultClientBytes = 8192 * mebibyte

	// IdleConnectionBytes is the heap and the stacks of an HTTP/2 connection over TLS after a browser's request.
	IdleConnectionBytes = 30 * kibibyte

	// The memory of one unit of each resource, with stacks. journal/players.md has the measurements.
	connectionBytes = 40 * kibibyte
	largeInputBytes = mebibyte
	requestBytes    = 20 * kibibyte
	itemBytes       = 3 * kibibyte
	// A message is in memory decoded and encoded, the latter in a buffer that grows by doubling.
	messageCopyCount = 4
)

// ClientBudget is what all clients of a gateway may hold together.
type ClientBudget struct {
	// LargeInputCount of the ConnectionCount connections may have sent more than a few unanswered KiB.
	ConnectionCount, LargeInputCount int
	// RequestCount counts open requests, and ItemCount the transactions and queries in them.
	RequestCount, ItemCount int
	// RequestBytes and ResponseBytes count the encoded messages of open requests.
	RequestBytes, ResponseBytes int
}

// GetDefaultClientBytes returns the memory for a gateway's clients: a quarter of GetMemoryBytes, within bounds.
func GetDefaultClientBytes() int64 {
	return min(max(GetMemoryBytes()/4, MinClientBytes), MaxDefaultClientBytes)
}

// DivideMemory returns the budget whose resources together take memoryBytes.
func DivideMemory(memoryBytes int64) ClientBudget {
	share := int(memoryBytes / 32)
	return ClientBudget{
		ConnectionCount: 16 * share / connectionBytes, LargeInputCount: share / largeInputBytes,
		RequestCount: 4 * share / requestBytes, ItemCount: 5 * share / itemBytes,
		RequestBytes: 3 * share / messageCopyCount, ResponseBytes: 3 * share / messageCopyCount,
	}
}

// ComputeClientBudget is DivideMemory within the descriptors that peerCount peers and the stores leave.
// isProxied means that trusted proxies connect, which may open a connection for each request.
func ComputeClientBudget(memoryBytes int64, limit DescriptorLimit, peerCount int, isProxied bool) (ClientBudget, error) {
	budget := DivideMemory(memoryBytes)
	descriptorCount, err := limit.countClientConnections(peerCount)
	if budget.ConnectionCount = min(budget.ConnectionCount, descriptorCount); isProxied {
		budget.RequestCount = min(budget.RequestCount, budget.ConnectionCount)
	}
	return budget, err
}
