package executor

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// maxUnsealedHeights and maxUnsealedBytes bound the results above the sealed height.
	maxUnsealedHeights = 128
	maxUnsealedBytes   = 512 << 20
	// readAheadHeights and readAheadBatches bound the blocks and batches above the latest result.
	readAheadHeights = 64
	readAheadBatches = 512
	// speculatedHeights lets a block have its runs when it is prepared, two blocks before its result.
	speculatedHeights = 3

	// missingBatchDelay is the time after which an absent batch is challenged, and again.
	missingBatchDelay = time.Second
	// maxChallenges bounds the challenges of one block in each of those intervals.
	maxChallenges = 16
)

// pendingBlock is a finalized block above the sealed height. It outlives its execution, which a
// void may repeat.
type pendingBlock struct {
	block       *protocol.Block
	id          protocol.Hash
	finalizedAt time.Time
	// batches is nil until fetching starts, and then has a nil element for each absent batch.
	batches []*protocol.Batch
	// cancels stops the fetches, and cancelTimer the next challenge.
	cancels     []func()
	cancelTimer func()
}

// listMissing returns the indexes of the absent batches that are not voided.
func listMissing(batches []*protocol.Batch, voided bitmap.Bitmap) []int {
	var indexes []int
	for index, batch := range batches {
		if batch == nil && !voided.Has(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// blockQueue holds the pending blocks. The zero value is empty.
type blockQueue struct {
	blocks     map[uint64]*pendingBlock
	nextHeight uint64
	// executing is the block that the engine is executing, until its child is prepared.
	executing *protocol.BlockHeader
}

func (q *blockQueue) addBlock(pending *pendingBlock) {
	if q.blocks == nil {
		q.blocks = map[uint64]*pendingBlock{}
	}
	q.blocks[pending.block.Header.Height] = pending
}

func (q *blockQueue) removeBlock(height uint64) {
	if pending := q.blocks[height]; pending != nil {
		for _, cancel := range pending.cancels {
			cancel()
		}
		pending.cancelTimer()
		delete(q.blocks, height)
	}
}

func (e *Executor) handleBlock(block *protocol.Block) {
	e.blocks.nextHeight = block.Header.Height + 1
	if block.Header.Height > e.primary.GetSealedHeight() {
		pending := &pendingBlock{block: block, id: block.Header.ComputeID(), finalizedAt: e.env.Now(), cancelTimer: func() {}}
		e.blocks.addBlock(pending)
		e.holder.AdoptPrefetched(block.Payload.Batches)
		e.resolveEarlyBlock(pending)
		e.primary.ExpectBlock(block.Header.Height, pending.id)
		e.confirmResult(block.Header.Height)
	}
	e.advancePipeline()
}

// advancePipeline starts whatever has become possible. It is idempotent.
func (e *Executor) advancePipeline() {
	if e.primary.GetLag() <= distantLag || !e.primary.IsCatchingUp() {
		e.updateBlockRange()
	}
	if !e.primary.IsCatchingUp() {
		e.prefetchBatches()
		e.executeNext()
	}
	e.signer.repeatResults()
}

func (e *Executor) updateBlockRange() {
	e.blocks.nextHeight = max(e.blocks.nextHeight, e.primary.GetSealedHeight()+1)
	e.primary.Follower().SetBlockRange(e.blocks.nextHeight, e.primary.GetHead().Height+readAheadHeights)
}

func (e *Executor) prefetchBatches() {
	batchCount := 0
	for height := e.primary.GetHead().Height + 1; e.blocks.blocks[height] != nil && batchCount < readAheadBatches; height++ {
		pending := e.blocks.blocks[height]
		if batchCount += len(pending.block.Payload.Batches); pending.batches == nil {
			e.fetchBatches(pending)
		}
	}
}

func (e *Executor) fetchBatches(pending *pendingBlock) {
	headers := pending.block.Payload.Batches
	pending.batches = make([]*protocol.Batch, len(headers))
	for index, header := range headers {
		pending.cancels = append(pending.cancels, e.holder.Fetch(header, func(batch *protocol.Batch) {
			pending.batches[index] = batch
			e.executeNext()
		}))
	}
	if len(headers) > 0 {
		pending.cancelTimer = e.env.After(missingBatchDelay, func() { e.challengeMissing(pending) })
	}
}

// challengeMissing reports the batches of pending that nobody has served. If the height is sealed,
// holders may have released them, and its write set serves instead.
func (e *Executor) challengeMissing(pending *pendingBlock) {
	height := pending.block.Header.Height
	voided, _ := e.getVoided(height)
	missing := listMissing(pending.batches, voided)
	if len(missing) == 0 {
		return
	}
	pending.cancelTimer = e.env.After(missingBatchDelay, func() { e.challengeMissing(pending) })
	if height <= e.primary.GetNetworkHeight() {
		e.primary.SkipExecution(height)
		e.advancePipeline()
		return
	}
	for _, index := range missing[:min(len(missing), maxChallenges)] {
		e.metrics.missingBatches.Inc()
		e.env.Send(&protocol.MissingBatch{Batch: protocol.Void{Height: height, BatchIndex: index}}, e.config.Committee.ListIDs(peer.Consensus)...)
	}
}

// executeNext executes the block after the latest result, if its batches are here.
func (e *Executor) executeNext() {
	if len(e.results.results) >= maxUnsealedHeights || e.results.byteCount >= maxUnsealedBytes {
		return
	}
	parent := e.primary.GetHead()
	if pending := e.blocks.blocks[parent.Height+1]; pending == nil {
		e.executeEarly(parent)
	} else if pending.batches != nil {
		e.startExecution(parent, pending.block, pending.batches)
	}
	e.prepareChild()
}

// prepareChild lets the engine prepare one child of the executing block, once all of its batches are here.
func (e *Executor) prepareChild() {
	parent := e.blocks.executing
	if parent == nil {
		return
	}
	var block *protocol.Block
	var held []*protocol.Batch
	if pending := e.blocks.blocks[parent.Height+1]; pending != nil {
		block, held = pending.block, pending.batches
	} else if len(e.early.blocks[parent.Height+1]) > 0 {
		if early := e.early.findChild(parent.Height+1, parent.ComputeID()); early != nil && e.collectEarlyBatches(early) {
			block, held = early.block, early.batches
		}
	}
	if len(held) == 0 {
		return
	}
	if voided, isKnown := e.getVoided(parent.Height + 1); isKnown && len(listMissing(held, voided)) == 0 {
		e.blocks.executing = nil
		e.engine.PrepareBlock(block, voided, selectUnvoided(held, voided))
	}
}

func selectUnvoided(held []*protocol.Batch, voided bitmap.Bitmap) []protocol.Batch {
	batches := make([]protocol.Batch, 0, len(held))
	for index, batch := range held {
		if !voided.Has(index) {
			batches = append(batches, *batch)
		}
	}
	return batches
}

// startExecution reports whether it has started to execute block. held has an element for each of
// the block's batches, which is nil if the batch is absent.
func (e *Executor) startExecution(parent *protocol.ResultHeader, block *protocol.Block, held []*protocol.Batch) bool {
	voided, isKnown := e.getVoided(block.Header.Height)
	if !isKnown || len(listMissing(held, voided)) > 0 || !e.respectsEpochEnd(&block.Header) || !e.primary.BeginExecution() {
		return false
	}
	batches := selectUnvoided(held, voided)
	e.blocks.executing = &block.Header
	trace.Record(e.env, trace.ExecutionStarted, block.Header.Height)
	e.engine.Execute(*parent, block, voided, batches, func(output *execution.Output) {
		isAborted := e.early.executing != nil && e.early.executing.isAborted
		switch e.early.executing, e.blocks.executing = nil, nil; {
		case output != nil:
			r := newResult(output, e.env.Now())
			e.dropEarlierEpochRecord(r, parent, batches, func() {
				e.finishExecution(r)
				e.skipBacklog()
				e.advancePipeline()
			})
		case isAborted:
			e.primary.FinishExecution(nil)
			e.advancePipeline()
		default:
			e.env.Fail(fmt.Errorf("execute block %d: the state root is not the parent's, %s", block.Header.Height, parent.StateRoot))
		}
	})
	e.speculateAhead(block.Header.Height)
	return true
}

// speculateAhead starts the runs of the blocks after height that speculation has shed.
func (e *Executor) speculateAhead(height uint64) {
	for next := height + 1; next <= height+speculatedHeights && e.blocks.blocks[next] != nil; next++ {
		for _, batch := range e.blocks.blocks[next].batches {
			if batch != nil {
				e.engine.SpeculateNext(batch)
			}
		}
	}
}

// respectsEpochEnd reports whether the block with header may be executed now. The last block of an
// epoch waits until its parent is synced in the archive, so that its seal lets consensus nodes and
// holders erase their blocks, records and batches.
func (e *Executor) respectsEpochEnd(header *protocol.BlockHeader) bool {
	endHeight := header.ChainState.EndHeight
	return endHeight == 0 || header.Height == endHeight && e.primary.RequestDurability(endHeight-1)
}

func (e *Executor) finishExecution(r *result) {
	trace.Record(e.env, trace.Executed, r.getHeight(), "chunk_count", len(r.output.ChunkData))
	e.results.addResult(r)
	if r.getHeight() > e.primary.GetSettledHeight() {
		e.signer.signResult(r)
		if !e.drawer.hasQuorum(r) {
			e.supplier.offerChunks(r)
		}
	}
	e.metrics.executedHeight.Set(float64(r.getHeight()))
	e.drawer.combineShares(r)
	e.chunks.answerWaiting(r.getHeight())
	e.confirmResult(r.getHeight())
	e.primary.FinishExecution(&r.output.Executed)
}

// confirmResult acts once height is both executed and finalized, in either order: it pushes the
// result to gateways, unless it is of another block.
func (e *Executor) confirmResult(height uint64) {
	r, pending := e.results.getResult(height), e.blocks.blocks[height]
	if r == nil || pending == nil || r.output.Executed.Result.Header.BlockID != pending.id {
		return
	}
	executed := &r.output.Executed
	e.primary.PushBlock(executed)
	e.holder.SettleBlock(height, executed.Effects)
	r.finalizedAt, r.readyAt = pending.finalizedAt, e.env.Now()
	e.env.Logger().Debug("executed a finalized block", "height", height, "chunk_count", len(executed.Effects), "delay", r.readyAt.Sub(r.finalizedAt))
	if len(executed.Effects) > 0 {
		e.metrics.resultTimer.Observe(r.readyAt.Sub(r.finalizedAt))
	}
	for index := range executed.Effects {
		e.metrics.transactions.Add(float64(len(executed.Effects[index].Outcomes)))
	}
}
