package cache

import "sync"

// Generational keeps between generationSize and twice that many of the most recently used values.
// It is safe for concurrent use.
type Generational[K comparable, V any] struct {
	generationSize int

	mutex             sync.Mutex
	current, previous map[K]V
}

// NewGenerational returns an empty cache. generationSize must be positive.
func NewGenerational[K comparable, V any](generationSize int) *Generational[K, V] {
	return &Generational[K, V]{generationSize: generationSize}
}

// GetOrCreate returns the value of key. create runs under the lock, so it must not block.
func (c *Generational[K, V]) GetOrCreate(key K, create func() V) V {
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
