package parallel

import (
	"sync"
	"weak"
)

// FreeList reuses large buffers, and is safe for concurrent use. A sync.Pool keeps a buffer for each processor, so a process that needs
// one at a time rotates through all of them, with cold caches. A FreeList returns the latest one. Each garbage collection empties it.
type FreeList[T any] struct {
	// New allocates a buffer.
	New func() *T

	mutex   sync.Mutex
	buffers []weak.Pointer[T]
}

// Get returns the buffer of the latest Put, or a new one.
func (l *FreeList[T]) Get() *T {
	var buffer *T
	l.mutex.Lock()
	for last := len(l.buffers) - 1; buffer == nil && last >= 0; last-- {
		buffer, l.buffers = l.buffers[last].Value(), l.buffers[:last]
	}
	if l.mutex.Unlock(); buffer == nil {
		return l.New()
	}
	return buffer
}

// Put makes buffer available to Get. The caller must not use it afterwards.
func (l *FreeList[T]) Put(buffer *T) {
	pointer := weak.Make(buffer)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffers = append(l.buffers, pointer)
}
