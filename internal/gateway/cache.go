package gateway

import "sync"

// cache keeps between generationSize and twice that many of the most recently used values. It is
// safe for concurrent use.
type cache[K comparable, V any] struct {
	generationSize int

	mutex             sync.Mutex
	current, previous map[K]V
}

// getOrCreate returns the value of key. create runs under the lock, so it must not block.
func (c *cache[K, V]) getOrCreate(key K, create func() V) V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value, found := c.current[key]
	if found {
		return value
	}
	if value, found = c.previous[key]; !found {
		value = create()
	}
	if c.current == nil || len(c.current) == c.generationSize {
		c.current, c.previous = map[K]V{}, c.current
	}
	c.current[key] = value
	return value
}
