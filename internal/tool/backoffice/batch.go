package backoffice

import (
	"cmp"
	"context"
	"maps"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
)

// maxBatchRows bounds the operations, changed keys and heights that wait for one transaction, but for those of one height.
const maxBatchRows = 200_000

// batch is the combined effect of consecutive heights.
type batch struct {
	// results has the header of each height.
	results        []protocol.ResultHeader
	epochEndHeight uint64
	update         stateUpdate
	operationCount int
	eventRows      rows
	payments       []operation
	drops          dropValues
	// unprovenHeights are those of the blocks with isUnproven.
	unprovenHeights heights.Set
}

func newBatch() *batch { return &batch{update: stateUpdate{changes: changeSet{}}, drops: dropValues{}} }

// addBlock leaves out the writes of a height up to start.BaseHeight, which the snapshot has.
func (b *batch) addBlock(block *decodedBlock, start *progress) {
	b.results = append(b.results, block.Record.Approved.Result.Header)
	b.epochEndHeight = max(b.epochEndHeight, block.Block.Header.ChainState.EndHeight)
	if block.Block.Header.Height > start.BaseHeight {
		b.update.changes.addBlock(block.SealedBlock, start)
	}
	if height := block.Block.Header.Height; block.isUnproven {
		b.unprovenHeights = b.unprovenHeights.AddRange(heights.Range{First: height, Last: height})
	}
	maps.Copy(b.drops, block.drops)
	b.operationCount += block.operationCount
	b.eventRows.data, b.payments = append(b.eventRows.data, block.eventRows.data...), append(b.payments, block.payments...)
}

func (b *batch) countRows() int { return b.operationCount + len(b.update.changes) + len(b.results) }

func (b *batch) getHeights() heights.Range {
	return heights.Range{First: b.results[0].Height, Last: b.results[len(b.results)-1].Height}
}

// batchLimit is the number of rows at which a batch is full. It keeps a slow database from exceeding the deadline of a
// statement with every batch. Its zero value is maxBatchRows, and it is safe for concurrent use.
type batchLimit struct{ halvingCount atomic.Int64 }

func (l *batchLimit) isReached(b *batch) bool {
	return b.countRows() >= maxBatchRows>>l.halvingCount.Load()
}

// recordAttempt adapts the limit to the duration of the transaction of b, whether it has failed or not.
func (l *batchLimit) recordAttempt(b *batch, duration, statementTimeout time.Duration) {
	if duration > statementTimeout/3 {
		l.halvingCount.Store(int64(bits.Len(uint(maxBatchRows/b.countRows())) + 1))
	} else if duration < statementTimeout/10 && l.isReached(b) {
		l.halvingCount.Store(max(l.halvingCount.Load()-1, 0))
	}
}

// streamBatches passes the heights after start, up to toHeight, to visit. It prepares one batch while visit has another.
// The batches before an error of the stream are still visited.
func (s *source) streamBatches(ctx context.Context, start progress, toHeight uint64, limit *batchLimit, visit func(*batch) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	collected, prepared := make(chan *batch), make(chan *batch)
	var group errgroup.Group
	group.Go(func() error {
		defer close(collected)
		return s.collectBatches(ctx, &start, toHeight, limit, collected)
	})
	group.Go(func() error {
		defer close(prepared)
		for next := range collected {
			if err := next.update.prepareRows(); err != nil {
				cancel(err)
			}
			prepared <- next
		}
		return nil
	})
	for next := range prepared {
		if ctx.Err() != nil {
			continue
		}
		if err := visit(next); err != nil {
			cancel(err)
		}
	}
	streamErr := group.Wait()
	return cmp.Or(context.Cause(ctx), streamErr)
}

// collectBatches lets a batch grow while the receiver of batches is busy.
func (s *source) collectBatches(ctx context.Context, start *progress, toHeight uint64, limit *batchLimit, batches chan<- *batch) error {
	current := newBatch()
	sendBatch := func() error {
		select {
		case batches <- current:
			current = newBatch()
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	err := s.streamBlocks(ctx, start.Height+1, toHeight, func(block *decodedBlock) error {
		if current.addBlock(block, start); limit.isReached(current) {
			return sendBatch()
		}
		select {
		case batches <- current:
			current = newBatch()
		default:
		}
		return nil
	})
	if len(current.results) > 0 {
		return cmp.Or(sendBatch(), err)
	}
	return err
}
