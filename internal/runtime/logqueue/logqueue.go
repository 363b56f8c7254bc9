// Package logqueue makes a process independent of the reader of its log, which may be slow, stalled or gone.
package logqueue

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// maxQueuedBytes is the size from which a queue drops further lines.
	maxQueuedBytes = 1 << 20
	// flushTimeout bounds the delay that a stalled reader adds to an exit or an upgrade.
	flushTimeout = time.Second
	// retryInterval is the wait for a full output that another process has made non-blocking.
	retryInterval = 10 * time.Millisecond
)

// Stderr is the queue of the process's standard error.
var Stderr = New(os.Stderr)

// Queue is an io.Writer of whole lines that never blocks or fails. It is safe for concurrent use.
type Queue struct {
	output io.Writer
	mutex  sync.Mutex
	// lines begins with the line that is being written.
	lines        [][]byte
	byteCount    int
	droppedCount uint64
	isClosed     bool
	// drained is closed when lines becomes empty. It is nil before the first line.
	drained chan struct{}
}

// New returns a queue that writes each line to output with one call.
func New(output io.Writer) *Queue { return &Queue{output: output} }

// Write queues line, or drops it if the queue is full or closed.
func (q *Queue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed || q.byteCount >= maxQueuedBytes {
		q.droppedCount++
	} else {
		q.appendLine(line)
	}
	return len(line), nil
}

// Close queues lastLine even if the queue is full, drops every later line, and calls Flush.
func (q *Queue) Close(lastLine []byte) {
	q.mutex.Lock()
	if !q.isClosed {
		q.isClosed = true
		q.appendLine(lastLine)
	}
	q.mutex.Unlock()
	q.Flush()
}

// Flush waits until the queue is empty, for at most flushTimeout.
func (q *Queue) Flush() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}

// CountDroppedLines returns the number of lines that did not fit or that the output refused.
func (q *Queue) CountDroppedLines() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.droppedCount
}

func (q *Queue) appendLine(line []byte) {
	q.lines, q.byteCount = append(q.lines, bytes.Clone(line)), q.byteCount+len(line)
	if len(q.lines) == 1 {
		q.drained = make(chan struct{})
		go q.drainLines()
	}
}

func (q *Queue) drainLines() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.mutex.Unlock()
		err := q.writeLine(line)
		q.mutex.Lock()
		if err != nil {
			q.droppedCount++
		}
		q.lines, q.byteCount = q.lines[1:], q.byteCount-len(line)
	}
	q.lines = nil
	close(q.drained)
}

func (q *Queue) writeLine(line []byte) error {
	for {
		byteCount, err := q.output.Write(line)
		if !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		line = line[byteCount:]
		time.Sleep(retryInterval)
	}
}
