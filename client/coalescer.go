package client

import (
	"sync"
	"time"
)

const (
	// coalesceDelay is the longest time that a call waits for others to share its request.
	coalesceDelay = 3 * time.Millisecond
	// maxRequestItems is the API's limit on the transactions or queries of a request.
	maxRequestItems = 1024
)

// coalescer groups items and passes each group to send, on a new goroutine.
type coalescer[T any] struct {
	send func([]T)

	mutex sync.Mutex
	items []T
}

func (c *coalescer[T]) add(item T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items = append(c.items, item)
	switch len(c.items) {
	case 1:
		time.AfterFunc(coalesceDelay, c.flush)
	case maxRequestItems:
		go c.send(c.items)
		c.items = nil
	}
}

func (c *coalescer[T]) flush() {
	c.mutex.Lock()
	items := c.items
	c.items = nil
	c.mutex.Unlock()
	if len(items) > 0 {
		c.send(items)
	}
}
