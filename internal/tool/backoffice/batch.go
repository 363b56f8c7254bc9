package backoffice

import (
	"cmp"
	"context"
	"maps"

	"golang.org/x/sync/errgroup"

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
}

func newBatch() *batch { return &batch{update: stateUpdate{changes: changeSet{}}, drops: dropValues{}} }

// addBlock leaves out the writes of a height up to start.BaseHeight, which the snapshot has.
func (b *batch) addBlock(block *decodedBlock, start *progress) {
	b.results = append(b.results, block.Record.Approved.Result.Header)
	b.epochEndHeight = max(b.epochEndHeight, block.Block.Header.ChainState.EndHeight)
	if block.Block.Header.Height > start.BaseHeight {
		b.update.changes.addBlock(block.SealedBlock, start.ReadyHeight)
	}
	maps.Copy(b.drops, block.drops)
	b.operationCount += block.operationCount
	b.eventRows.data, b.payments = append(b.eventRows.data, block.eventRows.data...), append(b.payments, block.payments...)
}

func (b *batch) isFull() bool {
	return b.operationCount+len(b.update.changes)+len(b.results) >= maxBatchRows
}

// streamBatches passes the heights after start, up to toHeight, to visit. It prepares one batch while visit has another.
// The batches before an error of the stream are still visited.
func (s *source) streamBatches(ctx context.Context, start progress, toHeight uint64, visit func(*batch) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	collected, prepared := make(chan *batch), make(chan *batch)
	var group errgroup.Group
	group.Go(func() error {
		defer close(collected)
		return s.collectBatches(ctx, &start, toHeight, collected)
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
func (s *source) collectBatches(ctx context.Context, start *progress, toHeight uint64, batches chan<- *batch) error {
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
		if current.addBlock(block, start); current.isFull() {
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
