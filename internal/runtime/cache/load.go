package cache

import "sync"

// LoadValue returns the value of key in c. Concurrent callers share one call of load, which runs
// without the lock. An error is not kept, so the next caller loads again.
func LoadValue[K comparable, V any](c *Generational[K, func() (V, error)], key K, load func() (V, error)) (V, error) {
	return c.GetOrCreate(key, func() func() (V, error) {
		return sync.OnceValues(func() (V, error) {
			value, err := load()
			if err != nil {
				c.Remove(key)
			}
			return value, err
		})
	})()
}

// Remove drops the value of key.
func (c *Generational[K, V]) Remove(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.current, key)
	delete(c.previous, key)
}
