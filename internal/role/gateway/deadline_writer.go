package gateway

import (
	"net/http"
	"sync"
	"time"
)

// abortTimeout is the time after which an aborted response closes its connection. HTTP/2 cannot end one stream while the
// client does not read the socket.
const abortTimeout = 250 * time.Millisecond

// deadlineWriter renews the write deadline while a response makes progress.
type deadlineWriter struct {
	http.ResponseWriter
	controller               *http.ResponseController
	renewedAt                time.Time
	isMultiplexed, isFlushed bool
	// isEnding defers flushes, so that the last message of a stream and its trailer share one system call.
	isEnding bool
	// mayIdle is set for a stream without keep-alive messages. HTTP/2 resets a stream at its deadline even without a write.
	mayIdle         bool
	closeConnection func()
	jsonSlot        *jsonSlot

	mutex sync.Mutex
	// abortTimer is nil before abortResponse.
	abortTimer *time.Timer
}

func (w *deadlineWriter) renewDeadline() {
	if now := time.Now(); now.Sub(w.renewedAt) > deadlineStep {
		w.renewedAt = now
		w.setDeadline(now.Add(transferTimeout))
	}
}

func (w *deadlineWriter) Write(data []byte) (writtenCount int, _ error) {
	w.jsonSlot.releaseSlot()
	w.isFlushed = false
	for {
		w.renewDeadline()
		byteCount, err := w.ResponseWriter.Write(data[writtenCount:min(writtenCount+maxWriteBytes, len(data))])
		if writtenCount += byteCount; err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
	}
}

func (w *deadlineWriter) Flush() {
	w.jsonSlot.releaseSlot()
	if !w.isEnding {
		w.isFlushed = true
		_ = w.controller.Flush()
	}
	if w.mayIdle {
		w.renewedAt = time.Time{}
		w.setDeadline(time.Time{})
	}
}

// drainBuffer waits until the client's HTTP/2 flow control admits the rest of the response. net/http would
// otherwise wait after the handler, with a goroutine for each stream that no quota counts.
func (w *deadlineWriter) drainBuffer() {
	if w.isMultiplexed && !w.isFlushed {
		_ = w.controller.Flush()
	}
}

// setDeadline changes the write deadline, unless the response is aborted.
func (w *deadlineWriter) setDeadline(deadline time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.abortTimer == nil {
		_ = w.controller.SetWriteDeadline(deadline)
	}
}

// abortResponse fails the current write and all later ones. Any goroutine may call it once, before the handler returns.
func (w *deadlineWriter) abortResponse() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.abortTimer = time.AfterFunc(abortTimeout, w.closeConnection)
	_ = w.controller.SetWriteDeadline(time.Unix(1, 0))
}

// confirmAbort keeps the connection open, because the aborted request has ended.
func (w *deadlineWriter) confirmAbort() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.abortTimer.Stop()
}
