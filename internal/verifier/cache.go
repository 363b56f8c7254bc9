package verifier

// fifoCache keeps the most recently added values, up to a total cost.
type fifoCache[K comparable, V any] struct {
	freeCost int
	values   map[K]V
	order    []cacheEntry[K]
}

type cacheEntry[K comparable] struct {
	key  K
	cost int
}

func newFIFOCache[K comparable, V any](maxCost int) *fifoCache[K, V] {
	return &fifoCache[K, V]{freeCost: maxCost, values: map[K]V{}}
}

// get returns the zero value if key is absent.
func (c *fifoCache[K, V]) get(key K) V { return c.values[key] }

func (c *fifoCache[K, V]) add(key K, value V, cost int) {
	c.values[key], c.order = value, append(c.order, cacheEntry[K]{key, cost})
	for c.freeCost -= cost; c.freeCost < 0; c.order = c.order[1:] {
		c.freeCost += c.order[0].cost
		delete(c.values, c.order[0].key)
	}
}
