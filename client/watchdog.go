package client

import (
	"context"
	"errors"
	"io"
	"time"
)

// minProgressBytes is the part of a large response that must arrive within each timeout of a slow download.
const minProgressBytes = 128 << 10

// watchdog cancels a request whose gateway is silent.
type watchdog struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

func startWatchdog(parent context.Context, timeout time.Duration) *watchdog {
	ctx, cancel := context.WithCancelCause(parent)
	return &watchdog{ctx: ctx, cancel: cancel, timeout: timeout, timer: time.AfterFunc(timeout, func() { cancel(errSilent) })}
}

// guard runs receive under the timeout. Time between calls is the client's own and does not count.
func (w *watchdog) guard(receive func() bool) bool {
	w.timer.Reset(w.timeout)
	defer w.timer.Stop()
	return receive()
}

func (w *watchdog) restartTimer() { w.timer.Reset(w.timeout) }

func (w *watchdog) hasExpired() bool { return errors.Is(context.Cause(w.ctx), errSilent) }

// stop ends the request and returns err, or errSilent if the timeout caused err.
func (w *watchdog) stop(err error) error {
	w.timer.Stop()
	w.cancel(nil)
	if err != nil && !errors.Is(err, ErrInvalidProof) && w.hasExpired() {
		return errSilent
	}
	return err
}

// progressKey is the context key of the watchdog that a progressReader restarts.
type progressKey struct{}

// progressReader is a response body that restarts the timeout of watchdog after every minProgressBytes.
type progressReader struct {
	io.ReadCloser
	watchdog  *watchdog
	byteCount int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if r.byteCount += byteCount; r.byteCount >= minProgressBytes {
		r.byteCount %= minProgressBytes
		r.watchdog.restartTimer()
	}
	return byteCount, err
}
