package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/remint/remint/internal/parallel"
)

const (
	// A batch is the unit of signing and recording. Its events are still sent one by one.
	maxBatchEvents = 256
	maxBatchSpan   = 20 * time.Millisecond
	// maxOpenBatches bounds the sent batches that are not yet recorded. At the limit, sending waits,
	// which shows as send lag.
	maxOpenBatches = 1 << 14
)

// batch is consecutive requests. They share the deadline of the last one.
type batch struct {
	requests []request
	pending  sync.WaitGroup
	cancel   context.CancelFunc
}

// sender runs a schedule.
type sender struct {
	config    *Config
	startTime time.Time
	recorder  *recorder
	progress  progress
	open      chan *batch
	rounds    roundCache
}

func newSender(config *Config, startTime time.Time) *sender {
	return &sender{config: config, startTime: startTime, recorder: newRecorder(config, startTime), open: make(chan *batch, maxOpenBatches)}
}

func (s *sender) run(ctx context.Context, events schedule) (*Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	var observers sync.WaitGroup
	observers.Go(func() { watchSeals(ctx, s.config.Client, s.startTime, s.recorder.addSealGap) })
	if s.config.Progress != nil {
		observers.Go(func() { s.progress.display(ctx, s.config.Progress, s.startTime) })
	}
	var sendErr, historyErr error
	go func() {
		defer close(s.open)
		produce := func(_ context.Context, emit func(*batch) bool) error { return groupEvents(events, emit) }
		sendErr = parallel.MapOrdered(ctx, produce, s.signBatch, func(b *batch) error { return s.sendBatch(ctx, b) })
	}()
	for b := range s.open {
		b.pending.Wait()
		b.cancel()
		if err := s.recorder.addRequests(b.requests); err != nil && historyErr == nil {
			historyErr = err
			cancel()
		}
	}
	if sendErr == nil {
		sendErr = ctx.Err()
	}
	cancel()
	observers.Wait()
	report, err := s.recorder.finish()
	if historyErr != nil {
		return report, historyErr
	}
	return report, errors.Join(sendErr, err)
}

// groupEvents emits every event before the first error of events, which it returns.
func groupEvents(events schedule, emit func(*batch) bool) (err error) {
	var requests []request
	for next, nextErr := range events {
		if err = nextErr; err != nil {
			break
		}
		if count := len(requests); count == maxBatchEvents || count > 0 && next.dueTime-requests[0].dueTime > maxBatchSpan {
			if !emit(&batch{requests: requests}) {
				return nil
			}
			requests = make([]request, 0, count)
		}
		requests = append(requests, request{event: next})
	}
	if len(requests) > 0 {
		emit(&batch{requests: requests})
	}
	return err
}

func (s *sender) signBatch(b *batch) (_ *batch, err error) {
	for index := 0; index < len(b.requests) && err == nil; index++ {
		if r := &b.requests[index]; !r.isRead() {
			r.transaction, err = signEvent(s.config.Client, &r.event, s.startTime.Add(r.dueTime))
		}
	}
	return b, err
}

// sendBatch sends each request when it is due, and then hands the sent ones to the recorder.
func (s *sender) sendBatch(ctx context.Context, b *batch) error {
	var batchCtx context.Context
	batchCtx, b.cancel = context.WithDeadline(ctx, s.startTime.Add(b.requests[len(b.requests)-1].dueTime+s.config.Timeout))
	defer func() { s.open <- b }()
	for index := range b.requests {
		r := &b.requests[index]
		if err := SleepUntil(ctx, s.startTime.Add(r.dueTime)); err != nil {
			b.requests = b.requests[:index]
			return err
		}
		b.pending.Add(1)
		s.sendRequest(batchCtx, r, func() {
			if r.opensPack {
				b.pending.Go(func() { s.openPack(batchCtx, r) })
			}
			b.pending.Done()
		})
	}
	return nil
}

// sendRequest starts r, and calls onCompleted once it has its result.
func (s *sender) sendRequest(ctx context.Context, r *request, onCompleted func()) {
	r.sentTime = time.Since(s.startTime)
	s.progress.sentCount.Add(1)
	onResult := func() {
		r.completedTime = time.Since(s.startTime)
		s.progress.addResult(r)
		onCompleted()
	}
	if s.config.Players == nil || r.isRead() {
		r.send(ctx, s.config.Client, onResult)
		return
	}
	go func() {
		s.config.Players.submitRequest(ctx, r)
		onResult()
	}()
}

// SleepUntil returns at deadline, or with the error of ctx if that ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	if remaining := time.Until(deadline); remaining > 0 {
		select {
		case <-time.After(remaining):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
