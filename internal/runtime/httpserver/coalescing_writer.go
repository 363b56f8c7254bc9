package httpserver

import (
	"cmp"
	"net"
	"sync"
	"time"
)

const (
	// maxCoalescedBytes fits the HTTP/2 settings and the whole response to a player's transaction.
	maxCoalescedBytes = 4 << 10
	// coalescingDelay is the longest time for which a write stays in the buffer.
	coalescingDelay = 2 * time.Millisecond
	// finalFlushTimeout bounds the write of the buffer when the connection closes.
	finalFlushTimeout = time.Second
)

var coalescingPool = sync.Pool{New: func() any { return new([maxCoalescedBytes]byte) }}

// coalescingWriter merges the writes of the first maxCoalescedBytes bytes, and passes later ones through.
// net/http sends nearly every HTTP/2 frame in its own system call and packet, and gives no signal that
// another frame follows.
type coalescingWriter struct {
	socket net.Conn

	mutex sync.Mutex
	// buffer is nil, or from coalescingPool while a flush is scheduled.
	buffer     []byte
	totalBytes int64
	// err is the first error of a flush or of rejectWrites, which every later Write returns.
	err error
}

// Write implements io.Writer. Calls must not overlap.
func (w *coalescingWriter) Write(data []byte) (int, error) {
	switch isBuffered, err := w.bufferOrFlush(data); {
	case err != nil:
		return 0, err
	case isBuffered:
		return len(data), nil
	}
	// The mutex is free, so that a client that does not read cannot delay flushBeforeClose.
	return w.socket.Write(data)
}

// bufferOrFlush appends data to the buffer within maxCoalescedBytes, and flushes the buffer otherwise.
func (w *coalescingWriter) bufferOrFlush(data []byte) (isBuffered bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.totalBytes += int64(len(data)); w.totalBytes > maxCoalescedBytes || w.err != nil {
		w.flushBufferLocked()
		return false, w.err
	}
	if w.buffer == nil {
		w.buffer = coalescingPool.Get().(*[maxCoalescedBytes]byte)[:0]
		time.AfterFunc(coalescingDelay, w.flushBuffer)
	}
	w.buffer = append(w.buffer, data...)
	return true, nil
}

// rejectWrites makes every later Write fail. The bytes in the buffer are still flushed.
func (w *coalescingWriter) rejectWrites(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = cmp.Or(w.err, err)
}

// flushBeforeClose replaces the write deadline, which package tls sets to the past after its last alert.
func (w *coalescingWriter) flushBeforeClose() {
	_ = w.socket.SetWriteDeadline(time.Now().Add(finalFlushTimeout)) // It fails only if the socket is closed.
	w.flushBuffer()
}

func (w *coalescingWriter) flushBuffer() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.flushBufferLocked()
}

func (w *coalescingWriter) flushBufferLocked() {
	if w.buffer != nil {
		_, err := w.socket.Write(w.buffer)
		coalescingPool.Put((*[maxCoalescedBytes]byte)(w.buffer[:maxCoalescedBytes]))
		w.buffer, w.err = nil, cmp.Or(w.err, err)
	}
}
