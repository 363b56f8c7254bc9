package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/runtime/backoff"
)

// After a call has tried every gateway, it waits before the next round, with exponential backoff.
const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
	// failureBackoff is the least delay after a refusal.
	failureBackoff = 250 * time.Millisecond
	// maxRefusalDelay bounds the delay that a gateway can demand.
	maxRefusalDelay = 5 * time.Second
)

func computeRetryDelay(roundCount int) time.Duration {
	return backoff.ComputeDelay(minRetryDelay, roundCount, maxRetryDelay)
}

// call is the state that submissions and reads share: one callback, and attempts on gateways until
// one of them gives an answer or ctx ends.
type call[T any] struct {
	client   *Client
	ctx      context.Context
	callback func(T, error)
	// enqueue starts an attempt.
	enqueue func(*gateway)
	isDone  atomic.Bool

	mutex       sync.Mutex
	stopWatcher func() bool
	// active holds the gateways with an attempt in progress, and tried those of the current round.
	active, tried gatewaySet
	roundCount    int
	lastFailure   error
}

// start makes attemptCount attempts, on different gateways as far as possible.
func (c *call[T]) start(attemptCount int) {
	switch pendingCount := c.client.pendingCount.Add(1); {
	case len(c.client.gateways) == 0:
		c.fail(ErrNoGateways)
		return
	case c.client.ctx.Err() != nil:
		c.fail(context.Cause(c.client.ctx))
		return
	case c.ctx.Err() != nil:
		// The watcher runs on another goroutine, so on a busy machine the request could leave first.
		c.fail(c.ctx.Err())
		return
	case pendingCount > MaxPendingCalls:
		c.fail(&RefusalError{Code: RefusalOverloaded, RetryDelay: maxRetryDelay})
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopWatcher = context.AfterFunc(c.ctx, c.failWithContextError)
	for range attemptCount {
		if c.tried.count() == len(c.client.gateways) {
			c.tried = 0
		}
		c.startAttempt(c.client.selectGateway(c.tried))
	}
}

// startAttempt requires mutex.
func (c *call[T]) startAttempt(g *gateway) {
	c.active |= g.bit
	c.tried |= g.bit
	c.enqueue(g)
}

// startAttemptOutside adds an attempt, unless excluded holds every gateway. It requires mutex.
func (c *call[T]) startAttemptOutside(excluded gatewaySet) {
	if g := c.client.selectGateway(excluded); g != nil && !c.isDone.Load() {
		c.startAttempt(g)
	}
}

func (c *call[T]) startRound() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startAttemptOutside(c.active)
}

// retry replaces the attempt on failed: at once if the round has an untried healthy gateway, and
// otherwise after a delay of at least minDelay. No round begins while another attempt is in progress. A round ends
// before its ejected gateways if a tried one is healthy again, because each of them may cost a timeout.
func (c *call[T]) retry(failed *gateway, failure error, minDelay time.Duration) {
	if c.client.ctx.Err() != nil {
		c.fail(context.Cause(c.client.ctx))
	}
	if c.isDone.Load() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.active &^= failed.bit
	c.lastFailure = failure
	g := c.client.selectGateway(c.tried | c.active)
	if g != nil && (minDelay > 0 || !g.isEjected.Load() || failed.isEjected.Load() && !c.client.hasHealthyGateway(c.active)) {
		c.startAttempt(g)
		return
	}
	if c.active == 0 {
		time.AfterFunc(max(computeRetryDelay(c.roundCount), min(minDelay, maxRefusalDelay)), c.startRound)
	}
	c.tried = 0
	c.roundCount++
}

func (c *call[T]) failWithContextError() {
	c.mutex.Lock()
	err := c.ctx.Err()
	if errors.Is(c.lastFailure, ErrStale) {
		err = fmt.Errorf("%w: %w", err, c.lastFailure)
	} else if c.lastFailure != nil {
		// The last failure is only described, so that errors.Is and errors.As do not mistake it for the result.
		err = fmt.Errorf("%w (last failure: %s)", err, c.lastFailure.Error())
	} else if c.client.challenger.isPending() {
		err = fmt.Errorf("%w: %w: no gateway has proven the time yet", err, ErrStale)
	}
	c.mutex.Unlock()
	c.fail(err)
}

func (c *call[T]) fail(err error) {
	var zero T
	c.finish(zero, err)
}

// finish runs the callback, unless it has run. The caller must not hold mutex.
func (c *call[T]) finish(result T, err error) {
	if c.isDone.Swap(true) {
		return
	}
	c.mutex.Lock()
	if c.stopWatcher != nil {
		c.stopWatcher()
	}
	c.mutex.Unlock()
	c.client.pendingCount.Add(-1)
	if fork := c.client.forks.fork.Load(); fork != nil {
		result, err = *new(T), fork
	}
	c.callback(result, err)
}

// await converts an asynchronous call to a blocking one.
func await[T any](start func(callback func(T, error))) (result T, err error) {
	done := make(chan struct{})
	start(func(value T, failure error) {
		result, err = value, failure
		close(done)
	})
	<-done
	return result, err
}
