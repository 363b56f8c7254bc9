package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
)

// Read returns the verified answer to query.
//
// A latest-height answer is no older than Config.MaxStaleness, and reflects every receipt and
// answer that this Client returned before the call. Read retries a stale answer until ctx ends, and
// its error then also matches ErrStale. If the gateways reject the query, for example because its height is not
// sealed, the error is ErrNotFound. If they all forge their answers, or all that are reachable lack the height, it is ErrUnavailable.
func (c *Client) Read(ctx context.Context, query Query) (Answer, error) {
	return await(func(callback func(Answer, error)) { c.ReadAsync(ctx, query, callback) })
}

// ReadAsync is Read with a callback, which runs exactly once, on any goroutine, and must not block.
func (c *Client) ReadAsync(ctx context.Context, query Query, callback func(Answer, error)) {
	// An invalid reference would fail the request that the query shares with others.
	err := market.ValidateReference(query.reference)
	if err != nil {
		callback(Answer{}, err)
		return
	}
	if query.kind == queryKeys && query.height.isFixed {
		go func() { callback(c.readPastKeys(ctx, query)) }()
		return
	}
	if query.mayEnd() && query.height.isFixed {
		c.readPastOrder(ctx, query, callback)
		return
	}
	c.startRead(ctx, query, callback)
}

// readPastKeys answers QueryKeys at a fixed height. A value proof has a later seal, so the seal of that height
// must show whether a recorded change of the recovery key was due.
func (c *Client) readPastKeys(ctx context.Context, query Query) (Answer, error) {
	readKeys := func(callback func(Answer, error)) { c.startRead(ctx, query, callback) }
	answer, err := await(readKeys)
	if err != nil || answer.Keys == nil || !answer.Keys.HasRecoveryChange() {
		return answer, err
	}
	seal, err := c.GetSeal(ctx, answer.Height)
	if err != nil {
		return Answer{}, fmt.Errorf("get the time of height %d for a change of the recovery key: %w",
			answer.Height, err)
	}
	query.provenTimeMs = seal.Header.TimeMs
	return await(readKeys)
}

func (c *Client) startRead(ctx context.Context, query Query, callback func(Answer, error)) {
	r := &read{call: call[Answer]{client: c, ctx: ctx, callback: callback}, query: query, minHeight: c.SealedHeight()}
	r.enqueue = func(g *gateway) {
		if (r.batchRejected&^r.rejected)&g.bit != 0 {
			go g.sendSingleRead(r)
		} else {
			g.reads.add(r)
		}
	}
	r.start(1)
}

// read is one Read call.
type read struct {
	call[Answer]
	query Query
	// minHeight is the least height of a latest-height answer.
	minHeight uint64
	// rejected holds the gateways that rejected the query or forged an answer, stale those that lag, and unreachable those that
	// gave no answer. batchRejected holds those that rejected a batch with the query, and so get it alone next, and cleared
	// those that named other queries as the cause.
	// They and rejection, the latest failure with isFinalRejection or else with isRejection, require mutex.
	rejected, batchRejected, cleared, stale, unreachable gatewaySet
	rejection                                            error
	failureCount                                         atomic.Int32
}

func compareMinHeights(a, b *read) int { return cmp.Compare(a.minHeight, b.minHeight) }

func (r *read) handleFailure(g *gateway, failure error) {
	r.failureCount.Add(1)
	r.mutex.Lock()
	isUnanimous, isLastRound := false, r.roundCount+1 >= maxFailedRounds
	switch gatewayCount := len(r.client.gateways); {
	case errors.Is(failure, errBatchRejected):
		r.unreachable, r.stale = r.unreachable&^g.bit, r.stale&^g.bit
	case isRejection(failure):
		r.rejected |= g.bit
		isUnanimous = (r.rejected|r.stale).count() == gatewayCount && (isLastRound || isFinalRejection(failure))
	case errors.Is(failure, ErrInvalidProof):
		r.rejected |= g.bit
		isUnanimous = r.rejected.count() == gatewayCount && isLastRound
	case errors.Is(failure, ErrStale) && !errors.Is(failure, errBehind):
		r.stale |= g.bit
	case !errors.Is(failure, errBehind) && connect.CodeOf(failure) != connect.CodeResourceExhausted:
		r.unreachable |= g.bit
	default:
		r.unreachable &^= g.bit
	}
	if isFinalRejection(failure) || isRejection(failure) && !isFinalRejection(r.rejection) {
		r.rejection = failure
	}
	rejection, minDelay := r.rejection, time.Duration(0)
	if rejection != nil {
		// As in a failover, every gateway is asked, even an ejected one, and one without an answer does not hide the rejection.
		isUnanimous = isUnanimous || isLastRound && (r.rejected|r.stale|r.unreachable).count() == len(r.client.gateways)
		if (r.rejected | r.stale | r.unreachable).count() < len(r.client.gateways) {
			minDelay = minRetryDelay
		}
	}
	r.mutex.Unlock()
	if isUnanimous && isFinalRejection(rejection) {
		r.fail(fmt.Errorf("%w: %w", ErrNotFound, rejection))
	} else if isUnanimous {
		r.fail(fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(rejection, failure)))
	}
	r.retry(g, failure, minDelay)
}

// sendReads makes one request for each batchKey among reads.
func (g *gateway) sendReads(reads []*read) {
	groups := map[batchKey][]*read{}
	for _, r := range reads {
		if !r.isDone.Load() {
			key := r.makeBatchKey(g)
			groups[key] = append(groups[key], r)
		}
	}
	for key, group := range groups {
		go g.getConnection().completeReads(key.height, group)
	}
}

// isPopular reports whether many clients may ask query at once. A read of one player's own records would only miss a cache, or be
// older than what another of that player's clients has seen.
func isPopular(query *remintv1.Query) bool {
	switch query.GetTarget().(type) {
	case *remintv1.Query_Drop, *remintv1.Query_Item, *remintv1.Query_Auction, *remintv1.Query_Raffle, *remintv1.Query_Pack:
		return true
	}
	return false
}

// answerSource derives answers from one response.
type answerSource interface {
	// verifyAnswer returns the answer to r, which has index in the request. It returns ErrStale if
	// that answer would be below r.minHeight.
	verifyAnswer(index int, r *read) (Answer, error)
}

// startReadWatchdog is startDownloadWatchdog for a batch, whose size no caller has chosen either.
func (g *connection) startReadWatchdog(reads []*read, timeout time.Duration) *watchdog {
	if len(reads) > 1 && int(reads[0].failureCount.Load()) >= len(g.client.gateways) {
		return g.client.startSlowLinkWatchdog(g.client.ctx)
	}
	return startWatchdog(g.client.ctx, timeout)
}

// completeReads sends reads in one request.
func (g *connection) completeReads(height queryHeight, reads []*read) {
	queries := make([]*remintv1.Query, len(reads))
	for index, r := range reads {
		queries[index] = r.query.makeMessage()
	}
	service := g.service
	// A retry bypasses the cache, which may hold the answer that has failed.
	if len(reads) == 1 && isPopular(queries[0]) && reads[0].failureCount.Load() == 0 {
		service = g.cachedService
	}
	defer g.startRequest()()
	if g.isEjected.Load() {
		// A read that only confirms another gateway's rejection must not wait for a whole timeout.
		defer g.watchAttempt()()
	}
	var source answerSource
	var err error
	sentTime, required := time.Now(), freshness{minHeight: slices.MaxFunc(reads, compareMinHeights).minHeight}
	if height.isFixed {
		source, err = g.requestPastValues(g.startReadWatchdog(reads, g.client.getArchiveTimeout()), service, queries, height.value)
	} else {
		source, err = g.requestLatestProof(g.startReadWatchdog(reads, g.getSilenceTimeout()), service, queries, slices.MinFunc(reads, compareMinHeights).minHeight)
	}
	if len(reads) > 1 && mayConcernOneQuery(err) {
		if reads = g.retryRejectedBatch(reads, err); len(reads) == 0 {
			return
		}
	}
	if prefix, isPast := source.(*pastValues); isPast && err != nil {
		g.failReads(reads[len(prefix.answers):], err, required)
		reads, err = reads[:len(prefix.answers)], nil
	}
	receivedTime := time.Now()
	for index := 0; err == nil && len(reads) > 0; index++ {
		var answer Answer
		switch answer, err = source.verifyAnswer(index, reads[0]); {
		case err == nil || errors.Is(err, ErrUnknownRecord):
			answer.Trace = ReadTrace{
				FailureCount: int(reads[0].failureCount.Load()), IsFallback: !g.isPreferred,
				RequestTime: receivedTime.Sub(sentTime), VerificationTime: time.Since(receivedTime),
			}
			reads[0].finish(answer, err)
			reads, err = reads[1:], nil
		case errors.Is(err, errBehind):
			reads[0].handleFailure(g.gateway, g.recordFailure(err))
			reads, err = reads[1:], nil
		}
	}
	if err != nil {
		g.failReads(reads, err, required)
	}
}

// failReads moves reads on after err, the failure of their request.
func (g *connection) failReads(reads []*read, err error, required freshness) {
	err = g.recordFailure(g.client.checkAbsence(g.client.ctx, err, required))
	for _, r := range reads {
		r.handleFailure(g.gateway, err)
	}
}
