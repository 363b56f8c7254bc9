package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxOpenCalls bounds the calls of the wrapped store, each of which may block a thread for good.
const maxOpenCalls = 1024

var errFinished = errors.New("the call has finished")

// timeoutStore abandons the calls that make no progress.
type timeoutStore struct {
	ctx   context.Context
	store Store
	calls *semaphore.Weighted
}

// WithTimeouts gives the timeouts of a Bucket to store, whose calls cannot be interrupted, as on a network file system.
// A call returns an error that wraps context.DeadlineExceeded at its timeout, and ends with ctx.
func WithTimeouts(ctx context.Context, store Store) Store {
	return &timeoutStore{ctx: ctx, store: store, calls: semaphore.NewWeighted(maxOpenCalls)}
}

// startCall runs call in the background. ctx ends once call has returned, with its error or errFinished as the cause, or
// after timeout without a call of reportProgress.
func (s *timeoutStore) startCall(timeout time.Duration, call func(ctx context.Context) error) (ctx context.Context, reportProgress func()) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress for %s: %w", timeout, context.DeadlineExceeded)) })
	context.AfterFunc(ctx, func() { timer.Stop() })
	go func() {
		if s.calls.Acquire(ctx, 1) == nil {
			defer s.calls.Release(1)
			cancel(cmp.Or(call(ctx), errFinished))
		}
	}()
	return ctx, func() { timer.Reset(timeout) }
}

// waitForCall returns the outcome of the call with ctx.
func waitForCall(ctx context.Context) error {
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

// ReadWithTimeout returns the result of read, which accesses the file system of a Directory, with the timeout of WithTimeouts.
func ReadWithTimeout[T any](ctx context.Context, read func() (T, error)) (T, error) {
	return runRead(&timeoutStore{ctx: ctx, calls: semaphore.NewWeighted(1)}, read)
}

func runRead[T any](s *timeoutStore, read func() (T, error)) (T, error) {
	var data, none T
	ctx, _ := s.startCall(readTimeout, func(context.Context) (err error) {
		data, err = read()
		return err
	})
	if err := waitForCall(ctx); err != nil {
		return none, err
	}
	return data, nil
}

// ReadRange implements Store.
func (s *timeoutStore) ReadRange(name string, offset int64, byteCount int) ([]byte, error) {
	return runRead(s, func() ([]byte, error) { return s.store.ReadRange(name, offset, byteCount) })
}

// ReadSuffix implements Store.
func (s *timeoutStore) ReadSuffix(name string, byteCount int) ([]byte, error) {
	return runRead(s, func() ([]byte, error) { return s.store.ReadSuffix(name, byteCount) })
}

// ListObjects implements Store. visit never runs after it has returned.
func (s *timeoutStore) ListObjects(directory string, visit func(name string)) error {
	names := make(chan string)
	ctx, reportProgress := s.startCall(readTimeout, func(ctx context.Context) error {
		return s.store.ListObjects(directory, func(name string) {
			select {
			case names <- name:
			case <-ctx.Done():
			}
		})
	})
	for {
		select {
		case name := <-names:
			reportProgress()
			visit(name)
		case <-ctx.Done():
			return waitForCall(ctx)
		}
	}
}

// progressWriter reports each write.
type progressWriter struct {
	io.Writer
	reportProgress func()
}

func (w progressWriter) Write(data []byte) (int, error) {
	defer w.reportProgress()
	return w.Writer.Write(data)
}

// WriteObject implements Store. write never runs after it has returned, but an abandoned call may still store its complete object.
func (s *timeoutStore) WriteObject(name string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	ctx, reportProgress := s.startCall(progressTimeout, func(context.Context) error {
		return s.store.WriteObject(name, func(target io.Writer) error {
			_, err := io.Copy(target, reader)
			return err
		})
	})
	context.AfterFunc(ctx, func() { reader.CloseWithError(context.Cause(ctx)) })
	err := write(progressWriter{writer, reportProgress})
	if err != nil {
		// The cause could be io.EOF, which would complete the object.
		writer.CloseWithError(io.ErrClosedPipe)
	} else {
		writer.Close()
	}
	return cmp.Or(err, waitForCall(ctx))
}
