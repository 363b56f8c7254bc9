package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"time"
)

// connection is one TLS session. It has a reading goroutine, and a writing one while frames are queued.
type connection struct {
	socket   *socket
	tls      *tls.Conn
	outbound bool
	key      [32]byte
	// incarnation identifies the peer's process.
	incarnation   uint64
	lane          lane
	isQuery       bool
	establishedAt time.Time
	// cancelWaits interrupts the reader's backpressure. It is nil until the reader starts.
	cancelWaits func()

	// The remote's mutex guards these fields.
	writing, retired, readFinished bool
	stall                          stallDetector
}

// close omits TLS's closing alert, which could block. Frames are delimited, so truncation is detected.
func (c *connection) close() {
	_ = c.socket.Close()
	if c.cancelWaits != nil {
		c.cancelWaits()
	}
}

// retire stops the use of the connection for new frames, without losing those in transit: each side
// shuts down its direction after its last write, and reads until the other has done so. Reading has no
// deadline, which would discard what a starved process has received. maxDrainingConnections bounds them instead.
func (c *connection) retire() {
	if !c.retired {
		c.retired = true
		_ = c.socket.SetWriteDeadline(time.Now().Add(maxQueuedAge)) // It fails only when closed already.
	}
	switch {
	case c.writing:
	case c.readFinished:
		c.close()
	default:
		_ = c.socket.CloseWrite() // The reader sees any failure too.
	}
}

// writeFrames packs frames into full TLS records, and the records into few system calls.
func (c *connection) writeFrames(frames []queuedFrame) error {
	if len(frames) == 1 && len(frames[0].data) <= tlsRecordBytes {
		_, err := c.tls.Write(frames[0].data)
		return err
	}
	records := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(records)
	records.Reset(c.tls)
	c.socket.startBuffering()
	for _, frame := range frames {
		_, _ = records.Write(frame.data) // Flush returns the first error.
	}
	return errors.Join(records.Flush(), c.socket.flush())
}
