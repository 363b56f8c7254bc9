package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/remint/remint/internal/ledger/state"
)

// maxSingleReads bounds the open requests of sendSingleRead at one gateway.
const maxSingleReads = 16

// errBatchRejected reports a rejection that may concern only another read of the request.
var errBatchRejected = errors.New("rejected a batch of reads")

// batchKey is equal for queries that may share a request.
type batchKey struct {
	height queryHeight
	// hasDeletableKey is set only at a fixed height, where no gateway can prove the absence of such a key.
	hasDeletableKey bool
}

func (q Query) makeBatchKey() batchKey {
	isDeletable := func(key state.Key) bool { return key.IsDeletable() }
	return batchKey{q.height, q.height.isFixed && slices.ContainsFunc(q.makeKeys(), isDeletable)}
}

// mayConcernOneQuery reports whether err is a rejection that one query can cause, such as an absent auction at a past height.
func mayConcernOneQuery(err error) bool {
	return isMissingHistory(err) || isRejection(err) && connect.CodeOf(err) == connect.CodeInvalidArgument
}

// retryRejectedBatch moves reads on, without counting rejection against them. It omits and returns those that the gateway
// has already rejected alone.
func (g *connection) retryRejectedBatch(reads []*read, rejection error) (confirmed []*read) {
	// rejection is only described, so that isRejection does not hold for failure.
	failure := g.recordFailure(fmt.Errorf("%w: %s", errBatchRejected, rejection.Error()))
	for _, r := range reads {
		r.mutex.Lock()
		isConfirmed := r.rejected&g.bit != 0
		r.mutex.Unlock()
		if isConfirmed {
			confirmed = append(confirmed, r)
		} else {
			r.handleFailure(g.gateway, failure)
		}
	}
	return confirmed
}

// sendSingleRead sends r alone, which shows whether it has caused the rejection of its batch. If other such requests
// delay it for a whole timeout, r moves on.
func (g *gateway) sendSingleRead(r *read) {
	select {
	case g.singleReads <- struct{}{}:
		defer func() { <-g.singleReads }()
		if !r.isDone.Load() {
			g.getConnection().completeReads(r.query.height, []*read{r})
		}
	case <-time.After(g.client.getArchiveTimeout()):
		r.handleFailure(g, fmt.Errorf("gateway %s: %w", g.url.Name, errBatchRejected))
	case <-r.ctx.Done():
	}
}
