// Package cache provides bounded in-memory caches.
package cache

// FIFO keeps the most recently added values, up to a total cost. It is not safe for concurrent use.
type FIFO[K comparable, V any] struct {
	freeCost int
	values   map[K]V
	order    []fifoEntry[K]
}

type fifoEntry[K comparable] struct {
	key  K
	cost int
}

// NewFIFO returns an empty cache whose values cost at most maxCost together.
func NewFIFO[K comparable, V any](maxCost int) *FIFO[K, V] {
	return &FIFO[K, V]{freeCost: maxCost, values: map[K]V{}}
}

// Get returns the zero value if key is absent.
func (c *FIFO[K, V]) Get(key K) V { return c.values[key] }

// Len returns the number of values.
func (c *FIFO[K, V]) Len() int { return len(c.values) }

// Add stores value, then evicts the oldest values until the total cost is at most maxCost. A key
// that is added twice is charged twice, and is evicted in the order of its first addition.
func (c *FIFO[K, V]) Add(key K, value V, cost int) {
	c.values[key], c.order = value, append(c.order, fifoEntry[K]{key, cost})
	for c.freeCost -= cost; c.freeCost < 0; c.order = c.order[1:] {
		c.freeCost += c.order[0].cost
		delete(c.values, c.order[0].key)
	}
}
