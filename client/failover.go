package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// maxFailedRounds is how often a call asks each URL that fails, since it may balance several gateways.
const maxFailedRounds = 3

// maxMissingHistoryRounds is maxFailedRounds for a stream or a search that would end because a gateway lacks a height.
const maxMissingHistoryRounds = 8

// finalError ends a failover with err, without blaming the gateway.
type finalError struct{ err error }

func (e finalError) Error() string { return e.err.Error() }

// failover moves a blocking call or a stream from gateway to gateway, in rounds over all of them.
type failover struct {
	client   *Client
	required freshness
	// isPersistent retries until the context ends, unless the gateways confirm that they cannot serve the request.
	isPersistent bool
	// isDownload marks a call whose attempts use startDownloadWatchdog.
	isDownload bool
	// first, if not nil, is asked first in each round unless it is ejected.
	first *gateway
	// source is the gateway of the latest attempt.
	source *gateway
	// onFailure, if not nil, gets the failures of each round that the call survives.
	onFailure func(error)

	failureLog
}

// failureLog describes the failures since the last progress.
type failureLog struct {
	startTime  time.Time
	roundCount int
	// staleRoundCount is the part of roundCount in which a gateway answered, but was stale.
	staleRoundCount int
	tried           gatewaySet
	failures        []error
	// hasProbed is set once skipSilentGateways has run in this round.
	hasProbed bool
	staleErr  error
	// rejectionErr holds the failures of the latest round with a rejection or a forged answer.
	rejectionErr error
	// pendingErr is the latest failure, unless a gateway has served the request since.
	pendingErr error
	// rejectionCount is the number of consecutive rounds with a rejection, the first of which ended at rejectionTime.
	rejectionCount int
	rejectionTime  time.Time
}

func (f *failover) reset() { f.failureLog = failureLog{startTime: time.Now()} }

// recordService notes that a gateway serves a stream, although that has nothing to deliver.
func (f *failover) recordService() { f.pendingErr, f.staleErr, f.rejectionCount = nil, nil, 0 }

// recordVisit notes that a stream has made progress. visitErr, the result of the caller's callback, ends it.
func (f *failover) recordVisit(visitErr error) error {
	if f.reset(); visitErr != nil {
		return finalError{visitErr}
	}
	return nil
}

// run returns nil once attempt does.
func (f *failover) run(ctx context.Context, attempt func(context.Context, *connection) error) error {
	c := f.client
	if len(c.gateways) == 0 {
		return ErrNoGateways
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	for f.reset(); ctx.Err() == nil && c.ctx.Err() == nil; {
		g := c.selectGateway(f.tried)
		if f.first != nil && f.tried&f.first.bit == 0 && !f.first.isEjected.Load() {
			g = f.first
		}
		if f.source = g; g == nil {
			if err := f.endRound(ctx); err != nil {
				return err
			}
			continue
		}
		if g.isEjected.Load() && !f.hasProbed && f.tried.count()+1 < len(c.gateways) &&
			(slices.ContainsFunc(f.failures, isRejection) || c.hasHealthyGateway(0)) {
			f.skipSilentGateways(ctx)
			continue
		}
		connection := g.getConnection()
		finishAttempt := connection.watchAttempt()
		err := attempt(ctx, connection)
		finishAttempt()
		if final, isFinal := errors.AsType[finalError](err); isFinal || err == nil {
			return final.err
		}
		if err = c.checkAbsence(ctx, err, f.required); errors.Is(err, ErrStale) {
			f.staleErr = err
		}
		if f.tried |= g.bit; ctx.Err() == nil {
			f.pendingErr = connection.recordFailure(err)
			f.failures = append(f.failures, f.pendingErr)
		}
	}
	switch {
	case c.ctx.Err() != nil:
		return context.Cause(c.ctx)
	case f.staleErr != nil:
		return fmt.Errorf("%w: %w", ctx.Err(), f.staleErr)
	case f.isPersistent && f.pendingErr != nil:
		return fmt.Errorf("%w: %w (last failure: %s)", ctx.Err(), ErrUnavailable, f.pendingErr.Error())
	}
	return ctx.Err()
}

// skipSilentGateways probes the untried gateways at once and fails the silent ones, so that neither a rejection nor the next
// attempt on a healthy gateway waits for each in turn.
func (f *failover) skipSilentGateways(ctx context.Context) {
	var group sync.WaitGroup
	failures := make([]error, len(f.client.gateways))
	for index, g := range f.client.gateways {
		if f.tried&g.bit == 0 {
			group.Go(func() { _, failures[index] = g.getConnection().requestStatus(ctx, g.getSilenceTimeout()) })
		}
	}
	group.Wait()
	for index, g := range f.client.gateways {
		if errors.Is(failures[index], errSilent) {
			f.tried, f.failures = f.tried|g.bit, append(f.failures, g.getConnection().recordFailure(errSilent))
		}
	}
	f.hasProbed = true
}

// endRound returns the error of the call, or waits for the next round.
func (f *failover) endRound(ctx context.Context) error {
	f.roundCount++
	failure, isRejected := errors.Join(f.failures...), slices.ContainsFunc(f.failures, isRejection)
	if isRejected || errors.Is(failure, ErrInvalidProof) {
		f.rejectionErr = failure
	}
	switch {
	case f.isPersistent:
		isConfirmed := f.confirmRejection()
		if isConfirmed && isRejected {
			return fmt.Errorf("%w: %w", ErrNotFound, failure)
		}
		if isConfirmed {
			return fmt.Errorf("%w: %w", ErrUnavailable, failure)
		}
	case f.isDownload && f.roundCount == 1 && errors.Is(failure, errSilent):
		// Only the next round tells a silent gateway from a slow link.
	// A gateway that is only just behind may be the honest one, so another's rejection does not overrule it.
	case errors.Is(failure, errBehind), errors.Is(failure, ErrStale) && !isRejected:
		if f.staleRoundCount++; time.Since(f.startTime) > f.client.config.MaxStaleness {
			return failure
		}
	case slices.ContainsFunc(f.failures, isFinalRejection):
		return fmt.Errorf("%w: %w", ErrNotFound, failure)
	case f.roundCount-f.staleRoundCount >= maxFailedRounds:
		if isRejected && !slices.ContainsFunc(f.failures, func(err error) bool { return !isMissingHistory(err) }) {
			return fmt.Errorf("%w: %w: %w", ErrUnavailable, ErrMissingHistory, failure)
		}
		return fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(f.rejectionErr, failure))
	}
	if f.onFailure != nil {
		f.onFailure(failure)
	}
	f.tried, f.failures, f.hasProbed = 0, nil, false
	_ = sleep(ctx, computeRetryDelay(f.roundCount))
	return nil
}

// confirmRejection reports whether the rounds so far show that no gateway will serve the request. An overloaded
// gateway may have the data, so it prevents that. An unreachable or stale one delays it by
// Config.ConfirmationTimeout.
func (f *failover) confirmRejection() bool {
	rejectingCount, isOverloaded := 0, false
	for _, failure := range f.failures {
		if isRejection(failure) || errors.Is(failure, ErrInvalidProof) {
			rejectingCount++
		}
		isOverloaded = isOverloaded || connect.CodeOf(failure) == connect.CodeResourceExhausted
	}
	if rejectingCount == 0 || isOverloaded {
		f.rejectionCount = 0
		return false
	}
	if f.rejectionCount == 0 {
		f.rejectionTime = time.Now()
	}
	f.rejectionCount++
	isUnanimous := rejectingCount == len(f.failures)
	isOverdue := time.Since(f.rejectionTime) > f.client.config.ConfirmationTimeout
	minCount := maxFailedRounds
	if slices.ContainsFunc(f.failures, isMissingHistory) {
		minCount = maxMissingHistoryRounds
	}
	return f.rejectionCount >= minCount && (isUnanimous || isOverdue)
}

// question asks one gateway for an answer, and verifies it.
type question[T any] func(context.Context, *connection) (T, error)

// callWithFailover returns the first answer that ask obtains from a gateway. Otherwise it returns
// ErrNotFound or ErrUnavailable with the error of each, or ErrStale if they stay stale for Config.MaxStaleness.
func callWithFailover[T any](ctx context.Context, c *Client, required freshness, ask question[T]) (T, error) {
	return findAnswer(ctx, &failover{client: c, required: required}, ask)
}

func findAnswer[T any](ctx context.Context, f *failover, ask question[T]) (answer T, err error) {
	err = f.run(ctx, func(ctx context.Context, g *connection) error {
		ctx, cancel := context.WithTimeout(ctx, f.client.getArchiveTimeout())
		defer cancel()
		candidate, err := ask(ctx, g)
		if err == nil {
			answer = candidate
		}
		return err
	})
	return answer, err
}

// getArchiveTimeout returns the silence timeout of a request that a gateway answers from its disk.
func (c *Client) getArchiveTimeout() time.Duration { return maxSilenceFactor * c.config.SilenceTimeout }

// startDownloadWatchdog guards a request for messages of a size that the caller cannot choose. Once every gateway has
// failed, the client's own link may be slow, so progress restarts the timeout. Before that it does not, because a
// gateway could then keep the request from a faster one by sending slowly.
func (f *failover) startDownloadWatchdog(ctx context.Context) *watchdog {
	if f.roundCount > 0 {
		return f.client.startSlowLinkWatchdog(ctx)
	}
	return startWatchdog(ctx, f.client.getArchiveTimeout())
}

// startSlowLinkWatchdog returns a watchdog whose timeout applies to each minProgressBytes of the response.
func (c *Client) startSlowLinkWatchdog(ctx context.Context) *watchdog {
	w := startWatchdog(ctx, c.getArchiveTimeout())
	w.ctx = context.WithValue(w.ctx, progressKey{}, w)
	return w
}
