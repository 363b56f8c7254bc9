package backoffice

import (
	"cmp"
	"context"

	"github.com/remint/remint/internal/protocol"
)

// maxBatchRows bounds the operations, changed keys and heights that wait for one transaction, but for those of one height.
const maxBatchRows = 50_000

// batch is the combined effect of consecutive heights.
type batch struct {
	// results has the header of each height.
	results        []protocol.ResultHeader
	epochEndHeight uint64
	changes        changeSet
	operationCount int
	eventRows      rows
	payments       []operation
}

func newBatch() *batch { return &batch{changes: changeSet{}} }

// addBlock leaves out the writes of a height up to baseHeight, which the snapshot has.
func (b *batch) addBlock(block *decodedBlock, baseHeight uint64) {
	b.results = append(b.results, block.Record.Approved.Result.Header)
	b.epochEndHeight = max(b.epochEndHeight, block.Block.Header.ChainState.EndHeight)
	if block.Block.Header.Height > baseHeight {
		b.changes.addBlock(block.SealedBlock)
	}
	b.operationCount += block.operationCount
	b.eventRows.data, b.payments = append(b.eventRows.data, block.eventRows.data...), append(b.payments, block.payments...)
}

func (b *batch) isFull() bool { return b.operationCount+len(b.changes)+len(b.results) >= maxBatchRows }

// streamBatches sends the heights from fromHeight to toHeight to batches. A batch grows while the receiver is busy.
func (s *source) streamBatches(ctx context.Context, fromHeight, toHeight, baseHeight uint64, batches chan<- *batch) error {
	current := newBatch()
	sendBatch := func() error {
		select {
		case batches <- current:
			current = newBatch()
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	err := s.streamBlocks(ctx, fromHeight, toHeight, func(block *decodedBlock) error {
		if current.addBlock(block, baseHeight); current.isFull() {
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
