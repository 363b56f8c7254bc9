package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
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
	// isRejected and isCleared are set if the gateway has rejected the read, or only others of its batch.
	isRejected, isCleared bool
}

func (r *read) makeBatchKey(g *gateway) batchKey {
	isDeletable := func(key state.Key) bool { return key.IsDeletable() }
	height := r.query.height
	hasDeletableKey := height.isFixed && slices.ContainsFunc(r.query.makeKeys(), isDeletable)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return batchKey{height, hasDeletableKey, r.rejected&g.bit != 0, r.cleared&g.bit != 0}
}

// mayConcernOneQuery reports whether err is a rejection that one query can cause, such as an absent auction at a past height.
func mayConcernOneQuery(err error) bool {
	return isMissingHistory(err) || isRejection(err) && connect.CodeOf(err) == connect.CodeInvalidArgument
}

// retryRejectedBatch moves reads on, without counting rejection against them. It omits and returns those that the gateway
// names in rejection, or has rejected before. If it names any, the others get one more batch before they go alone.
func (g *connection) retryRejectedBatch(reads []*read, rejection error) (confirmed []*read) {
	// rejection is only described, so that isRejection does not hold for failure.
	failure := g.recordFailure(fmt.Errorf("%w: %s", errBatchRejected, rejection.Error()))
	var named *remintv1.QuerySet
	if coded, hasCode := errors.AsType[*connect.Error](rejection); hasCode {
		named = remintv1.ParseRejectedQueries(coded.Meta())
	}
	for index, r := range reads {
		r.mutex.Lock()
		isConfirmed := r.rejected&g.bit != 0 || named != nil && named.HasIndex(index)
		if !isConfirmed && (named == nil || r.cleared&g.bit != 0) {
			r.batchRejected |= g.bit
		} else if !isConfirmed {
			r.cleared |= g.bit
		}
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
